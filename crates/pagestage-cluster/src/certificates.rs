//! A cluster's certificate authority (R9).

use std::path::Path;
use std::time::{Duration, SystemTime};

use pagestage_proto::ClusterId;
use pagestage_transport::{Identity, Role, TlsConfig, read_pem_file};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use x509_parser::pem::Pem;

use crate::error::{ClusterError, PathContext, Result};
use crate::files::write_private_file;

const DAY: Duration = Duration::from_hours(24);
const AUTHORITY_VALIDITY_DAYS: u32 = 20 * 365;
const CERTIFICATE_VALIDITY_DAYS: u32 = 5 * 365;
/// Lets Prometheus verify all standbys, whose certificates need not name a host. It grants no role.
const STANDBY_SERVER_NAME: &str = "standby.pagestage.internal";

/// Issues the certificates of one cluster.
pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl CertificateAuthority {
    /// Loads the authority of `cluster_id` from `directory`, or creates it there.
    pub fn open_or_create(directory: &Path, cluster_id: ClusterId) -> Result<Self> {
        let name = format!("pagestage cluster {cluster_id}");
        let mut parameters = create_parameters(&name, Vec::new(), AUTHORITY_VALIDITY_DAYS)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];

        let (certificate_path, key_path) = (directory.join("ca.pem"), directory.join("ca.key"));
        if !certificate_path.exists() && !key_path.exists() {
            write_private_file(&key_path, &KeyPair::generate()?.serialize_pem())?;
        }
        let key = KeyPair::from_pem(&read_pem_file(&key_path).with_path("read", &key_path)?)?;
        if !certificate_path.exists() {
            write_private_file(&certificate_path, &parameters.self_signed(&key)?.pem())?;
        }
        let certificate_pem =
            read_pem_file(&certificate_path).with_path("read", &certificate_path)?;
        // An operator's own authority has another name, and its file has two during a replacement.
        let has_key = |pem: &Pem| {
            (pem.parse_x509()).is_ok_and(|certificate| {
                certificate.public_key().raw == key.subject_public_key_info()
            })
        };
        let certificates = Pem::iter_from_buffer(certificate_pem.as_bytes());
        let certificate = certificates
            .map_while(|pem| pem.ok())
            .find(has_key)
            .ok_or_else(|| {
                ClusterError::Refused(format!(
                    "{} has no certificate for the key {}",
                    certificate_path.display(),
                    key_path.display()
                ))
            })?;
        Ok(Self {
            issuer: Issuer::from_ca_cert_der(&certificate.contents.into(), key)?,
            certificate_pem,
        })
    }

    /// Writes a new key, a certificate for `identity` and the authority's certificate to `tls/` in
    /// `output_directory`, and returns their paths. HTTPS clients such as Prometheus need `host`.
    pub fn issue_certificate(
        &self,
        identity: impl Into<Identity>,
        host: Option<&str>,
        output_directory: &Path,
    ) -> Result<TlsConfig> {
        let identity: Identity = identity.into();
        let role = identity.get_primary_role();
        let names = (identity.get_roles().iter())
            .map(|role| role.to_certificate_name())
            .chain(matches!(role, Role::Standby(_)).then(|| STANDBY_SERVER_NAME.to_owned()))
            .chain(host.map(str::to_owned))
            .collect();
        let mut parameters =
            create_parameters(&role.to_string(), names, CERTIFICATE_VALIDITY_DAYS)?;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        // These serve monitoring endpoints.
        if matches!(role, Role::Store(_) | Role::Writer(_) | Role::Standby(_)) {
            parameters
                .extended_key_usages
                .push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = KeyPair::generate()?;
        let paths = get_tls_paths(role, output_directory);
        write_private_file(&paths.ca_certificate, &self.certificate_pem)?;
        write_private_file(&paths.private_key, &key.serialize_pem())?;
        // The certificate is last, so that its existence implies that of the other two files.
        write_private_file(
            &paths.certificate,
            &parameters.signed_by(&key, &self.issuer)?.pem(),
        )?;
        Ok(paths)
    }
}

pub(crate) fn get_tls_paths(role: Role, directory: &Path) -> TlsConfig {
    TlsConfig {
        ca_certificate: directory.join("tls/ca.pem"),
        certificate: directory.join(format!("tls/{role}.pem")),
        private_key: directory.join(format!("tls/{role}.key")),
    }
}

/// Returns the roles of the certificate at `path`, or none if it is missing or damaged.
pub fn read_roles(path: &Path) -> Vec<Role> {
    let read_identity = || {
        let text = read_pem_file(path).ok()?;
        let pem = Pem::iter_from_buffer(text.as_bytes()).next()?.ok()?;
        Identity::from_certificate(&pem.contents)
    };
    read_identity().map_or_else(Vec::new, |identity| identity.get_roles().to_vec())
}

fn create_parameters(
    common_name: &str,
    names: Vec<String>,
    validity_days: u32,
) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(names)?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, common_name);
    let now =
        rcgen::date_time_ymd(1970, 1, 1) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    // A host whose clock is behind must accept a new certificate.
    parameters.not_before = now - DAY;
    parameters.not_after = now + DAY * validity_days;
    Ok(parameters)
}
