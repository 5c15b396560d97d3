//! Builders whose programs, data files or settings differ from the primary's (B8).

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use pagestage_postgres_harness::get_build_directory;

use super::*;

/// Returns an installation whose files are links to those of the primary.
fn copy_installation(testbed: &Testbed) -> Result<PathBuf> {
    let prefix = get_build_directory().join("install");
    let copy = testbed.directory.get_path().join("install");
    run_command(Command::new("cp").arg("-Rs").args([&prefix, &copy]))?;
    // The server finds its files relative to its executable, which therefore must be no link.
    fs::remove_file(copy.join("bin/postgres"))?;
    fs::copy(prefix.join("bin/postgres"), copy.join("bin/postgres"))?;
    Ok(copy)
}

/// A write would follow the link.
fn replace_file(path: &Path, contents: &[u8]) -> Result<()> {
    fs::remove_file(path)?;
    Ok(fs::write(path, contents)?)
}

fn start_builder_from(testbed: &Testbed, name: &str, installation: &Path) -> Result<Builder> {
    testbed.start_builder(
        name,
        &["--bindir", &installation.join("bin").to_string_lossy()],
    )
}

/// Rebuilds `index` with `auto`, and returns the warning about the builder.
fn rebuild_with_refusal(testbed: &Testbed, builder: &Builder, index: &str) -> Result<String> {
    let (mut session, log_length) = (testbed.connect()?, testbed.server.read_log().len());
    builder.wait_until_listed(&mut session)?;
    session.run_script(&format!(
        "SET pagestage.build_location = auto; REINDEX INDEX CONCURRENTLY {index}"
    ))?;
    let log = testbed.server.read_log().split_off(log_length);
    let prefix = format!("builder {:?} is refused for index", builder.get_name());
    let warning = log.lines().find(|line| line.contains(&prefix));
    assert_eq!(builder.count_builds(&log), 0, "{log}");
    Ok(warning.with_context(|| log.clone())?.into())
}

#[test]
fn builder_with_another_version_of_an_extension_is_refused_by_name() -> Result<()> {
    let (testbed, mut session) = start_with_items(SETTINGS)?;
    let copy = copy_installation(&testbed)?;
    replace_file(
        &copy.join("share/extension/amcheck.control"),
        b"default_version = '9.9'",
    )?;
    let _newer = start_builder_from(&testbed, "newer", &copy)?;

    let error = session.expect_error(CREATION)?;
    assert!(
        error.message().contains("every builder has other versions"),
        "{error}"
    );
    let expected = "builder \"newer\" is refused for index \"items_name\": extension amcheck has \
        version \"9.9\" on the builder, and \"1.4\" on the primary";
    assert!(
        testbed.server.read_log().contains(expected),
        "{}",
        testbed.server.read_log_tail()
    );
    session.run_script(&format!(
        "DROP INDEX items_name; SET pagestage.build_location = auto; {CREATION}"
    ))?;
    assert_eq!(testbed.server.read_log().matches(expected).count(), 2);
    check_index(&mut session)
}

