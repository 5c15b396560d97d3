//! Connections to the primary among the hosts of a connection string.

mod parameters;
mod password_file;
mod tls;

use std::fmt;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use tokio_postgres::config::{ChannelBinding, SslMode};
use tokio_postgres::{CancelToken, Client, Config};

use self::parameters::{Environment, Parameters};
use self::tls::TlsSettings;
use crate::error::{Error, Result};

const DEFAULT_PORT: u16 = 5432;
const DEFAULT_CONNECT_TIMEOUT_SECONDS: u32 = 30;
/// Where the sockets of Debian's servers and of those built from source are.
const DEFAULT_SOCKET_DIRECTORIES: [&str; 2] = ["/run/postgresql", "/tmp"];

/// Removes the limits that a role or a server has for ordinary statements, unless `options` sets them.
/// The keepalives let the server end the session of a lost job, which releases its table lock.
const PREPARE_SESSION: &str = "
    SET search_path = pg_catalog, pg_temp;
    SET default_transaction_isolation = 'read committed';
    SELECT set_config(name, CASE name WHEN 'tcp_keepalives_idle' THEN '60' ELSE '0' END, false)
    FROM pg_settings WHERE source <> 'client' AND name IN
        ('statement_timeout', 'lock_timeout', 'transaction_timeout', 'idle_session_timeout',
         'tcp_keepalives_idle')";

struct Host {
    /// A host name, or the directory of a socket.
    name: String,
    address: Option<IpAddr>,
    port: u16,
}

impl Host {
    fn is_socket(&self) -> bool {
        self.address.is_none() && self.name.starts_with('/')
    }
}

impl fmt::Display for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.name, self.port)
    }
}

/// One database, and the hosts that can be its primary. It displays as `host:port,.../database`.
pub struct ServerAddress {
    hosts: Vec<Host>,
    /// Everything but the host, the password and the TLS mode.
    config: Config,
    password: Option<String>,
    password_file_contents: String,
    tls: TlsSettings,
    connect_timeout: Duration,
}

impl fmt::Display for ServerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hosts = Vec::from_iter(self.hosts.iter().map(Host::to_string));
        write!(formatter, "{}/{}", hosts.join(","), self.get_database())
    }
}

impl ServerAddress {
    /// Reads a connection string or URI of libpq, and the variables and files that complete it.
    pub fn parse(text: &str) -> Result<Self> {
        Self::parse_with(text, &|name| std::env::var(name).ok())
    }

    fn parse_with(text: &str, environment: Environment) -> Result<Self> {
        let parameters = Parameters::resolve(text, environment)?;
        // A rebuild needs the primary, so all of these select it.
        let attributes = [("any", ()), ("read-write", ()), ("primary", ())];
        parameters.get_choice("target_session_attrs", &attributes)?;
        parameters.get_choice("gssencmode", &[("prefer", ()), ("disable", ())])?;
        let password = parameters.get_text("password").map(str::to_owned);
        let password_path = parameters.get_path("passfile", ".pgpass");
        let timeout_seconds = (parameters.get_number("connect_timeout")?)
            .filter(|seconds| *seconds > 0)
            .unwrap_or(DEFAULT_CONNECT_TIMEOUT_SECONDS);
        Ok(Self {
            hosts: parse_hosts(&parameters)?,
            config: build_config(&parameters)?,
            password_file_contents: (password_path.filter(|_| password.is_none()))
                .map_or(Ok(String::new()), |path| {
                    password_file::read_password_file(&path)
                })?,
            password,
            tls: TlsSettings::load(&parameters)?,
            connect_timeout: Duration::from_secs(timeout_seconds.into()),
        })
    }

    fn get_database(&self) -> &str {
        self.config.get_dbname().unwrap_or_default()
    }

