//! Errors, and which of them another attempt can overcome.

use tokio_postgres::error::SqlState;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// No variant holds a password, or an unparsed part of a connection string.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A connection parameter, or a file that one names, is invalid.
    #[error("{0}")]
    Parameter(String),
    /// No host has accepted the connection.
    #[error("cannot connect: {detail}")]
    Connect { detail: String, is_transient: bool },
    #[error("{}", format_postgres_error(.0))]
    Postgres(#[from] tokio_postgres::Error),
    #[error("the server has not answered within {} s", .0.as_secs())]
    Timeout(std::time::Duration),
    #[error("the job has lost the server that ran the statement")]
    ServerLost,
    #[error("the address now leads to another database")]
    DatabaseChanged,
    #[error("the job has cancelled the statement")]
    Cancelled,
}

impl Error {
    pub(crate) fn is_transient(&self) -> bool {
        match self {
            Self::Parameter(_) | Self::DatabaseChanged => false,
            Self::Connect { is_transient, .. } => *is_transient,
            Self::Postgres(error) => error.code().is_none_or(is_transient_state),
            Self::Timeout(_) | Self::ServerLost | Self::Cancelled => true,
        }
    }
}

/// Accepts the classes of connections, deadlocks, resources, object states, operators and the system.
fn is_transient_state(state: &SqlState) -> bool {
    *state == SqlState::READ_ONLY_SQL_TRANSACTION
        || (["08", "40", "53", "55", "57", "58"].iter())
            .any(|class| state.code().starts_with(class))
}

fn format_postgres_error(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), std::error::Error::source(error)) {
        (Some(error), _) => {
            let detail = (error.detail()).map_or(String::new(), |detail| format!(": {detail}"));
            let (message, state) = (error.message(), error.code().code());
            format!("{message}{detail} (SQLSTATE {state})")
        }
        (None, Some(source)) => format!("{error}: {source}"),
        (None, None) => error.to_string(),
    }
}
