//! The certificates of a node process: their reload at SIGHUP.

use std::sync::Arc;

use anyhow::Result;
use pagestage_client::{TlsConfig, TlsCredentials};
use signal_hook::iterator::Signals;

/// Loads the credentials of all connections of this process, and reloads them at each of `signals`.
pub fn load_credentials(
    config: Option<&TlsConfig>,
    mut signals: Signals,
) -> Result<Option<Arc<TlsCredentials>>> {
    let credentials = config.map(TlsCredentials::load).transpose()?;
    if let Some(credentials) = &credentials {
        credentials.share_with_process();
    }
    let reloaded_credentials = credentials.clone();
    let reload_at_signals = move || {
        for _ in signals.forever() {
            match reloaded_credentials
                .as_deref()
                .map(TlsCredentials::reload_files)
            {
                Some(Ok(())) => tracing::info!("SIGHUP: the TLS files are in use"),
                Some(Err(error)) => tracing::error!(%error, "SIGHUP: the TLS files are not usable"),
                None => tracing::info!("SIGHUP: the node has no TLS files to reload"),
            }
        }
    };
    std::thread::Builder::new()
        .name("reload".into())
        .spawn(reload_at_signals)?;
    Ok(credentials)
}