    /// Returns a session on the first host that accepts writes. Its `search_path` is `pg_catalog`.
    pub(crate) async fn connect(&self) -> Result<Client> {
        let (mut problems, mut is_transient) = (Vec::new(), false);
        for host in &self.hosts {
            let result = tokio::time::timeout(self.connect_timeout, self.connect_host(host)).await;
            match result.unwrap_or(Err(Error::Timeout(self.connect_timeout))) {
                Ok(Some(client)) => return Ok(client),
                Ok(None) => {
                    problems.push(format!("{host}: the server is read-only"));
                    is_transient = true;
                }
                Err(error) => {
                    problems.push(format!("{host}: {error}"));
                    is_transient |= error.is_transient();
                }
            }
        }
        Err(Error::Connect {
            detail: problems.join("; "),
            is_transient,
        })
    }

    /// Returns `None` if the host is read-only.
    async fn connect_host(&self, host: &Host) -> Result<Option<Client>> {
        let mut config = self.config.clone();
        config.host(&host.name).port(host.port);
        if let Some(address) = host.address {
            config.hostaddr(address);
        }
        if let Some(password) = self.find_password(host) {
            config.password(password);
        }
        let modes = match host.is_socket() {
            true => &[SslMode::Disable],
            false => self.tls.modes,
        };
        let mut result = (config.ssl_mode(modes[0]))
            .connect(self.tls.connector.clone())
            .await;
        if let (Err(_), Some(mode)) = (&result, modes.get(1)) {
            let connector = self.tls.connector.clone();
            result = config.ssl_mode(*mode).connect(connector).await.or(result);
        }
        let (client, connection) = result?;
        tokio::spawn(connection);
        client.batch_execute(PREPARE_SESSION).await?;
        let query = "SELECT current_setting('transaction_read_only')::bool";
        let is_read_only: bool = client.query_one(query, &[]).await?.get(0);
        Ok((!is_read_only).then_some(client))
    }

    fn find_password(&self, host: &Host) -> Option<String> {
        let host_name = match DEFAULT_SOCKET_DIRECTORIES.contains(&&*host.name) {
            true => "localhost",
            false => &host.name,
        };
        let (port, user) = (host.port.to_string(), self.config.get_user()?);
        let key = [host_name, &port, self.get_database(), user];
        (self.password.clone())
            .or_else(|| password_file::find_password(&self.password_file_contents, key))
    }

    /// Asks the server to cancel a session's statement. The server ignores that between statements.
    pub(crate) async fn send_cancel(&self, token: &CancelToken) -> Result<()> {
        Ok(token.cancel_query(self.tls.connector.clone()).await?)
    }
}

fn parse_hosts(parameters: &Parameters) -> Result<Vec<Host>> {
    let [names, addresses, ports] = ["host", "hostaddr", "port"].map(|keyword| {
        (parameters.get_text(keyword)).map_or(Vec::new(), |text| text.split(',').collect())
    });
    let host_count = names.len().max(addresses.len()).max(1);
    let refuse = |message: &str| Error::Parameter(message.to_owned());
    if ![0, host_count].contains(&names.len().min(addresses.len()))
        || ![0, 1, host_count].contains(&ports.len())
    {
        return Err(refuse("host, hostaddr and port have different lengths"));
    }
    let parse_host = |index: usize| {
        let get_item = |items: &[&str], index: usize| {
            (items.get(index).map(|item| item.trim().to_owned())).filter(|item| !item.is_empty())
        };
        let port = get_item(&ports, index.min(ports.len().saturating_sub(1)))
            .map_or(Ok(DEFAULT_PORT), |text| text.parse())
            .map_err(|_| refuse("port is not a number up to 65535"))?;
        let address = get_item(&addresses, index);
        let name = get_item(&names, index).or(address.clone());
        Ok(Host {
            name: name.unwrap_or_else(|| find_socket_directory(port).to_owned()),
            address: (address.map(|text| text.parse()).transpose())
                .map_err(|_| refuse("hostaddr is not an IP address"))?,
            port,
        })
    };
    (0..host_count).map(parse_host).collect()
}

