//! Reads a workload file, the files that it extends, and command-line overrides.

use std::fs;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use pagestage_cluster::merge_tables;
use toml::{Table, Value};

use super::Workload;

/// Bounds a chain of `extends` keys, so that a cycle is an error.
const MAX_EXTENDS_DEPTH: u32 = 8;

impl Workload {
    /// Reads and validates the workload at `path`, with `overrides` applied in order.
    pub fn load(path: &Path, overrides: &[Override]) -> Result<Self> {
        let mut document = Value::Table(read_table(path, 0)?);
        for assignment in overrides {
            assignment.apply_to(&mut document)?;
        }
        Self::from_document(document.try_into()?)
            .with_context(|| format!("invalid workload {}", path.display()))
    }

    /// Parses and validates a complete TOML document.
    pub fn from_document(document: Table) -> Result<Self> {
        let workload: Self = document.clone().try_into()?;
        workload.validate()?;
        Ok(Self {
            document,
            ..workload
        })
    }
}

fn read_table(path: &Path, depth: u32) -> Result<Table> {
    ensure!(
        depth <= MAX_EXTENDS_DEPTH,
        "`extends` is nested more than {MAX_EXTENDS_DEPTH} levels deep at {}",
        path.display()
    );
    let text = fs::read_to_string(path)
        .with_context(|| format!("cannot read workload {}", path.display()))?;
    // Only an error from the text, as opposed to the merged table, has a line number.
    let own_settings: Workload =
        toml::from_str(&text).with_context(|| format!("invalid workload {}", path.display()))?;
    let own_table: Table = toml::from_str(&text)?;
    // A truncated file would otherwise run a benchmark with all defaults.
    ensure!(
        !own_table.is_empty(),
        "workload {} is empty: it must set at least one key or table",
        path.display()
    );

    let mut table = match own_settings.extends {
        Some(base_path) => read_table(&path.with_file_name(base_path), depth + 1)?,
        None => Table::new(),
    };
    let file_stem = path.file_stem().unwrap_or_default().to_string_lossy();
    table.insert("name".to_owned(), file_stem.as_ref().into());
    merge_tables(&mut table, &own_table);
    table.remove("extends");
    Ok(table)
}

fn set_value(target: &mut Value, segments: &[&str], value: &Value) -> Result<()> {
    let Some((&segment, remaining)) = segments.split_first() else {
        *target = value.clone();
        return Ok(());
    };
    match target {
        Value::Table(table) => {
            let entry = table.entry(segment).or_insert(Value::Table(Table::new()));
            set_value(entry, remaining, value)
        }
        Value::Array(elements) if segment == "*" => elements
            .iter_mut()
            .try_for_each(|element| set_value(element, remaining, value)),
        Value::Array(elements) => match segment.parse::<usize>() {
            Ok(index) if index < elements.len() => {
                set_value(&mut elements[index], remaining, value)
            }
            _ => bail!(
                "`{segment}` is not `*` or an index below {}",
                elements.len()
            ),
        },
        scalar => bail!("cannot select `{segment}` in a {} value", scalar.type_str()),
    }
}

/// A `--set KEY=VALUE` argument. `VALUE` is TOML, or else a string.
#[derive(Debug, Clone)]
pub struct Override {
    key: String,
    value: Value,
}

impl Override {
    /// Sets the key in `document`.
    pub fn apply_to(&self, document: &mut Value) -> Result<()> {
        let segments: Vec<&str> = self.key.split('.').collect();
        set_value(document, &segments, &self.value).with_context(|| format!("--set {}", self.key))
    }
}

impl FromStr for Override {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (key, value) = text
            .split_once('=')
            .context("expected KEY=VALUE, such as builds.0.size=1GiB")?;
        let value = value.trim();
        Ok(Self {
            key: key.trim().to_owned(),
            value: value.parse().unwrap_or_else(|_| value.into()),
        })
    }
}

#[cfg(test)]
mod tests {
    use bytesize::ByteSize;

    use super::*;
    use crate::workload::Mode;

    const BASE: &str = "[run]\nseed = 7\ncycles = 2\n[[builds]]\n[[builds]]\n";

    fn load_text(text: &str, overrides: &[&str]) -> Result<Workload> {
        let directory = tempfile::tempdir()?;
        fs::write(directory.path().join("base.toml"), BASE)?;
        let path = directory.path().join("derived.toml");
        fs::write(&path, text)?;
        let overrides: Result<Vec<_>> = overrides.iter().map(|text| text.parse()).collect();
        Workload::load(&path, &overrides?)
    }

    #[test]
    fn overrides_apply_after_the_file_and_its_base() {
        let overrides = ["mode=logged", "builds.*.size=2MiB", "builds.1.workers=3"];
        let workload = load_text("extends = 'base.toml'\nrun.cycles = 5", &overrides).unwrap();
        assert_eq!(workload.name, "derived");
        assert_eq!(workload.mode, Some(Mode::Logged));
        assert_eq!((workload.run.seed, workload.run.cycles), (7, 5));
        let builds: Vec<_> = workload
            .builds
            .iter()
            .map(|build| (build.size, build.workers))
            .collect();
        assert_eq!(builds, [(ByteSize::mib(2), 0), (ByteSize::mib(2), 3)]);
    }

    #[test]
    fn invalid_file_error_names_the_cause() {
        for (text, expected) in [
            ("", "derived.toml is empty"),
            ("\n# A comment.\n", "derived.toml is empty"),
            ("[run]\nseeed = 1", "line 2"),
            (
                "[[builds]]\nphases = [{ kind = 'append', passes = 2 }]",
                "passes",
            ),
            ("[[builds]]\ncontent = 'video'", "spatial"),
            ("extends = 'derived.toml'", "nested more than"),
            ("extends = 'absent.toml'", "absent.toml"),
        ] {
            let message = format!("{:#}", load_text(text, &[]).unwrap_err());
            assert!(message.contains(expected), "{text}: {message}");
        }
    }

    #[test]
    fn invalid_override_error_names_the_cause() {
        for (assignment, expected) in [
            ("run.seed", "KEY=VALUE"),
            ("run.seeed=1", "seeed"),
            ("run.seed.low=1", "cannot select `low`"),
            ("builds.2.size=1MiB", "index below 2"),
            ("builds.1.size=1KiB", "builds.1: size"),
            ("builds.0.max_size=1MiB", "builds.0: max_size"),
            ("builds.0.nodes=[1]", "builds.0: nodes"),
            (
                "builds.0.phases=[{kind='append',fraction=0.5}]",
                "sum to 0.5",
            ),
            ("foreground.page_skew=nan", "foreground.page_skew"),
            ("foreground.mix={}", "foreground.mix"),
            ("topology.compute_nodes=0", "topology.compute_nodes"),
        ] {
            let message = format!("{:#}", load_text(BASE, &[assignment]).unwrap_err());
            assert!(message.contains(expected), "{assignment}: {message}");
        }
    }
}
