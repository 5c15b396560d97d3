//! Finds and replaces the references to other files in the server's configuration files.

use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::Result;

/// They would direct a restored server to the files of the original.
pub(crate) const LOCATION_SETTINGS: [&str; 4] = [
    "data_directory",
    "hba_file",
    "ident_file",
    "external_pid_file",
];

/// Their values are paths from the data directory.
const DATA_PATH_SETTINGS: [&str; 7] = [
    "krb_server_keyfile",
    "ssl_ca_file",
    "ssl_cert_file",
    "ssl_crl_dir",
    "ssl_crl_file",
    "ssl_dh_params_file",
    "ssl_key_file",
];

#[derive(Clone, Copy)]
pub(crate) enum Syntax {
    /// That of `postgresql.conf`, from `guc-file.l`.
    Settings,
    /// That of `pg_hba.conf` and `pg_ident.conf`, from `hba.c`.
    Authentication,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReferenceKind {
    IncludedFile,
    OptionalFile,
    IncludedDirectory,
    DataPath,
}

/// Calls `replace` for each reference in `contents`. Returns `contents` with the paths that it
/// returns, and without the [`LOCATION_SETTINGS`].
pub(crate) fn rewrite_references(
    contents: &[u8],
    syntax: Syntax,
    mut replace: impl FnMut(ReferenceKind, &Path) -> Result<Option<PathBuf>>,
) -> Result<Vec<u8>> {
    let mut replace_bytes = |kind, path: &[u8]| match path {
        [] => Ok(None),
        path => replace(kind, Path::new(OsStr::from_bytes(path))),
    };
    let mut output = Vec::new();
    let mut lines = contents.split_inclusive(|&byte| byte == b'\n');
    while let Some(line) = lines.next() {
        output.extend(match syntax {
            Syntax::Settings => rewrite_setting(line, &mut replace_bytes)?,
            Syntax::Authentication => {
                let (original, joined) = join_continuations(line, &mut lines);
                rewrite_rule(&joined, &mut replace_bytes)?.unwrap_or(original)
            }
        });
    }
    Ok(output)
}

fn get_include_kind(directive: &[u8]) -> Option<ReferenceKind> {
    match directive {
        b"include" => Some(ReferenceKind::IncludedFile),
        b"include_if_exists" => Some(ReferenceKind::OptionalFile),
        b"include_dir" => Some(ReferenceKind::IncludedDirectory),
        _ => None,
    }
}

/// Returns the lowercase name that `line` assigns, and the text after it.
pub(crate) fn split_setting(line: &[u8]) -> (String, &[u8]) {
    let line = line.trim_ascii_start();
    let is_name_byte = |byte: &&u8| byte.is_ascii_alphanumeric() || b"_.".contains(byte);
    let (name, rest) = line.split_at(line.iter().take_while(is_name_byte).count());
    (String::from_utf8_lossy(name).to_ascii_lowercase(), rest)
}

/// Returns `value` as a string of a settings file.
pub(crate) fn quote_value(value: &[u8]) -> Vec<u8> {
    let escaped = value.iter().flat_map(|byte| match byte {
        b'\\' => br"\\",
        b'\'' => b"''",
        b'\n' => br"\n",
        byte => std::slice::from_ref(byte),
    });
    b"'".iter().chain(escaped).chain(b"'").copied().collect()
}

/// Returns the value at the start of `text`, and the text after it.
fn split_value(text: &[u8]) -> Option<(Vec<u8>, &[u8])> {
    let Some(mut rest) = text.strip_prefix(b"'") else {
        let is_value_byte = |byte: &&u8| !byte.is_ascii_whitespace() && **byte != b'#';
        let (value, rest) = text.split_at(text.iter().take_while(is_value_byte).count());
        return Some((value.into(), rest));
    };
    let mut value = Vec::new();
    loop {
        let (byte, length) = match rest {
            [] => return None,
            [b'\'', b'\'', ..] => (b'\'', 2),
            [b'\'', rest @ ..] => return Some((value, rest)),
            [b'\\', b'0'..=b'7', ..] => {
                let digits =
                    (rest[1..].iter().take(3)).take_while(|byte| matches!(byte, b'0'..=b'7'));
                digits.fold((0u8, 1), |(number, length), digit| {
                    (number << 3 | (digit - b'0'), length + 1)
                })
            }
            [b'\\', b'b', ..] => (0x08, 2),
            [b'\\', b'f', ..] => (0x0c, 2),
            [b'\\', b'n', ..] => (b'\n', 2),
            [b'\\', b'r', ..] => (b'\r', 2),
            [b'\\', b't', ..] => (b'\t', 2),
            [b'\\', byte, ..] => (*byte, 2),
            [byte, ..] => (*byte, 1),
        };
        value.push(byte);
        rest = &rest[length..];
    }
}

fn rewrite_setting(
    line: &[u8],
    mut replace: impl FnMut(ReferenceKind, &[u8]) -> Result<Option<PathBuf>>,
) -> Result<Vec<u8>> {
    let (name, text) = split_setting(line);
    if LOCATION_SETTINGS.contains(&&*name) {
        return Ok(Vec::new());
    }
    let text = text.trim_ascii_start();
    let text = text.strip_prefix(b"=").unwrap_or(text).trim_ascii_start();
    let kind = get_include_kind(name.as_bytes())
        .or((DATA_PATH_SETTINGS.contains(&&*name)).then_some(ReferenceKind::DataPath));
    if let Some((kind, (value, suffix))) = kind.zip(split_value(text))
        && let Some(path) = replace(kind, &value)?
    {
        let prefix = &line[..line.len() - text.len()];
        return Ok([prefix, &quote_value(path.as_os_str().as_bytes()), suffix].concat());
    }
    Ok(line.into())
}

/// Returns the rule that starts with `line`, as it is and as one line without its end.
fn join_continuations<'a>(
    mut line: &'a [u8],
    next_lines: &mut impl Iterator<Item = &'a [u8]>,
) -> (Vec<u8>, Vec<u8>) {
    let (mut original, mut joined) = (Vec::new(), Vec::new());
    loop {
        original.extend(line);
        while let [text @ .., b'\n' | b'\r'] = line {
            line = text;
        }
        let continued = line.strip_suffix(b"\\");
        joined.extend(continued.unwrap_or(line));
        match continued.and_then(|_| next_lines.next()) {
            Some(next_line) => line = next_line,
            None => return (original, joined),
        }
    }
}

