//! The regression and isolation suites of each module in `contrib/`.

use std::net::TcpListener;
use std::process::Command;

use super::*;

const SHARD_COUNT: usize = 4;

/// Returns the words of `variable` in the makefile of `directory`.
fn read_make_variable(directory: &Path, variable: &str) -> Result<Vec<String>> {
    let rule = format!("--eval=print-variable: ; @echo $({variable})");
    let mut command = Command::new("make");
    command.args(["--silent", &rule, "print-variable"]);
    let output = run_command(command.current_dir(directory))?;
    Ok(output.split_whitespace().map(str::to_owned).collect())
}

/// Removes `--temp-config FILE` from `options`, and returns that file's settings.
fn take_settings(directory: &Path, options: &mut Vec<String>) -> Result<String> {
    let Some(index) = options.iter().position(|option| option == "--temp-config") else {
        return Ok(String::new());
    };
    let path = directory.join(&options[index + 1]);
    options.drain(index..index + 2);
    let libraries = "shared_preload_libraries = '";
    Ok(fs::read_to_string(path)?.replace(libraries, &format!("{libraries}pagestage,")))
}

/// Runs the tests that the make variable `kind` of `module` lists.
fn run_module_suite(module: &str, kind: &str, driver: Driver) -> Result<()> {
    let source = get_source_directory().join("contrib").join(module);
    let tests = read_make_variable(&source, kind)?;
    if tests.is_empty() {
        return Ok(());
    }
    let mut options = read_make_variable(&source, &format!("{kind}_OPTS"))?;
    let testbed = start_testbed(&take_settings(&source, &mut options)?)?;

    // dblink's test sends an LDAP request to port 9. In a copy, it goes to a socket of this test.
    let directory = testbed.directory.get_path().join(module);
    run_command(Command::new("cp").arg("-R").args([&source, &directory]))?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let service_path = directory.join("pg_service.conf");
    if service_path.exists() {
        let address = format!("//{}/", listener.local_addr()?);
        let services = fs::read_to_string(&service_path)?;
        fs::write(service_path, services.replace("//127.0.0.1:9/", &address))?;
    }

    options.retain(|option| !option.starts_with("--dlpath"));
    let database = match driver {
        Driver::Regression => "contrib_regression",
        Driver::Isolation => "isolation_regression",
    };
    let differences = run_suite(&testbed, driver, &directory, database, options, tests)?;
    check_differences(&format!("{module}-{}", kind.to_lowercase()), &differences)
}

fn run_shard(shard_index: usize) -> Result<()> {
    let modules = read_make_variable(&get_source_directory().join("contrib"), "SUBDIRS")?;
    assert!(modules.len() > 40, "too few modules: {modules:?}");
    let mut failures = Vec::new();
    for module in modules.iter().skip(shard_index).step_by(SHARD_COUNT) {
        for (kind, driver) in [
            ("REGRESS", Driver::Regression),
            ("ISOLATION", Driver::Isolation),
        ] {
            if let Err(error) = run_module_suite(module, kind, driver) {
                failures.push(format!("{module} {kind}: {error:#}"));
            }
        }
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

#[test]
fn shard_0_passes() -> Result<()> {
    run_shard(0)
}

#[test]
fn shard_1_passes() -> Result<()> {
    run_shard(1)
}

#[test]
fn shard_2_passes() -> Result<()> {
    run_shard(2)
}

#[test]
fn shard_3_passes() -> Result<()> {
    run_shard(3)
}
