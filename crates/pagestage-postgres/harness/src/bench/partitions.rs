//! The table of `--operations partitions`, whose many small indexes show the fixed cost of a build.

use clap::ValueEnum;

#[derive(clap::Args)]
pub struct PartitionOptions {
    /// Partitions of `--operations partitions`.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub partitions: u32,
    /// Mean number of rows in a partition. They have from a quarter to four times as many.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(4..=100_000))]
    partition_rows: u32,
    /// Access methods of the partitions' indexes.
    #[arg(long, value_delimiter = ',', default_value = "btree")]
    pub partition_methods: Vec<AccessMethod>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum AccessMethod {
    Btree,
    Hash,
    Gist,
    Spgist,
    Gin,
    Brin,
    Ivfflat,
    Hnsw,
}

impl AccessMethod {
    /// Returns what follows `USING` in the index's definition.
    pub fn get_definition(self) -> &'static str {
        match self {
            Self::Btree => "btree (id)",
            Self::Hash => "hash (id)",
            Self::Gist => "gist (point(id % 997, id % 89))",
            Self::Spgist => "spgist (point(id % 997, id % 89))",
            Self::Gin => "gin ((ARRAY[id % 997, id % 89]))",
            Self::Brin => "brin (id)",
            Self::Ivfflat => "ivfflat ((ARRAY[id % 997, id % 89]::vector(2))) WITH (lists = 4)",
            Self::Hnsw => {
                "hnsw ((ARRAY[id % 997, id % 89]::vector(2)) vector_l2_ops)
                 WITH (m = 4, ef_construction = 8) WHERE id % 10 = 0"
            }
        }
    }
}

impl PartitionOptions {
    /// Returns the statements that create the empty table `events`, and its last id.
    pub fn format_creation(&self) -> (String, u32) {
        /// The sizes of consecutive partitions, in quarters of the mean.
        const QUARTER_COUNTS: [u32; 8] = [1, 2, 16, 1, 4, 2, 5, 1];
        let mut statements = "CREATE TABLE events (id int) PARTITION BY RANGE (id);".to_owned();
        let mut last_id = 0;
        for (index, quarter_count) in (0..self.partitions).zip(QUARTER_COUNTS.into_iter().cycle()) {
            let first_id = last_id + 1;
            last_id += self.partition_rows * quarter_count / 4;
            statements += &format!(
                "CREATE TABLE events_{index} PARTITION OF events
                 FOR VALUES FROM ({first_id}) TO ({});",
                last_id + 1
            );
        }
        (statements, last_id)
    }
}