fn find_socket_directory(port: u16) -> &'static str {
    let [debian_directory, source_directory] = DEFAULT_SOCKET_DIRECTORIES;
    match Path::new(&format!("{debian_directory}/.s.PGSQL.{port}")).exists() {
        true => debian_directory,
        false => source_directory,
    }
}

fn build_config(parameters: &Parameters) -> Result<Config> {
    let user = match parameters.get_text("user") {
        Some(user) => user.to_owned(),
        None => whoami::username()
            .map_err(|error| Error::Parameter(format!("cannot determine user: {error}")))?,
    };
    let get_number =
        |keyword, default| Ok::<_, Error>(parameters.get_number(keyword)?.unwrap_or(default));
    let bindings = [
        ("prefer", ChannelBinding::Prefer),
        ("disable", ChannelBinding::Disable),
        ("require", ChannelBinding::Require),
    ];
    let application_name = parameters.get_text("application_name");
    let mut config = Config::new();
    // A build sends nothing for hours, so only keepalives reveal the loss of its server.
    config
        .dbname(parameters.get_text("dbname").unwrap_or(&user))
        .user(user)
        .application_name(application_name.unwrap_or("pagestage postgres rebuild"))
        .channel_binding(parameters.get_choice("channel_binding", &bindings)?)
        .keepalives(get_number("keepalives", 1)? != 0)
        .keepalives_idle(Duration::from_secs(
            get_number("keepalives_idle", 30)?.into(),
        ))
        .keepalives_interval(Duration::from_secs(
            get_number("keepalives_interval", 10)?.into(),
        ))
        .keepalives_retries(get_number("keepalives_count", 9)?)
        .tcp_user_timeout(Duration::from_millis(
            get_number("tcp_user_timeout", 0)?.into(),
        ));
    if let Some(options) = parameters.get_text("options") {
        config.options(options);
    }
    Ok(config)
}

/// Returns the contents of a file, without a byte order mark.
fn read_text_file(path: &Path) -> Result<String> {
    let bytes = std::fs::read(path)
        .map_err(|error| Error::Parameter(format!("cannot read {}: {error}", path.display())))?;
    let text = String::from_utf8_lossy(&bytes);
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn format_address(text: &str) -> String {
        match ServerAddress::parse_with(text, &|_| None) {
            Ok(address) => address.to_string(),
            Err(error) => format!("error: {error}"),
        }
    }

    #[test]
    fn ports_and_addresses_are_matched_with_hosts() {
        for (text, expected) in [
            ("host=a,b port=7 dbname=d", "a:7,b:7/d"),
            ("host=a,b port=,7 user=u", "a:5432,b:7/u"),
            ("hostaddr=127.0.0.1 dbname=d", "127.0.0.1:5432/d"),
            ("host=a,b port=1,2,3", "error: host, hostaddr and port"),
            ("host=a,b hostaddr=::1", "error: host, hostaddr and port"),
            ("host=a port=65536", "error: port is not"),
            ("target_session_attrs=standby", "error: target_session"),
            ("sslmode=verify-ca", "error: this sslmode needs"),
            ("sslrootcert=system sslmode=require", "error: sslmode must"),
        ] {
            let actual = format_address(text);
            assert!(actual.starts_with(expected), "{text}: {actual}");
        }
    }

    proptest! {
        #[test]
        fn no_part_of_an_unescaped_password_is_displayed(password in "(QZ|937|[ '\\\\=@:/?&,%#\\[\\]]){1,8}") {
            for text in [
                format!("host=a dbname=d password={password}"),
                format!("password='{password}' host=a dbname=d"),
                format!("dbname=d host= password={password}"),
                format!("postgres://u:{password}@a/d"),
                format!("u:{password}@a/d"),
            ] {
                let output = format_address(&text);
                prop_assert!(!output.contains("QZ") && !output.contains("937"), "{text}: {output}");
            }
        }
    }
}
