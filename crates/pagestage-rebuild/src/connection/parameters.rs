//! libpq's connection strings, service files and environment variables.
//!
//! A misplaced quote can turn a part of a password into any other token. No error therefore quotes
//! the input.

use std::collections::BTreeMap;
use std::path::PathBuf;

use percent_encoding::percent_decode_str;

use crate::error::{Error, Result};

/// The supported keywords, and the environment variables that provide their defaults.
const KEYWORDS: &[(&str, Option<&str>)] = &[
    ("application_name", Some("PGAPPNAME")),
    ("channel_binding", Some("PGCHANNELBINDING")),
    ("connect_timeout", Some("PGCONNECT_TIMEOUT")),
    ("dbname", Some("PGDATABASE")),
    ("gssencmode", Some("PGGSSENCMODE")),
    ("host", Some("PGHOST")),
    ("hostaddr", Some("PGHOSTADDR")),
    ("keepalives", None),
    ("keepalives_count", None),
    ("keepalives_idle", None),
    ("keepalives_interval", None),
    ("options", Some("PGOPTIONS")),
    ("passfile", Some("PGPASSFILE")),
    ("password", Some("PGPASSWORD")),
    ("port", Some("PGPORT")),
    ("service", Some("PGSERVICE")),
    ("sslcert", Some("PGSSLCERT")),
    ("sslkey", Some("PGSSLKEY")),
    ("sslmode", Some("PGSSLMODE")),
    ("sslrootcert", Some("PGSSLROOTCERT")),
    ("target_session_attrs", Some("PGTARGETSESSIONATTRS")),
    ("tcp_user_timeout", None),
    ("user", Some("PGUSER")),
];

/// libpq's checks of the server that this client lacks. Ignoring one would weaken a connection.
const UNSUPPORTED_VARIABLES: &[&str] =
    &["PGREQUIREAUTH", "PGREQUIREPEER", "PGSSLCRL", "PGSSLCRLDIR"];

/// Returns the value of an environment variable.
pub(super) type Environment<'a> = &'a dyn Fn(&str) -> Option<String>;

/// Values by keyword. It has no `Debug`, because one value is the password.
#[derive(Default)]
pub(super) struct Parameters {
    values: BTreeMap<&'static str, String>,
    home_directory: Option<PathBuf>,
}

fn build_error(message: impl Into<String>) -> Error {
    Error::Parameter(message.into())
}

impl Parameters {
    /// Parses `text`, and takes the remaining values from the service file and then the environment.
    pub(super) fn resolve(text: &str, environment: Environment) -> Result<Self> {
        if let Some(name) = (UNSUPPORTED_VARIABLES.iter()).find(|name| environment(name).is_some())
        {
            return Err(build_error(format!("{name} is not supported")));
        }
        let mut parameters = Self {
            values: find_keywords(parse_connection_string(text)?)?,
            home_directory: environment("HOME").map(PathBuf::from),
        };
        let service = parameters.values.get("service").cloned();
        if let Some(service) = service.or_else(|| environment("PGSERVICE")) {
            for (keyword, value) in parameters.read_service(&service, environment)? {
                parameters.values.entry(keyword).or_insert(value);
            }
        }
        for (keyword, variable) in KEYWORDS {
            if let Some(value) = variable.and_then(environment) {
                parameters.values.entry(keyword).or_insert(value);
            }
        }
        Ok(parameters)
    }

    /// An empty value selects the default, as in libpq.
    pub(super) fn get_text(&self, keyword: &str) -> Option<&str> {
        (self.values.get(keyword).map(String::as_str)).filter(|value| !value.is_empty())
    }

    pub(super) fn get_number(&self, keyword: &str) -> Result<Option<u32>> {
        (self.get_text(keyword).map(str::parse).transpose())
            .map_err(|_| build_error(format!("{keyword} is not a whole number")))
    }

    /// Returns the value that `choices` has for the parameter. The first choice is the default.
    pub(super) fn get_choice<T: Copy>(&self, keyword: &str, choices: &[(&str, T)]) -> Result<T> {
        let text = self.get_text(keyword).unwrap_or(choices[0].0);
        let choice = choices.iter().find(|(name, _)| *name == text);
        choice.map(|(_, value)| *value).ok_or_else(|| {
            let names = Vec::from_iter(choices.iter().map(|(name, _)| *name));
            build_error(format!("{keyword} must be one of: {}", names.join(", ")))
        })
    }