#[test]
fn builder_with_other_data_files_is_refused_by_name() -> Result<()> {
    let (testbed, mut session) = start_with_items(SETTINGS)?;
    session.run_script(
        "CREATE TABLE texts AS SELECT id, 'red fox ' || id AS body FROM generate_series(1, 100) AS id;
         CREATE INDEX texts_words ON texts USING gin (to_tsvector('english', body))",
    )?;
    let copy = copy_installation(&testbed)?;
    let builder = start_builder_from(&testbed, "other", &copy)?;
    let tokyo = fs::read(copy.join("share/timezone/Asia/Tokyo"))?;
    for (name, contents, component) in [
        (
            "tsearch_data/english.stop",
            &b"fox\n"[..],
            "file share/tsearch_data/english.stop",
        ),
        (
            "tsearch_data/unaccent.rules",
            b"o u\n",
            "file share/tsearch_data/unaccent.rules",
        ),
        ("timezone/Europe/Paris", &tokyo, "the time zone data"),
    ] {
        let path = copy.join("share").join(name);
        let original = fs::read(&path)?;
        replace_file(&path, contents)?;
        let warning = rebuild_with_refusal(&testbed, &builder, "texts_words")?;
        assert!(
            warning.contains(&format!(": {component} has version")),
            "{warning}"
        );
        let source = "texts WHERE to_tsvector('english', body) @@ 'fox'";
        assert_eq!(session.compare_scans("texts_words", source)?, 100);
        replace_file(&path, &original)?;
    }
    let local_zone = copy.join("share/timezone/localtime");
    fs::write(&local_zone, &tokyo)?;
    let warning = rebuild_with_refusal(&testbed, &builder, "texts_words")?;
    assert!(
        warning.contains(": the machine's time zone has version"),
        "{warning}"
    );
    fs::remove_file(local_zone)?;
    // A builder can also have the dictionaries of other databases.
    fs::write(copy.join("share/tsearch_data/other.stop"), "fox")?;
    session.run_statement("REINDEX INDEX CONCURRENTLY texts_words")?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
    Ok(())
}

#[test]
fn builder_without_a_module_or_a_data_file_is_refused_by_name() -> Result<()> {
    let (testbed, mut session) = start_with_items(SETTINGS)?;
    // The handler would hide the error about a missing file, and the index would have only nulls.
    session.run_statement(
        "CREATE FUNCTION parse_words(body text) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql AS
             $$ BEGIN RETURN to_tsvector('english', body); EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$",
    )?;
    session.run_script(
        "CREATE TABLE texts AS SELECT id, 'red fox ' || id AS body FROM generate_series(1, 100) AS id;
         CREATE INDEX texts_words ON texts USING gin (parse_words(body))",
    )?;
    let copy = copy_installation(&testbed)?;
    let builder = start_builder_from(&testbed, "other", &copy)?;
    for (name, component) in [
        ("lib/dict_snowball.so", "module $libdir/dict_snowball"),
        (
            "share/tsearch_data/english.stop",
            "file share/tsearch_data/english.stop",
        ),
    ] {
        let (path, moved_path) = (copy.join(name), copy.join("moved"));
        fs::rename(&path, &moved_path)?;
        let warning = rebuild_with_refusal(&testbed, &builder, "texts_words")?;
        assert!(
            warning.contains(&format!(": {component} is missing on the builder")),
            "{warning}"
        );
        let source = "texts WHERE parse_words(body) @@ 'fox'";
        assert_eq!(session.compare_scans("texts_words", source)?, 100);
        fs::rename(&moved_path, &path)?;
    }
    Ok(())
}

#[test]
fn builder_with_another_library_or_other_grids_is_refused_by_name() -> Result<()> {
    let (testbed, mut session) = start_with_items(SETTINGS)?;
    session.run_script("CREATE EXTENSION postgis; CREATE INDEX items_name ON items (name)")?;
    let copy = copy_installation(&testbed)?;
    let mut builder = start_builder_from(&testbed, "other", &copy)?;
    session.run_statement("REINDEX INDEX CONCURRENTLY items_name")?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);

    // The version numbers stay the same.
    let libraries = run_command(Command::new("ldd").arg(copy.join("lib/postgis-3.so")))?;
    let path = (libraries.split_whitespace())
        .find(|word| word.contains("/libgeos_c.so"))
        .context("PostGIS does not link GEOS")?;
    let (mut bytes, text) = (fs::read(path)?, b"Unknown exception thrown");
    let offset = (bytes.windows(text.len()).position(|window| window == text))
        .context("GEOS lacks the message")?;
    bytes[offset] = b'u';
    let library = testbed.directory.get_path().join("libgeos_c.so.1");
    fs::write(&library, bytes)?;
    let user_data = testbed.directory.get_path().join("user-data");
    fs::create_dir_all(user_data.join("proj"))?;
    fs::write(user_data.join("proj/grid.tif"), "a grid")?;
    let directory = Path::new(path).parent().context("the path has no parent")?;
    for (variables, component) in [
        (
            &[("LD_PRELOAD", &*library), ("LD_LIBRARY_PATH", directory)][..],
            "library libgeos_c",
        ),
        (&[("XDG_DATA_HOME", &*user_data)], "the data of PROJ"),
    ] {
        builder.stop()?;
        builder.spawn_with_environment(variables)?;
        let warning = rebuild_with_refusal(&testbed, &builder, "items_name")?;
        assert!(
            warning.contains(&format!(": {component} has version")),
            "{warning}"
        );
    }
    check_index(&mut session)
}

