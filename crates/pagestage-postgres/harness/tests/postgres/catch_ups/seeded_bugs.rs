//! The comparison with the table, and `pagestage.validation = verify`, each notice a broken invariant.

use super::*;

/// `verb` is what the bug does to rows: "omitted" or "duplicated".
fn check_detection(bug: &str, verb: &str) -> Result<()> {
    let kind = IndexKind::find("gist");
    for validation in ["log", "verify"] {
        let settings = format!("pagestage.validation = {validation}");
        let (testbed, mut session) = start_with_places(&settings, &[kind])?;
        let _bug = arm_always(&testbed, &format!("postgres.bug.{bug}"), Action::Trigger)?;
        let result = build_under_writes(&testbed, "REINDEX INDEX CONCURRENTLY places_gist");
        if validation == "verify" {
            assert_fails_with(result, &format!("has {verb} row"));
        } else {
            result?;
            let expected = match verb {
                "omitted" => "omitted and 0 duplicated rows",
                _ => "differs from its table: 0 omitted",
            };
            assert_fails_with(kind.compare_with_table(&mut session, "places"), expected);
        }
    }
    Ok(())
}

#[test]
fn v1_log_that_starts_after_the_first_wait_omits_rows() -> Result<()> {
    check_detection("late_log", "omitted")
}

#[test]
fn v2_unlogged_copy_omits_rows() -> Result<()> {
    check_detection("unlogged_copy", "omitted")
}

#[test]
fn v2_xid_of_a_subtransaction_omits_rows() -> Result<()> {
    check_detection("subtransaction_xid", "omitted")
}

#[test]
fn v2_unlogged_index_entry_duplicates_rows() -> Result<()> {
    check_detection("unlogged_index_entry", "duplicated")
}

#[test]
fn v3_snapshot_other_than_that_of_the_scan_duplicates_rows() -> Result<()> {
    check_detection("active_snapshot", "duplicated")
}

#[test]
fn v4_tid_of_a_heap_only_version_omits_rows() -> Result<()> {
    check_detection("version_tid", "omitted")
}
