//! Certificates and keys that follow their files (R9).

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::{ClientConfig, ServerConfig};

use crate::tls::TlsFiles;
use crate::{TlsConfig, TlsError};

static PROCESS_CREDENTIALS: OnceLock<Arc<TlsCredentials>> = OnceLock::new();

/// The last usable contents of the files of a [`TlsConfig`].
///
/// Each new connection reads the files again, so every process uses a renewed certificate without a
/// signal or a thread. An established connection is not affected.
pub struct TlsCredentials {
    config: TlsConfig,
    state: Mutex<State>,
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
        Ok(Arc::new(Self { config, state }))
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
                *state = State::new(files)?;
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