#[test]
fn defaults_that_the_session_lacks_do_not_apply_on_the_builder() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("")?;
    session.run_script(
        "CREATE FUNCTION format_id(id int) RETURNS text IMMUTABLE LANGUAGE sql
             AS 'SELECT (id / 7::float8)::text || int4send(id)::text';
         ALTER ROLE postgres SET extra_float_digits = -10; ALTER DATABASE postgres SET bytea_output = escape;
         CREATE INDEX CONCURRENTLY items_text ON items (format_id(id))",
    )?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
    session.run_statement("SELECT bt_index_check('items_text', true)")
}

#[test]
fn parallel_workers_of_a_builder_have_the_settings_of_the_session() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("")?;
    // The builder resets the database's default, and then sets the same variable after `bytea_output`.
    session.run_script(
        "CREATE FUNCTION format_id(id int) RETURNS text IMMUTABLE PARALLEL SAFE LANGUAGE sql
             AS 'SELECT int4send(id)::text';
         ALTER TABLE items SET (parallel_workers = 2);
         ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'",
    )?;
    let mut session = testbed.connect()?;
    session.run_script(
        "SET bytea_output = escape; CREATE INDEX CONCURRENTLY items_text ON items (format_id(id))",
    )?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
    session.run_statement("SELECT bt_index_check('items_text', true)")
}

#[test]
fn undefined_setting_is_null_on_a_builder() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("")?;
    // A session loads the defaults of its role only when it connects.
    (testbed.connect()?).run_statement("ALTER ROLE postgres SET app.tenant = 'other'")?;
    session.run_script(
        "CREATE FUNCTION get_tenant(id int) RETURNS text IMMUTABLE PARALLEL SAFE LANGUAGE sql
             AS $$ SELECT current_setting('app.tenant', id IS NOT NULL) $$;
         ALTER TABLE items SET (parallel_workers = 2);
         CREATE INDEX CONCURRENTLY items_tenant ON items (get_tenant(id));
         SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0",
    )?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
    assert_eq!(
        session.count_rows("items WHERE get_tenant(id) IS NULL")?,
        ITEM_COUNT
    );
    Ok(())
}

#[test]
fn setting_that_the_builder_rejects_is_no_error_of_the_rows() -> Result<()> {
    let (testbed, mut session) = start_with_items(SETTINGS)?;
    let _builder = testbed.start_builder("other", &[])?;
    // The session keeps the name of the dropped configuration. A parallel worker would reject it too.
    session.run_script(&format!(
        "CREATE TEXT SEARCH CONFIGURATION dropped (COPY = simple);
         SET default_text_search_config = dropped; DROP TEXT SEARCH CONFIGURATION dropped;
         SET max_parallel_maintenance_workers = 0; SET pagestage.build_location = auto; {CREATION}"
    ))?;
    let (log, expected) = (
        testbed.server.read_log(),
        "builder \"other\" has not built index \"items_name\": invalid value for parameter",
    );
    assert!(log.contains(expected), "{log}");
    check_index(&mut session)
}