    /// Returns the file that the parameter names, or `default_name` if the home directory has it.
    pub(super) fn get_path(&self, keyword: &str, default_name: &str) -> Option<PathBuf> {
        (self.get_text(keyword).map(PathBuf::from)).or_else(|| {
            Some(self.home_directory.as_ref()?.join(default_name)).filter(|path| path.exists())
        })
    }

    fn read_service(
        &self,
        service: &str,
        environment: Environment,
    ) -> Result<BTreeMap<&'static str, String>> {
        let user_path = (environment("PGSERVICEFILE").map(PathBuf::from))
            .or_else(|| self.get_path("", ".pg_service.conf"));
        let system_path = environment("PGSYSCONFDIR")
            .map(|directory| PathBuf::from(directory).join("pg_service.conf"))
            .filter(|path| path.exists());
        for path in user_path.into_iter().chain(system_path) {
            let text = super::read_text_file(&path)?;
            let mut lines = (text.lines().map(str::trim))
                .filter(|line| !line.is_empty() && !line.starts_with('#'));
            if lines.any(|line| line == format!("[{service}]")) {
                let pairs = lines.take_while(|line| !line.starts_with('[')).map(|line| {
                    let (keyword, value) = line.split_once('=').unwrap_or(("", ""));
                    (keyword.to_owned(), value.to_owned())
                });
                return find_keywords(pairs.collect())
                    .map_err(|error| build_error(format!("in {}: {error}", path.display())));
            }
        }
        Err(build_error("no service file defines the service"))
    }
}

fn find_keywords(pairs: Vec<(String, String)>) -> Result<BTreeMap<&'static str, String>> {
    let find_keyword = |(number, (name, value)): (usize, (String, String))| {
        let entry = KEYWORDS.iter().find(|(keyword, _)| *keyword == name);
        entry.map(|(keyword, _)| (*keyword, value)).ok_or_else(|| {
            let keywords = Vec::from_iter(KEYWORDS.iter().map(|(keyword, _)| *keyword));
            build_error(format!(
                "the keyword of parameter {number} is not one of: {}",
                keywords.join(", ")
            ))
        })
    };
    (1..).zip(pairs).map(find_keyword).collect()
}

fn parse_connection_string(text: &str) -> Result<Vec<(String, String)>> {
    let is_name = |symbol: char| symbol.is_alphanumeric() || "_-.".contains(symbol);
    match (text.strip_prefix("postgresql://")).or_else(|| text.strip_prefix("postgres://")) {
        Some(uri) => parse_uri(uri),
        None if !text.is_empty() && text.chars().all(is_name) => {
            Ok(vec![("dbname".to_owned(), text.to_owned())])
        }
        None => parse_pairs(text),
    }
}

fn parse_pairs(mut text: &str) -> Result<Vec<(String, String)>> {
    let mut pairs = Vec::new();
    while !text.trim_ascii().is_empty() {
        let number = pairs.len() + 1;
        let refuse = |problem| build_error(format!("parameter {number} {problem}"));
        let (keyword, rest) = (text.split_once('=')).ok_or_else(|| refuse("has no \"=\""))?;
        let follows_space = rest.starts_with(|symbol: char| symbol.is_ascii_whitespace());
        let rest = rest.trim_ascii_start();
        let is_quoted = rest.starts_with('\'');
        let mut symbols = rest[usize::from(is_quoted)..].chars();
        let mut value = String::new();
        loop {
            match symbols.next() {
                None if is_quoted => return Err(refuse("has no closing quote")),
                Some('\\') => value.extend(symbols.next()),
                Some('\'') if is_quoted => break,
                Some(symbol) if is_quoted || !symbol.is_ascii_whitespace() => value.push(symbol),
                _ => break,
            }
        }
        // libpq reads "host= password=x" as a host name, which messages would then show.
        if follows_space && !is_quoted && value.contains('=') {
            return Err(refuse("has no value; write '' for an empty one"));
        }
        pairs.push((keyword.trim_ascii().to_owned(), value));
        text = symbols.as_str();
    }
    Ok(pairs)
}

