//! libpq's `sslmode`, `sslrootcert`, `sslcert` and `sslkey`, on rustls.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;
use x509_cert::der::{Decode, Encode};
use x509_cert::{Certificate, TbsCertificate};

use super::parameters::Parameters;
use crate::error::{Error, Result};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mode {
    Disable,
    Allow,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

pub(super) struct TlsSettings {
    /// A TCP connection tries these in order.
    pub(super) modes: &'static [SslMode],
    pub(super) connector: MakeRustlsConnect,
}

impl TlsSettings {
    pub(super) fn load(parameters: &Parameters) -> Result<Self> {
        let uses_system_roots = parameters.get_text("sslrootcert") == Some("system");
        let modes = [
            ("prefer", Mode::Prefer),
            ("disable", Mode::Disable),
            ("allow", Mode::Allow),
            ("require", Mode::Require),
            ("verify-ca", Mode::VerifyCa),
            ("verify-full", Mode::VerifyFull),
        ];
        // Anyone can get a certificate from a public authority, so the name must match.
        let first_mode = usize::from(uses_system_roots) * (modes.len() - 1);
        let mode = parameters.get_choice("sslmode", &modes[first_mode..])?;
        let get_path =
            |keyword, name| (parameters.get_path(keyword, name)).filter(|_| mode != Mode::Disable);
        let root_certificates = match get_path("sslrootcert", ".postgresql/root.crt") {
            _ if uses_system_roots => Some(rustls_native_certs::load_native_certs().certs),
            Some(path) => Some(read_certificates(&path)?),
            None if mode >= Mode::VerifyCa => {
                let message = "this sslmode needs sslrootcert, or the file ~/.postgresql/root.crt";
                return Err(Error::Parameter(message.to_owned()));
            }
            None => None,
        };
        let provider = aws_lc_rs::default_provider();
        let verifier = Verifier {
            root_certificates,
            checks_name: mode == Mode::VerifyFull,
            algorithms: provider.signature_verification_algorithms,
        };
        let builder = ClientConfig::builder_with_provider(Arc::new(provider))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let config = match get_path("sslcert", ".postgresql/postgresql.crt") {
            None => builder.with_no_client_auth(),
            Some(path) => {
                let key_path = get_path("sslkey", ".postgresql/postgresql.key")
                    .ok_or_else(|| build_file_error(&path, "the certificate needs sslkey"))?;
                let key = PrivateKeyDer::from_pem_file(&key_path)
                    .map_err(|error| build_file_error(&key_path, error))?;
                let key = aws_lc_rs::sign::any_supported_type(&key)
                    .map_err(|error| build_file_error(&key_path, error))?;
                // `with_client_auth_cert` would refuse a certificate of version 1, which servers accept.
                let identity = CertifiedKey::new(read_certificates(&path)?, key);
                builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(identity)))
            }
        };
        Ok(Self {
            modes: match mode {
                Mode::Disable => &[SslMode::Disable],
                Mode::Allow => &[SslMode::Disable, SslMode::Require],
                Mode::Prefer => &[SslMode::Prefer, SslMode::Disable],
                Mode::Require | Mode::VerifyCa | Mode::VerifyFull => &[SslMode::Require],
            },
            connector: MakeRustlsConnect::new(config),
        })
    }
}

fn build_file_error(path: &Path, error: impl Display) -> Error {
    Error::Parameter(format!("cannot use {}: {error}", path.display()))
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let text = super::read_text_file(path)?;
    match CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>() {
        Ok(list) if list.is_empty() => Err(build_file_error(path, "it has no PEM certificate")),
        result => result.map_err(|error| build_file_error(path, error)),
    }
}

#[derive(Debug)]
struct Verifier {
    /// Without them, any certificate is accepted, as in libpq.
    root_certificates: Option<Vec<CertificateDer<'static>>>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

/// Unlike rustls, it also reads the version 1 certificates that `openssl x509 -req` can write.
fn decode_certificate(certificate: &CertificateDer) -> Result<TbsCertificate, CertificateError> {
    let decoded = Certificate::from_der(certificate).map_err(|_| CertificateError::BadEncoding)?;
    Ok(decoded.tbs_certificate)
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        server_name: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let Some(root_certificates) = &self.root_certificates else {
            return Ok(ServerCertVerified::assertion());
        };
        let parsed = ParsedCertificate::try_from(certificate)?;
        if root_certificates.contains(certificate) {
            // A self-signed certificate is usually marked as an authority, which no chain may end in.
            let validity = decode_certificate(certificate)?.validity;
            if now.as_secs() > validity.not_after.to_unix_duration().as_secs() {
                return Err(CertificateError::Expired.into());
            }
        } else {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(root_certificates.iter().cloned());
            let algorithms = self.algorithms.all;
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                &roots,
                intermediates,
                now,
                algorithms,
            )?;
        }
        if self.checks_name {
            verify_server_name(&parsed, server_name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        rustls::crypto::verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let key = decode_certificate(certificate)?.subject_public_key_info;
        let key = key.to_der().map_err(|_| CertificateError::BadEncoding)?;
        verify_tls13_signature_with_raw_key(message, &key.into(), signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
