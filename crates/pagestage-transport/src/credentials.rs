//! Certificates and keys that follow their files (R9).

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection};

use crate::tls::TlsFiles;
use crate::{TlsConfig, TlsError, TransportError};

static PROCESS_CREDENTIALS: OnceLock<Arc<TlsCredentials>> = OnceLock::new();

/// The last usable contents of the files of a [`TlsConfig`].
///
/// Each new connection reads the files again, so every process uses a renewed certificate without a
/// signal or a thread. An established connection continues while its peer's authority is trusted.
pub struct TlsCredentials {
    config: TlsConfig,
    state: Mutex<State>,
    /// Counts the changes of `ca_certificate`.
    authority_version: AtomicU64,
}

struct State {
    files: TlsFiles,
    client_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
    /// The error of the last reload, so that it is logged once.
    last_error: Option<String>,
}

impl State {
    fn new(files: TlsFiles) -> Result<Self, TlsError> {
        Ok(Self {
            client_config: files.create_client_config()?,
            server_config: files.create_server_config()?,
            files,
            last_error: None,
        })
    }
}

/// Omits the private key.
impl std::fmt::Debug for TlsCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.config.fmt(formatter)
    }
}

impl TlsCredentials {
    /// Reads the files, unless [`Self::share_with_process`] has been called for the same paths.
    pub fn load(config: &TlsConfig) -> Result<Arc<Self>, TlsError> {
        let config = config.to_absolute()?;
        if let Some(shared) = (PROCESS_CREDENTIALS.get()).filter(|shared| shared.config == config) {
            return Ok(Arc::clone(shared));
        }
        let state = Mutex::new(State::new(config.read_files()?)?);
        Ok(Arc::new(Self {
            config,
            state,
            authority_version: AtomicU64::new(0),
        }))
    }

    /// Makes the later listeners and clients of this process use `self`, so that one
    /// [`Self::reload_files`] applies to all. Only the first call has an effect. The child of a `fork`
    /// inherits it, so no other thread may open a connection during a `fork`.
    pub fn share_with_process(self: &Arc<Self>) {
        PROCESS_CREDENTIALS.get_or_init(|| Arc::clone(self));
    }

    /// Adopts changed files if they are consistent, and otherwise logs the error and keeps the
    /// previous contents. A renewal replaces the three files one at a time.
    pub fn reload_files(&self) -> Result<(), TlsError> {
        let path = self.config.certificate.display();
        // Read under the lock, so that a slow thread cannot restore older contents.
        let mut state = self.state.lock();
        let result = self.config.read_files().and_then(|files| {
            if files != state.files {
                files.verify_renewal(&state.files, UnixTime::now())?;
                let has_new_authorities = files.ca_certificates != state.files.ca_certificates;
                *state = State::new(files)?;
                (self.authority_version).fetch_add(has_new_authorities.into(), Ordering::SeqCst);
                tracing::info!(%path, "loaded a new TLS certificate");
            }
            Ok(())
        });
        let error = result.as_ref().err().map(ToString::to_string);
        if error.is_some() && error != state.last_error {
            tracing::warn!(%path, error, "cannot reload the TLS files; the previous certificate stays in use");
        }
        state.last_error = error;
        result
    }

    /// Returns the configuration for a new outgoing connection.
    pub fn get_client_config(&self) -> Arc<ClientConfig> {
        let _ = self.reload_files();
        Arc::clone(&self.state.lock().client_config)
    }

    /// Returns the configuration for a new incoming connection.
    pub fn get_server_config(&self) -> Arc<ServerConfig> {
        let _ = self.reload_files();
        Arc::clone(&self.state.lock().server_config)
    }

    /// Returns the contents of `certificate` that are in use.
    pub fn get_certificates(&self) -> Vec<CertificateDer<'static>> {
        self.state.lock().files.certificates.clone()
    }

    /// Returns the contents of `ca_certificate` that are in use.
    pub fn get_ca_certificates(&self) -> Vec<CertificateDer<'static>> {
        self.state.lock().files.ca_certificates.clone()
    }
}

/// The TLS state of one connection.
#[derive(Debug)]
pub(crate) struct TlsSession {
    pub(crate) connection: rustls::Connection,
    credentials: Arc<TlsCredentials>,
    /// The peer's certificate was verified with the authorities of this version, or of a later one.
    authority_version: u64,
    start_time: UnixTime,
}

impl TlsSession {
    pub(crate) fn accept(credentials: &Arc<TlsCredentials>) -> Result<Self, TransportError> {
        Self::start(credentials, || {
            ServerConnection::new(credentials.get_server_config()).map(Into::into)
        })
    }

    pub(crate) fn connect(
        credentials: &Arc<TlsCredentials>,
        name: ServerName<'static>,
    ) -> Result<Self, TransportError> {
        Self::start(credentials, || {
            ClientConnection::new(credentials.get_client_config(), name).map(Into::into)
        })
    }

    fn start(
        credentials: &Arc<TlsCredentials>,
        create_connection: impl FnOnce() -> Result<rustls::Connection, rustls::Error>,
    ) -> Result<Self, TransportError> {
        let authority_version = credentials.authority_version.load(Ordering::SeqCst);
        Ok(Self {
            connection: create_connection().map_err(TransportError::Tls)?,
            credentials: Arc::clone(credentials),
            authority_version,
            start_time: UnixTime::now(),
        })
    }

    /// Fails once the authority of the peer's certificate has been removed from `ca_certificate`.
    /// The error is transient: the peer may have a new certificate for its next connection.
    pub(crate) fn check_authority(&mut self) -> io::Result<()> {
        let version = self.credentials.authority_version.load(Ordering::SeqCst);
        if version != self.authority_version
            && let Some(chain) = self.connection.peer_certificates()
        {
            let files = &self.credentials.state.lock().files;
            files
                .verify_chain(chain, self.start_time)
                .map_err(|error| {
                    let detail = format!("ca_certificate no longer covers the peer: {error}");
                    io::Error::new(io::ErrorKind::ConnectionAborted, detail)
                })?;
            self.authority_version = version;
        }
        Ok(())
    }
}
