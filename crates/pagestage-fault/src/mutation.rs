//! Deliberate bugs that tests and checkers must detect.

/// Environment variable that selects a [`Mutation`] by its variant name.
pub const MUTATION_VARIABLE: &str = "PAGESTAGE_MUTATION";

/// A safety mechanism that a build with the `mutations` feature can disable.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Mutation {
    SkipStateRecheck,
    SkipCachePin,
    SkipFence,
    AcknowledgeBeforeFsync,
    CommitBeforeExtentsDurable,
    SkipExtentDirectorySync,
    SkipEpochCheck,
    SkipDigestCheck,
    VoteFromOldDisk,
    SkipWriteInvalidation,
    SkipTruncateInvalidation,
    SkipFillCheck,
    AcceptReplacedProcess,
    TruncateAfterReadError,
    IgnoreHistory,
    ReuseLsnsAfterRestart,
    ReuseLsnsAfterTakeover,
    /// The three mechanisms that each refuse the appends of a replaced writer, together.
    SkipWriterFencing,
}

impl Mutation {
    fn includes_mutation(self, mutation: Self) -> bool {
        let is_writer_fencing = matches!(
            mutation,
            Self::SkipEpochCheck | Self::SkipDigestCheck | Self::ReuseLsnsAfterTakeover
        );
        self == mutation || (self == Self::SkipWriterFencing && is_writer_fencing)
    }
}

impl std::fmt::Display for Mutation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Debug::fmt(self, formatter)
    }
}

impl std::str::FromStr for Mutation {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        serde::Deserialize::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

/// Returns whether `mutation` is active. Constant `false` without the `mutations` feature.
#[inline]
pub fn is_mutated(mutation: Mutation) -> bool {
    static ACTIVE: std::sync::LazyLock<Option<Mutation>> = std::sync::LazyLock::new(|| {
        let name = std::env::var(MUTATION_VARIABLE).ok()?;
        Some(
            name.parse()
                .unwrap_or_else(|error| panic!("{MUTATION_VARIABLE}: {error}")),
        )
    });
    cfg!(feature = "mutations") && ACTIVE.is_some_and(|active| active.includes_mutation(mutation))
}
