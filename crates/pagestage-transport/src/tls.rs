//! Loading of certificates and keys.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

/// PEM files for mutual TLS.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The cluster's certificate authority.
    pub ca_certificate: PathBuf,
    /// This node's certificate; see [`crate::Role::to_certificate_name`].
    pub certificate: PathBuf,
    pub private_key: PathBuf,
}

/// Unusable TLS files.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read PEM file {}: {cause}", path.display())]
    Read { path: PathBuf, cause: pem::Error },
    #[error("invalid TLS certificate or key: {0}")]
    Invalid(#[from] rustls::Error),
    #[error("invalid ca_certificate: {0}")]
    Authority(#[from] VerifierBuilderError),
}

impl TlsConfig {
    /// Loads a client configuration that presents this certificate.
    pub fn load_client_config(&self) -> Result<Arc<ClientConfig>, TlsError> {
        let builder = ClientConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(self.load_roots()?);
        Ok(Arc::new(builder.with_client_auth_cert(
            load_chain(&self.certificate)?,
            self.load_key()?,
        )?))
    }

    /// Loads a server configuration that requires a client certificate from the cluster's authority.
    pub fn load_server_config(&self) -> Result<Arc<ServerConfig>, TlsError> {
        let provider = Arc::new(default_provider());
        let roots = Arc::new(self.load_roots()?);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let builder = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier);
        Ok(Arc::new(builder.with_single_cert(
            load_chain(&self.certificate)?,
            self.load_key()?,
        )?))
    }

    fn load_roots(&self) -> Result<RootCertStore, TlsError> {
        let mut roots = RootCertStore::empty();
        for certificate in load_chain(&self.ca_certificate)? {
            roots.add(certificate)?;
        }
        Ok(roots)
    }

    fn load_key(&self) -> Result<PrivateKeyDer<'static>, TlsError> {
        PrivateKeyDer::from_pem_file(&self.private_key).map_err(|cause| TlsError::Read {
            path: self.private_key.clone(),
            cause,
        })
    }
}

fn load_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|cause| TlsError::Read {
            path: path.to_owned(),
            cause,
        })
}