/// Returns the position and the unquoted text of each token of `rule`.
fn split_tokens(rule: &[u8]) -> Vec<(Range<usize>, Vec<u8>)> {
    let mut tokens: Vec<(Range<usize>, Vec<u8>)> = Vec::new();
    let (mut is_quoted, mut is_in_token) = (false, false);
    for (index, &byte) in rule.iter().enumerate() {
        if !is_quoted && byte == b'#' {
            break;
        }
        if !is_quoted && b" \t\r,".contains(&byte) {
            is_in_token = false;
            continue;
        }
        if !std::mem::replace(&mut is_in_token, true) {
            tokens.push((index..index, Vec::new()));
        }
        let (range, text) = tokens.last_mut().expect("a token has begun");
        // A quote that follows a closing quote is a literal one.
        if byte != b'"' || (!is_quoted && index > range.start && rule[index - 1] == b'"') {
            text.push(byte);
        }
        is_quoted ^= byte == b'"';
        range.end = index + 1;
    }
    tokens
}

/// Returns `None` if `rule` is unchanged.
fn rewrite_rule(
    rule: &[u8],
    mut replace: impl FnMut(ReferenceKind, &[u8]) -> Result<Option<PathBuf>>,
) -> Result<Option<Vec<u8>>> {
    let tokens = split_tokens(rule);
    let (mut output, mut copied_end) = (Vec::new(), 0);
    for (index, (range, text)) in tokens.iter().enumerate() {
        let include_kind =
            get_include_kind(&tokens[0].1).filter(|_| (index, tokens.len()) == (1, 2));
        let (kind, prefix_length) = match include_kind {
            _ if rule[range.start] == b'@' => (ReferenceKind::IncludedFile, 1),
            Some(kind) => (kind, 0),
            None => continue,
        };
        if let Some(path) = replace(kind, &text[prefix_length..])? {
            output.extend(&rule[copied_end..range.start + prefix_length]);
            let parts = Vec::from_iter(path.as_os_str().as_bytes().split(|&byte| byte == b'"'));
            output.extend([b"\"", &parts.join(&b"\"\""[..])[..], b"\""].concat());
            copied_end = range.end;
        }
    }
    Ok((copied_end > 0).then(|| [&output, &rule[copied_end..], b"\n"].concat()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append_to_references(syntax: Syntax, text: &str) -> String {
        let replace = |_, path: &Path| Ok(Some(path.join("x")));
        String::from_utf8(rewrite_references(text.as_bytes(), syntax, replace).unwrap()).unwrap()
    }

    #[test]
    fn settings_are_unquoted_and_quoted_as_by_the_server() {
        let text =
            "INCLUDE a#b\n#include 'c'\ninclude_dir='it''s\\101\\\\'\ninclude 'd\nincluded = 'e'";
        let expected =
            "INCLUDE 'a/x'#b\n#include 'c'\ninclude_dir='it''sA\\\\/x'\ninclude 'd\nincluded = 'e'";
        assert_eq!(append_to_references(Syntax::Settings, text), expected);
    }

    #[test]
    fn rules_are_split_as_by_the_server() {
        let text = "include \"a \"\"b\"\nlocal \"@c\",@d @ # @e\ninclude f g\\\r\n h\n";
        let expected = "include \"a \"\"b/x\"\nlocal \"@c\",@\"d/x\" @ # @e\ninclude f g\\\r\n h\n";
        assert_eq!(append_to_references(Syntax::Authentication, text), expected);
    }
}
