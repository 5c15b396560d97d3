//! A duplicate key has the same outcome as with stock validation (V6).

use super::*;

const CREATION: &str = "CREATE UNIQUE INDEX CONCURRENTLY codes ON places (code)";
const DUPLICATE: &str = "INSERT INTO places (id, code) VALUES (-1, 5::bigint << 32)";

/// Runs each script while the build is at its point. Returns the error and the index's flags.
fn run_build(
    testbed: &Testbed,
    validation: &str,
    steps: &[(&str, &str)],
) -> Result<(Option<String>, Vec<String>)> {
    let mut session = testbed.connect()?;
    let pauses =
        Vec::from_iter((steps.iter()).map(|(point, _)| testbed.arm_point(point, Action::Pause)));
    let script = format!("SET pagestage.validation = {validation}; {CREATION}");
    let build = BackgroundScript::start(testbed, &script)?;
    for (pause, (_, script)) in pauses.into_iter().zip(steps) {
        let pause = pause?;
        pause.wait_for_hit(TIMEOUT)?;
        session.run_script(script)?;
    }
    // The debug format has every field, such as the detail and the constraint.
    let error = build
        .join()
        .err()
        .map(|error| format!("{:?}", error.root_cause()));
    let flags = session.query_text(
        "SELECT indisready, indisvalid FROM pg_index WHERE indexrelid = 'codes'::regclass",
    )?;
    schema::check_btrees(&mut session, "places")?;
    session.run_script("DROP INDEX codes; DELETE FROM places WHERE id < 0")?;
    Ok((error, flags))
}

#[test]
fn duplicate_key_fails_with_the_error_of_stock_validation() -> Result<()> {
    let (testbed, _) = start_with_places("", &[])?;
    let expected = run_build(
        &testbed,
        "scan",
        &[("postgres.build.pages_written", DUPLICATE)],
    )?;
    assert!(
        format!("{expected:?}").contains(r#"constraint: Some(\"codes\")"#),
        "{expected:?}"
    );
    for point in &BUILD_POINTS[1..] {
        assert_eq!(
            run_build(&testbed, "log", &[(point, DUPLICATE)])?,
            expected,
            "{point}"
        );
    }

    // The scans of a fallback would skip the row that an early round has inserted.
    let _error = arm_always(
        &testbed,
        "catch_up.log.write",
        Action::Error(nix::libc::EIO),
    )?;
    let filler = "INSERT INTO places (id) SELECT generate_series(-3000, -2)";
    let steps = [(BUILD_POINTS[2], DUPLICATE), (BUILD_POINTS[3], filler)];
    assert_eq!(run_build(&testbed, "log", &steps)?, expected);
    assert!(
        testbed
            .server
            .read_log()
            .contains("could not write the insertion log")
    );
    Ok(())
}

#[test]
fn duplicate_key_that_is_gone_before_the_validation_is_no_error() -> Result<()> {
    let (testbed, mut session) = start_with_places("", &[])?;
    for removal in [
        "DELETE FROM places WHERE id = -1",
        "UPDATE places SET code = -1 WHERE id = -1",
        "DELETE FROM places WHERE id = 5",
    ] {
        let steps = [(BUILD_POINTS[2], DUPLICATE), (BUILD_POINTS[3], removal)];
        assert_eq!(run_build(&testbed, "log", &steps)?.0, None, "{removal}");
    }
    assert_eq!(read_counters(&mut session)?, [3, 1, 3, 0]);
    Ok(())
}

/// The row is visible to the validation's snapshot, and dead when its unique check is repeated.
#[test]
fn duplicate_key_that_is_deleted_during_the_validation_is_no_error() -> Result<()> {
    let (testbed, _) = start_with_places("", &[])?;
    let steps = [
        (BUILD_POINTS[2], DUPLICATE),
        (VALIDATION_POINT, "DELETE FROM places WHERE id = -1"),
    ];
    assert_eq!(run_build(&testbed, "log", &steps)?.0, None);
    Ok(())
}

#[test]
fn error_of_an_index_expression_keeps_its_context() -> Result<()> {
    let (testbed, mut session) = start_with_places("", &[])?;
    session.run_statement(
        "CREATE FUNCTION invert(value int) RETURNS int IMMUTABLE LANGUAGE plpgsql
         AS 'BEGIN RETURN 1 / value; END'",
    )?;
    let script = "CREATE INDEX CONCURRENTLY ON places (invert(id))";
    let (build, pause) = start_paused(&testbed, script, BUILD_POINTS[2])?;
    session.run_statement("INSERT INTO places (id) VALUES (0)")?;
    drop(pause);
    let error = format!("{:?}", build.join().expect_err("1 / 0 fails").root_cause());
    assert!(error.contains("PL/pgSQL function public.invert"), "{error}");
    testbed.check_consistency()
}
