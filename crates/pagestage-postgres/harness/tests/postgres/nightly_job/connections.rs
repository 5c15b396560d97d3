//! Passwords, TLS, privileges and unreachable servers.

use std::os::unix::fs::PermissionsExt;

use pagestage_postgres_harness::RunDirectory;

use super::*;

const PASSWORD: &str = "s3cret: 'word";

fn write_private_file(path: &std::path::Path, contents: &str) -> Result<()> {
    fs::write(path, contents)?;
    Ok(fs::set_permissions(path, PermissionsExt::from_mode(0o600))?)
}

/// Returns a certificate and its key, as `openssl req -x509` writes them.
fn create_self_signed_certificate(name: &str) -> Result<(String, String)> {
    let mut parameters = rcgen::CertificateParams::new([name.to_owned()])?;
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let key = rcgen::KeyPair::generate()?;
    Ok((parameters.self_signed(&key)?.pem(), key.serialize_pem()))
}

#[test]
fn owner_connects_with_tls_and_a_password_that_is_never_printed() -> Result<()> {
    let directory = RunDirectory::create()?;
    let mut server = Server::initialize(directory.get_path().join("server"))?;
    let (home, data_directory) = (directory.get_path(), server.get_data_directory());
    let (certificate, key) = create_self_signed_certificate("maps.example")?;
    fs::write(data_directory.join("server.crt"), &certificate)?;
    write_private_file(&data_directory.join("server.key"), &key)?;
    fs::write(home.join("own.crt"), &certificate)?;
    fs::write(
        home.join("other.crt"),
        create_self_signed_certificate("maps.example")?.0,
    )?;
    let rules = "local all postgres trust\nhostssl all mapper all scram-sha-256\n";
    fs::write(data_directory.join("pg_hba.conf"), rules)?;
    let address = pagestage_fault::choose_loopback_address();
    server.append_settings(&format!("ssl = on\nlisten_addresses = '{address}'"))?;
    server.start()?;
    server.connect()?.run_script(&format!(
        "CREATE ROLE mapper LOGIN PASSWORD $${PASSWORD}$$;
         CREATE TABLE own (id int PRIMARY KEY); ALTER TABLE own OWNER TO mapper;
         CREATE TABLE other (id int PRIMARY KEY)"
    ))?;
    write_private_file(
        &home.join(".pgpass"),
        "*:5432:postgres:mapper:s3cret\\: 'word\r\n",
    )?;

    let run_job = |parameters: &str, arguments: &[&str], expected_code| {
        let conninfo = format!("host=maps.example hostaddr={address} dbname=postgres {parameters}");
        let mut command = create_job_command(&conninfo, &["--retries", "0"]);
        command
            .args(arguments)
            .current_dir(home)
            .env("HOME", home)
            .env("PGUSER", "mapper");
        let result = Job::spawn(&mut command)?.wait_for_exit(expected_code)?;
        let output = format!("{}{}", result.progress, result.report);
        assert!(
            !output.contains("s3cret") && !output.contains("'word"),
            "{output}"
        );
        anyhow::Ok(output)
    };
    for (parameters, expected_code, expected) in [
        ("", 0, "public.own_pkey is rebuilt"),
        (
            "sslmode=allow",
            0,
            "lacks the privileges of the table's owner",
        ),
        (
            "sslmode=verify-full sslrootcert=own.crt channel_binding=require",
            0,
            "is rebuilt",
        ),
        (
            "host=wrong.example sslmode=verify-ca sslrootcert=own.crt",
            0,
            "is rebuilt",
        ),
        (
            r"passfile=missing password='s3cret: \'word'",
            0,
            "is rebuilt",
        ),
        (
            "host=wrong.example sslmode=verify-full sslrootcert=own.crt",
            1,
            "not valid for name",
        ),
        (
            "sslmode=require sslrootcert=other.crt",
            1,
            "invalid peer certificate",
        ),
        ("sslmode=disable", 1, "no encryption"),
        ("password=s3cret", 1, "password authentication failed"),
        (
            "password=s3cret: 'word",
            2,
            "value 1 of --server: parameter 5",
        ),
    ] {
        let output = run_job(parameters, &[], expected_code)?;
        assert!(output.contains(expected), "{parameters}: {output}");
    }
    run_job("", &["--table", "other"], 1)?;
    run_job("", &["--all", "password=s3cret"], 2)?;
    Ok(())
}

#[test]
fn unreachable_server_fails_the_run_and_is_all_that_the_next_one_rebuilds() -> Result<()> {
    let (testbed, _) = start_with_tables()?;
    let mut stock = Server::initialize(testbed.directory.get_path().join("stock"))?;
    let arguments = [
        &format_conninfo(&[&stock]),
        "--retries",
        "1",
        "--reconnect-timeout",
        "1s",
    ];
    let result = Job::start(&testbed.server, &arguments)?.wait_for_exit(1)?;
    assert_eq!(
        result.list_values("outcome"),
        json!(["rebuilt", "rebuilt", "rebuilt"])
    );

    stock.start()?;
    let mut session = stock.connect()?;
    session.run_statement(CREATE_GATE)?;
    create_table(&mut session, "gated", 10, Some(1))?;
    session.run_statement("SELECT pg_advisory_lock(1)")?;
    let job = Job::start(&testbed.server, &arguments)?;
    wait_until(&mut session, &format!("count(*) = 1 FROM {GATED_BUILDS}"))?;
    stock.kill()?;
    let report = job.wait_for_exit(1)?.report;
    assert_eq!(report["servers"][1]["indexes"][0]["outcome"], "unfinished");
    assert_eq!(report["servers"][1]["cleanup_pending"], true);

    stock.start()?;
    let result = Job::start(&testbed.server, &arguments)?.wait_for_exit(0)?;
    assert_eq!(result.list_values("attempt_count"), json!([0, 0, 0]));
    assert_eq!(
        result.report["servers"][1]["indexes"][0]["outcome"],
        "rebuilt"
    );
    assert_eq!(list_invalid_indexes(&mut stock.connect()?)?, [""; 0]);
    Ok(())
}
