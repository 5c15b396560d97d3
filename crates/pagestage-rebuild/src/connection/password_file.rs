//! libpq's password file, whose lines are `host:port:database:user:password`.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::error::{Error, Result};

/// Fails if other users may access the file.
pub(super) fn read_password_file(path: &Path) -> Result<String> {
    match path.metadata() {
        Ok(metadata) if !metadata.is_file() => Ok(String::new()),
        Ok(metadata) if metadata.permissions().mode() & 0o077 != 0 => {
            Err(Error::Parameter(format!(
                "the password file {} has group or world access; its mode must be 0600 or less",
                path.display()
            )))
        }
        Ok(_) => super::read_text_file(path),
        Err(_) => Ok(String::new()),
    }
}

/// Returns the password of the first line whose other fields match `key`.
pub(super) fn find_password(contents: &str, key: [&str; 4]) -> Option<String> {
    let mut lines = contents.lines().filter(|line| !line.starts_with('#'));
    lines.find_map(|mut line| {
        for expected in key {
            let is_wildcard = line.starts_with("*:");
            let (field, rest) = split_field(line);
            line = rest.filter(|_| is_wildcard || field == expected)?;
        }
        Some(split_field(line).0)
    })
}

/// Returns the first field without its escapes, and what follows its colon.
fn split_field(line: &str) -> (String, Option<&str>) {
    let (mut field, mut symbols) = (String::new(), line.chars());
    loop {
        match symbols.next() {
            None => return (field, None),
            Some(':') => return (field, Some(symbols.as_str())),
            Some('\\') => field.push(symbols.next().unwrap_or('\\')),
            Some(symbol) => field.push(symbol),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_matching_line_gives_the_password() {
        let contents = "#a:1:d:u:comment\r\na:1:d:u\r\n\\*:1:d:u:star\r\na:2:*:u:port\r\n\
                        \\:\\:1:*:*:*:p\\:w\\\\:rest\r\n*:1:d:*:any\r\na:1:d:u:late\r\n";
        let find = |host, port| find_password(contents, [host, port, "d", "u"]);
        assert_eq!(find("a", "1").as_deref(), Some("any"));
        assert_eq!(find("a", "2").as_deref(), Some("port"));
        assert_eq!(find("::1", "3").as_deref(), Some("p:w\\"));
        assert_eq!(find("b", "2"), None);
    }
}