/// Parses `[user[:password]@][host[:port],...][/dbname][?keyword=value&...]`.
fn parse_uri(uri: &str) -> Result<Vec<(String, String)>> {
    let (uri, query) = uri.split_once('?').unwrap_or((uri, ""));
    let (authority, database) = uri.split_once('/').unwrap_or((uri, ""));
    if database.contains('@') {
        return Err(build_error(
            "the URI has \"@\" after \"/\"; write those as %40 and %2F in a password or a name",
        ));
    }
    let (credentials, addresses) = authority.rsplit_once('@').unwrap_or(("", authority));
    let (user, password) = credentials.split_once(':').unwrap_or((credentials, ""));
    let (hosts, ports): (Vec<_>, Vec<_>) = (addresses.split(','))
        .map(|address| {
            match (address.strip_prefix('[')).and_then(|address| address.split_once(']')) {
                Some((host, port)) => (host, port.trim_start_matches(':')),
                None => address.split_once(':').unwrap_or((address, "")),
            }
        })
        .unzip();
    let (hosts, ports) = (hosts.join(","), ports.join(","));
    let components = [
        ("user", user),
        ("password", password),
        ("host", &hosts),
        ("port", &ports),
        ("dbname", database),
    ];
    let query_pairs = (query.split('&').filter(|pair| !pair.is_empty()))
        .map(|pair| pair.split_once('=').unwrap_or(("", pair)));
    let decode = |text| {
        let text = percent_decode_str(text).decode_utf8();
        (text.map(String::from)).map_err(|_| build_error("the URI is not UTF-8"))
    };
    (components.into_iter())
        .filter(|(_, value)| !value.is_empty())
        .chain(query_pairs)
        .map(|(keyword, value)| Ok((decode(keyword)?, decode(value)?)))
        .collect()
}

#[cfg(test)]
mod tests {
    use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
    use proptest::prelude::*;

    use super::*;

    fn resolve_values(text: &str, variables: &[(&str, &str)]) -> Result<Vec<String>> {
        let environment = |name: &str| {
            let variable = variables.iter().find(|(other, _)| *other == name);
            variable.map(|(_, value)| (*value).to_owned())
        };
        let values = Parameters::resolve(text, &environment)?.values;
        Ok((values.iter().map(|(key, value)| format!("{key}={value}"))).collect())
    }

    #[test]
    fn both_syntaxes_name_several_hosts() {
        let expected = [
            "dbname=my maps",
            "host=a,::1,/tmp",
            "port=1,2,",
            "sslmode=require",
            "user=u",
        ];
        for text in [
            " host = a,::1,/tmp port=1,2, user='u'dbname=my\\ maps sslmode=require ",
            "postgresql://u@a:1,[::1]:2,%2Ftmp/my%20maps?sslmode=require",
        ] {
            assert_eq!(resolve_values(text, &[]).unwrap(), expected);
        }
        assert_eq!(resolve_values("maps", &[]).unwrap(), ["dbname=maps"]);
        assert_eq!(resolve_values("postgres://", &[]).unwrap(), [""; 0]);
    }

    #[test]
    fn the_string_overrides_the_service_and_that_the_environment() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let services = "\u{feff}[maps]\r\n# primary\r\nhost=b\r\nport=2\r\n[other]\r\nuser=o\r\n";
        std::fs::write(&file, services).unwrap();
        let variables = [
            ("PGSERVICEFILE", file.path().to_str().unwrap()),
            ("PGHOST", "c"),
            ("PGPORT", "3"),
            ("PGUSER", "u"),
        ];
        assert_eq!(
            resolve_values("service=maps host=a", &variables).unwrap(),
            ["host=a", "port=2", "service=maps", "user=u"]
        );
        assert!(resolve_values("service=missing", &variables).is_err());
    }

    #[test]
    fn an_unsupported_check_of_the_server_is_refused() {
        assert!(resolve_values("sslcrl=revoked.pem", &[]).is_err());
        assert!(resolve_values("", &[("PGREQUIREAUTH", "scram-sha-256")]).is_err());
    }

    proptest! {
        #[test]
        fn an_escaped_value_is_preserved(value in "\\PC{1,20}") {
            let quoted = value.replace('\\', "\\\\").replace('\'', "\\'");
            let encoded = utf8_percent_encode(&value, NON_ALPHANUMERIC);
            for text in [format!("password='{quoted}' user=u"), format!("postgres://u:{encoded}@")] {
                let expected = [format!("password={value}"), "user=u".to_owned()];
                prop_assert_eq!(resolve_values(&text, &[]).unwrap(), expected);
            }
        }
    }
}
