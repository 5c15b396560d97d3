//! The versions of this machine's programs that can change an index's contents (B8).

use std::ffi::{CStr, CString};

use pagestage_builder::Version;
use pgrx::pg_sys::ResourceReleasePhase::{
    RESOURCE_RELEASE_AFTER_LOCKS, RESOURCE_RELEASE_BEFORE_LOCKS, RESOURCE_RELEASE_LOCKS,
};
use pgrx::pg_sys::{self, Oid};

use super::installation;
use crate::shared::relation;

/// A control file has the version of the library beside it. An index has no dependency on the
/// built-in ICU collation `unicode`, so that one is always listed. A row without a component names
/// a module.
const QUERY: &str = "
    SELECT 'the server', current_setting('server_version')
    UNION ALL
    SELECT DISTINCT '', probin COLLATE \"default\" FROM pg_proc WHERE probin IS NOT NULL
    UNION ALL
    SELECT 'extension ' || name, default_version FROM pg_available_extensions
    WHERE installed_version IS NOT NULL
    UNION ALL
    SELECT 'the database''s collation', pg_database_collation_actual_version(oid) FROM pg_database
    WHERE datname = current_database()
    UNION ALL
    SELECT 'collation ' || collname, pg_collation_actual_version(oid) FROM pg_collation
    WHERE collprovider <> 'd' AND oid IN (
        SELECT oid FROM pg_collation WHERE collname = 'unicode' AND collprovider = 'i'
        UNION SELECT attcollation FROM pg_attribute WHERE attrelid IN ($table, $index)
        UNION SELECT refobjid FROM pg_depend
        WHERE (classid, objid, refclassid) = ('pg_class'::regclass, $index, 'pg_collation'::regclass))";

/// It needs an active snapshot.
pub fn list_versions(table_oid: Oid, index_oid: Oid) -> Vec<Version> {
    let query = (QUERY.replace("$table", &format!("{}::oid", table_oid.to_u32())))
        .replace("$index", &format!("{}::oid", index_oid.to_u32()));
    let query = CString::new(query).expect("the query has no NUL");
    let mut versions = vec![
        Version {
            component: "pagestage".into(),
            version: env!("CARGO_PKG_VERSION").into(),
        },
        Version {
            component: "the processor's architecture".into(),
            version: describe_processor(),
        },
    ];
    let mut module_names = Vec::new();
    // SAFETY: any abort restores the user and the settings. The result has two columns of text.
    unsafe {
        // The locks on the catalogs would otherwise last for the build. The rollback of a
        // subtransaction would also release them, but it ends the statement's progress report.
        let parent = pg_sys::CurrentResourceOwner;
        let owner = pg_sys::ResourceOwnerCreate(parent, c"pagestage versions".as_ptr());
        pg_sys::CurrentResourceOwner = owner;
        let (mut user, mut security_context) = (Oid::INVALID, 0);
        pg_sys::GetUserIdAndSecContext(&mut user, &mut security_context);
        // The table's owner may lack the privileges for these views.
        pg_sys::SetUserIdAndSecContext(
            pg_sys::BOOTSTRAP_SUPERUSERID.into(),
            security_context | pg_sys::SECURITY_RESTRICTED_OPERATION as i32,
        );
        let nest_level = pg_sys::NewGUCNestLevel();
        pg_sys::RestrictSearchPath();
        pg_sys::SPI_connect();
        let status = pg_sys::SPI_execute(query.as_ptr(), true, 0);
        assert_eq!(status, pg_sys::SPI_OK_SELECT as i32);
        let rows = &*pg_sys::SPI_tuptable;
        for row_index in 0..rows.numvals as usize {
            let [component, version] = [1, 2].map(|column| {
                let text = pg_sys::SPI_getvalue(*rows.vals.add(row_index), rows.tupdesc, column);
                (text.as_ref()).map_or_else(String::new, |text| {
                    relation::decode_name(CStr::from_ptr(text))
                })
            });
            match component.is_empty() {
                true => module_names.push(version),
                false => versions.push(Version { component, version }),
            }
        }
        pg_sys::SPI_finish();
        pg_sys::AtEOXact_GUC(false, nest_level);
        pg_sys::SetUserIdAndSecContext(user, security_context);
        for phase in [
            RESOURCE_RELEASE_BEFORE_LOCKS,
            RESOURCE_RELEASE_LOCKS,
            RESOURCE_RELEASE_AFTER_LOCKS,
        ] {
            pg_sys::ResourceOwnerRelease(owner, phase, false, false);
        }
        pg_sys::CurrentResourceOwner = parent;
        pg_sys::ResourceOwnerDelete(owner);
    }
    versions.extend(installation::describe_installation(&module_names));
    versions
}

/// The signedness of `char` changes the order of trigrams. The C library and pgvector select code
/// with fused multiply-add at run time, which rounds differently.
fn describe_processor() -> String {
    #[cfg(target_arch = "x86_64")]
    if !std::arch::is_x86_feature_detected!("fma") {
        return "x86_64 without FMA".into();
    }
    std::env::consts::ARCH.into()
}
