//! Loading of certificates and keys.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::Resumption;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, VerifierBuilderError, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::{Identity, Role};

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
    #[error("the new certificate does not name the role of the previous one")]
    RoleChanged,
}

impl TlsConfig {
    /// Returns paths that stay valid after a change of the working directory.
    pub(crate) fn to_absolute(&self) -> Result<Self, TlsError> {
        let convert_path = |path| {
            read_file(path, |path| {
                std::path::absolute(path).map_err(pem::Error::Io)
            })
        };
        Ok(Self {
            ca_certificate: convert_path(&self.ca_certificate)?,
            certificate: convert_path(&self.certificate)?,
            private_key: convert_path(&self.private_key)?,
        })
    }

    pub(crate) fn read_files(&self) -> Result<TlsFiles, TlsError> {
        let read_chain = |path| {
            CertificateDer::pem_slice_iter(read_pem_file(path).map_err(pem::Error::Io)?.as_bytes())
                .collect()
        };
        Ok(TlsFiles {
            ca_certificates: read_file(&self.ca_certificate, read_chain)?,
            certificates: read_file(&self.certificate, read_chain)?,
            private_key: read_file(&self.private_key, |path| {
                PrivateKeyDer::from_pem_slice(
                    read_pem_file(path).map_err(pem::Error::Io)?.as_bytes(),
                )
            })?,
        })
    }
}

/// The decoded contents of the files of a [`TlsConfig`].
#[derive(PartialEq)]
pub(crate) struct TlsFiles {
    pub(crate) ca_certificates: Vec<CertificateDer<'static>>,
    pub(crate) certificates: Vec<CertificateDer<'static>>,
    private_key: PrivateKeyDer<'static>,
}

impl TlsFiles {
    pub(crate) fn create_client_config(&self) -> Result<Arc<ClientConfig>, TlsError> {
        let builder = ClientConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(self.create_roots()?);
        let mut config = builder
            .with_client_auth_cert(self.certificates.clone(), self.private_key.clone_key())?;
        // rustls verifies no certificate in a resumed session, so an expired one would stay in use.
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config))
    }

    pub(crate) fn create_server_config(&self) -> Result<Arc<ServerConfig>, TlsError> {
        let builder = ServerConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(self.create_verifier()?);
        let mut config =
            builder.with_single_cert(self.certificates.clone(), self.private_key.clone_key())?;
        // The server must not rely on its clients to refrain from resumption.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    /// Fails unless the certificate is valid at `time`, is signed by the authority, and names the
    /// primary role of `previous`. Peers would refuse any other, which a client does not retry.
    pub(crate) fn verify_renewal(&self, previous: &Self, time: UnixTime) -> Result<(), TlsError> {
        self.verify_chain(&self.certificates, time)?;
        if get_primary_role(&self.certificates) != get_primary_role(&previous.certificates) {
            return Err(TlsError::RoleChanged);
        }
        Ok(())
    }

    /// Fails unless `chain` is valid at `time` and signed by an authority. The certificate of every
    /// role, that of a store node included, is valid for a client.
    pub(crate) fn verify_chain(
        &self,
        chain: &[CertificateDer<'_>],
        time: UnixTime,
    ) -> Result<(), TlsError> {
        let (certificate, intermediates) =
            (chain.split_first()).ok_or(rustls::Error::NoCertificatesPresented)?;
        (self.create_verifier()?).verify_client_cert(certificate, intermediates, time)?;
        Ok(())
    }

    fn create_verifier(&self) -> Result<Arc<dyn ClientCertVerifier>, TlsError> {
        let (roots, provider) = (Arc::new(self.create_roots()?), Arc::new(default_provider()));
        Ok(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
    }

    fn create_roots(&self) -> Result<RootCertStore, TlsError> {
        let mut roots = RootCertStore::empty();
        for certificate in &self.ca_certificates {
            roots.add(certificate.clone())?;
        }
        Ok(roots)
    }
}

fn get_primary_role(chain: &[CertificateDer<'_>]) -> Option<Role> {
    Some(Identity::from_certificate(chain.first()?)?.get_primary_role())
}

/// Returns the text of a PEM file without the byte order mark that some editors write.
pub fn read_pem_file(path: &Path) -> std::io::Result<String> {
    let contents = std::fs::read(path)?;
    Ok(String::from_utf8_lossy(&contents).replace('\u{feff}', ""))
}

fn read_file<'a, T>(
    path: &'a Path,
    read: impl FnOnce(&'a Path) -> Result<T, pem::Error>,
) -> Result<T, TlsError> {
    read(path).map_err(|cause| TlsError::Read {
        path: path.to_owned(),
        cause,
    })
}
