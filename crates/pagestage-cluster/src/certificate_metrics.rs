//! The metrics of a node's certificates.

use std::fmt;
use std::sync::Arc;

use pagestage_client::TlsCredentials;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;
use rustls::pki_types::CertificateDer;

/// Exports the state of the credentials. A node without TLS has no samples.
#[derive(Debug)]
pub struct CertificateCollector(pub Option<Arc<TlsCredentials>>);

impl Collector for CertificateCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let family = encoder.encode_descriptor(
            "tls_files_usable",
            "0 if the TLS files cannot be loaded, so that the previous certificate is in use",
            None,
            MetricType::Gauge,
        )?;
        if let Some(credentials) = &self.0 {
            ConstGauge::new(i64::from(credentials.reload_files().is_ok())).encode(family)?;
        }

        let mut family = encoder.encode_descriptor(
            "tls_expiry_timestamp_seconds",
            "Unix time at which the first certificate in use from a file expires",
            None,
            MetricType::Gauge,
        )?;
        let Some(credentials) = &self.0 else {
            return Ok(());
        };
        for (file, certificates) in [
            ("certificate", credentials.get_certificates()),
            ("ca_certificate", credentials.get_ca_certificates()),
        ] {
            if let Some(time) = certificates.iter().filter_map(parse_expiry_time).min() {
                ConstGauge::new(time).encode(family.encode_family(&[("file", file)])?)?;
            }
        }
        Ok(())
    }
}

fn parse_expiry_time(certificate: &CertificateDer<'_>) -> Option<i64> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
    Some(certificate.validity().not_after.timestamp())
}
