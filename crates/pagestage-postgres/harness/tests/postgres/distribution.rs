//! The server has the features of a distribution's PostgreSQL, and they work in the store.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use pagestage_postgres_harness::{RunDirectory, get_build_directory};

use super::*;

const SCHEMA: &str = "
    CREATE EXTENSION btree_gist; CREATE EXTENSION citext; CREATE EXTENSION hstore;
    CREATE EXTENSION ltree; CREATE EXTENSION pg_trgm; CREATE EXTENSION pgcrypto;
    CREATE EXTENSION postgis; CREATE EXTENSION \"uuid-ossp\"; CREATE EXTENSION vector;
    CREATE TABLE documents (
        id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), name citext, title text COLLATE \"de-x-icu\",
        body text COMPRESSION lz4, markup xml, tags hstore, path ltree, digest bytea,
        location geometry(Point, 4326), embedding vector(3), room int, period int4range,
        EXCLUDE USING gist (room WITH =, period WITH &&));
    INSERT INTO documents (name, title, body, markup, tags, path, digest, location, embedding, room, period)
    SELECT 'Name ' || id, 'Straße ' || id, repeat(md5(id::text), 500), xmlelement(name item, id),
        hstore('id', id::text), ('top.' || id)::ltree, digest(id::text, 'sha256'),
        ST_Point(id / 100.0, 50, 4326), ARRAY[id, 1, 2], id, int4range(0, id)
    FROM generate_series(1, 2000) AS id;
    CREATE INDEX ON documents USING gin (tags); CREATE INDEX ON documents USING gist (path);
    CREATE INDEX ON documents USING gin (title gin_trgm_ops); CREATE INDEX ON documents (title);
    CREATE INDEX ON documents USING gist (location);
    CREATE INDEX ON documents USING hnsw (embedding vector_l2_ops)";

const DIGEST_QUERY: &str = "SELECT md5(string_agg(documents::text, '' ORDER BY id)) FROM documents";

#[test]
fn dump_of_an_unpatched_server_is_restored_with_lz4_columns_and_contrib_types() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut source = Server::initialize(testbed.directory.get_path().join("source"))?;
    source.use_unpatched_program();
    source.start()?;
    source.connect()?.run_script(SCHEMA)?;
    let dump_path = testbed.directory.get_path().join("dump");
    let dump_program = get_build_directory().join("reference/bin/pg_dump");
    let mut dump = source.create_client_command(dump_program);
    run_command(
        dump.args(["--format=custom", "--compress=zstd", "--file"])
            .arg(&dump_path),
    )?;

    (testbed.connect()?).run_statement("CREATE DATABASE restored TABLESPACE pagestage")?;
    let mut restore = testbed.server.create_client_command("pg_restore");
    run_command(
        restore
            .args(["--exit-on-error", "--dbname=restored"])
            .arg(&dump_path),
    )?;

    let mut session = testbed.server.connect_to("restored")?;
    assert_eq!(
        session.query_value::<String>(DIGEST_QUERY)?,
        source.connect()?.query_value::<String>(DIGEST_QUERY)?
    );
    let compressed_rows = "documents WHERE pg_column_compression(body) = 'lz4'";
    assert_eq!(session.count_rows(compressed_rows)?, 2000);
    session.run_statement("SET enable_seqscan = off")?;
    for condition in ["tags @> 'id=>7'", "path <@ 'top.7'", "title LIKE '%e 1234'"] {
        assert_eq!(
            session.count_rows(&format!("documents WHERE {condition}"))?,
            1
        );
    }
    assert!(testbed.connect()?.get_statistic("committed_builds")? >= 8);
    source.stop()
}

#[test]
fn postgis_returns_a_vector_tile_and_a_raster_image() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "CREATE EXTENSION postgis; CREATE EXTENSION postgis_raster;
         SET postgis.gdal_enabled_drivers = 'PNG'",
    )?;
    // A point at the tile's center is the command MoveTo(2048, 2048) of the vector tile format.
    let tile: String = session.query_value(
        "SELECT encode(ST_AsMVT(features, 'places'), 'hex') FROM (SELECT ST_AsMVTGeom(
             ST_Transform(ST_Point(0, 0, 4326), 3857), ST_TileEnvelope(0, 0, 0))) AS features",
    )?;
    assert!(tile.contains("0980208020"), "{tile}");
    let image: Vec<u8> = session.query_value(
        "SELECT ST_AsPNG(ST_AsRaster(ST_Buffer(ST_Point(0, 0), 10), 16, 16, '8BUI'))",
    )?;
    assert!(image.starts_with(b"\x89PNG"));
    Ok(())
}

#[test]
fn client_verifies_the_server_with_tls() -> Result<()> {
    let host = pagestage_fault::choose_loopback_address();
    let mut testbed = Testbed::create(&format!("ssl = on\nlisten_addresses = '{host}'"))?;
    let port = TcpListener::bind((host, 0))?.local_addr()?.port();
    testbed.server.append_settings(&format!("port = {port}"))?;
    let identity = rcgen::generate_simple_self_signed([host.to_string()])?;
    let [certificate_path, key_path] =
        ["server.crt", "server.key"].map(|name| testbed.server.get_data_directory().join(name));
    fs::write(&certificate_path, identity.cert.pem())?;
    fs::write(&key_path, identity.signing_key.serialize_pem())?;
    fs::set_permissions(key_path, fs::Permissions::from_mode(0o600))?;
    testbed.server.spawn_postmaster()?;

    let mut client = testbed.server.create_client_command("psql");
    client.env("HOME", testbed.directory.get_path());
    client.arg(format!(
        "host={host} port={port} sslmode=verify-full sslrootcert={}",
        certificate_path.display()
    ));
    client.args([
        "-XAtc",
        "SELECT version FROM pg_stat_ssl WHERE pid = pg_backend_pid()",
    ]);
    assert_eq!(retry_until_ok(|| run_command(&mut client))?, "TLSv1.3\n");
    testbed.server.stop()
}

#[test]
fn third_party_extension_is_built_with_pgxs_and_loaded() -> Result<()> {
    let directory = RunDirectory::create()?;
    let path = directory.get_path();
    fs::write(
        path.join("Makefile"),
        "MODULES = example\nPGXS := $(shell $(PG_CONFIG) --pgxs)\ninclude $(PGXS)\n",
    )?;
    fs::write(
        path.join("example.c"),
        "#include \"postgres.h\"\n#include \"fmgr.h\"\n#include \"libpq/libpq-be.h\"
         PG_MODULE_MAGIC; PG_FUNCTION_INFO_V1(get_block_size);
         Datum get_block_size(PG_FUNCTION_ARGS) { PG_RETURN_INT32(BLCKSZ); }",
    )?;
    let pg_config = get_build_directory().join("install/bin/pg_config");
    let argument = format!("PG_CONFIG={}", pg_config.display());
    run_command(Command::new("make").arg(argument).current_dir(path))?;

    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_statement(&format!(
        "CREATE FUNCTION get_block_size() RETURNS int LANGUAGE c AS '{}/example'",
        path.display()
    ))?;
    assert_eq!(session.query_value::<i32>("SELECT get_block_size()")?, 8192);
    Ok(())
}
