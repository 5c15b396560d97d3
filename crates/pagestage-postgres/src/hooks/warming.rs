//! Gives a new index the page cache space of the index that it replaces, before queries use it (L8).

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::c_void;

use pagestage::{Build, Persistence, StorageManager};
use pagestage_proto::{Fork, RelationId};
use pagestage_warming::{Heat, HotRows, select_blocks};
use pgrx::pg_sys::{RelFileLocator, Relation, SubXactEvent, XactEvent};
use pgrx::prelude::*;

use crate::error::{Error, Result};
use crate::shared::{node, relation};
use crate::storage::tablespace;

thread_local! {
    static HAS_CALLBACKS: Cell<bool> = const { Cell::new(false) };
}

/// How a published index enters the page cache, if no adoption covers it.
pub enum Warming {
    All,
    Selected {
        predecessor: RelationId,
        max_page_count: u64,
    },
}

/// Precedes the publish of a local build. Returns `None` if the cache's adoption suffices.
///
/// # Safety
///
/// `index` must be open, and `build` must be its build.
pub unsafe fn plan_adoption(index: Relation, build: &Build) -> Result<Option<Warming>> {
    // SAFETY: the caller's guarantee.
    let warming = unsafe { plan_warming(index, build.relation())? };
    if let Some(warming) = &warming {
        build.set_adoption(matches!(warming, Warming::All));
    }
    Ok(warming.filter(|warming| !matches!(warming, Warming::All)))
}

/// Reads an index that a builder has published from the store.
///
/// # Safety
///
/// `index` must be open.
pub unsafe fn warm_remote_build(index: Relation) -> Result<()> {
    // SAFETY: the caller's guarantee.
    unsafe {
        match find_relation(&node::get_manager()?, (*index).rd_locator)? {
            Some(relation) => match plan_warming(index, relation)? {
                Some(warming) => warm_index(index, relation, warming),
                None => Ok(()),
            },
            None => Ok(()),
        }
    }
}

/// Begins the handover. Returns `None` for an index without a predecessor that exceeds the free space.
unsafe fn plan_warming(index: Relation, relation: RelationId) -> Result<Option<Warming>> {
    let manager = node::get_manager()?;
    let block_count = u64::from(manager.get_block_count(relation, Fork::MAIN)?);
    let free_count = manager.count_free_cache_pages();
    if block_count <= free_count {
        return Ok(Some(Warming::All));
    }
    // SAFETY: `index` is open.
    let Some((predecessor, cached_count)) = (unsafe { find_predecessor(&manager, index)? }) else {
        return Ok(None);
    };
    register_callbacks();
    manager.begin_cache_handover(predecessor, cached_count.min(block_count));
    Ok(Some(match cached_count + free_count {
        max_page_count if max_page_count < block_count => Warming::Selected {
            predecessor,
            max_page_count,
        },
        _ => Warming::All,
    }))
}

/// Follows the publish of `index` as `relation`.
///
/// # Safety
///
/// `index` must be open.
pub unsafe fn warm_index(index: Relation, relation: RelationId, warming: Warming) -> Result<()> {
    let manager = node::get_manager()?;
    manager.set_maintenance(true);
    let block_count = manager.get_block_count(relation, Fork::MAIN)?;
    let Warming::Selected {
        predecessor,
        max_page_count,
    } = warming
    else {
        return Ok(manager.warm_blocks(relation, 0..block_count, true)?);
    };
    // SAFETY: `index` is open.
    let hot_rows = match unsafe { collect_hot_rows(&manager, index, predecessor) } {
        Ok(Some(hot_rows)) => hot_rows,
        Ok(None) => return Ok(()),
        // A rebuild must be able to replace an index whose pages the store has lost.
        Err(Error::Manager(error)) if error.kind() == pagestage::ErrorKind::Corrupt => {
            return Ok(());
        }
        Err(error) => return Err(error),
    };
    let mut scores = Vec::with_capacity(block_count as usize);
    manager.scan_blocks(relation, 0..block_count, |block, page| {
        scores.push(hot_rows.score_page(block, page, block_count))
    })?;
    let selection = select_blocks(&scores, max_page_count);
    manager.warm_blocks(relation, selection.protected_blocks, true)?;
    Ok(manager.warm_blocks(relation, selection.other_blocks, false)?)
}

/// Returns `None` if no page of `predecessor` is cached.
unsafe fn collect_hot_rows(
    manager: &StorageManager,
    index: Relation,
    predecessor: RelationId,
) -> Result<Option<HotRows>> {
    let cached_blocks = manager.list_cached_blocks(predecessor)?.into_iter();
    let mut heats = BTreeMap::from_iter(cached_blocks.map(|cached| match cached.is_protected {
        true => (cached.block, Heat::Protected),
        false => (cached.block, Heat::Cached),
    }));
    if heats.is_empty() {
        return Ok(None);
    }
    // The page cache sees no read of a page that stays in shared buffers.
    let block_count = manager.get_block_count(predecessor, Fork::MAIN)?;
    let buffered_blocks = relation::iterate_reused_blocks(predecessor.number);
    heats.extend(
        (buffered_blocks.filter(|block| *block < block_count))
            .map(|block| (block, Heat::Protected)),
    );

    // SAFETY: the build holds a lock on the index's table.
    let (table_locator, memory_bytes) = unsafe {
        let table = pg_sys::RelationIdGetRelation((*(*index).rd_index).indrelid);
        let locator = (*table).rd_locator;
        pg_sys::RelationClose(table);
        (locator, pg_sys::maintenance_work_mem as usize * 1024)
    };
    let mut table_blocks = Vec::new();
    if let Some(table) = find_relation(manager, table_locator)? {
        let cached_blocks = manager.list_cached_blocks(table)?.into_iter();
        table_blocks
            .extend(cached_blocks.filter_map(|cached| cached.is_protected.then_some(cached.block)));
    }
    let mut hot_rows = HotRows::new(block_count, heats.len(), table_blocks, memory_bytes);
    manager.scan_blocks(predecessor, heats.keys().copied(), |block, page| {
        hot_rows.add_page(block, page, heats[&block])
    })?;
    Ok(Some(hot_rows))
}

/// Returns `None` unless `locator` is a logged relation in the store.
fn find_relation(manager: &StorageManager, locator: RelFileLocator) -> Result<Option<RelationId>> {
    if !tablespace::is_owned(locator.spcOid) {
        return Ok(None);
    }
    let descriptor = manager.lookup_relation(relation::get_number(locator))?;
    Ok(descriptor
        .filter(|descriptor| descriptor.persistence == Persistence::Permanent)
        .map(|descriptor| descriptor.relation))
}

/// Returns the storage that `index` replaces, and the number of its cached pages.
unsafe fn find_predecessor(
    manager: &StorageManager,
    index: Relation,
) -> Result<Option<(RelationId, u64)>> {
    // SAFETY: `index` is open.
    let locators = unsafe {
        match (*index).rd_newRelfilelocatorSubid {
            0 => list_replaced_indexes(index),
            _ => Vec::from_iter(get_last_dropped_storage()),
        }
    };
    let mut candidates = Vec::new();
    for locator in locators {
        if let Some(relation) = find_relation(manager, locator)? {
            candidates.push((relation, manager.list_cached_blocks(relation)?.len() as u64));
        }
    }
    Ok(candidates.into_iter().max_by_key(|(_, count)| *count))
}

/// A plain `REINDEX` schedules the drop of the old storage just before the build.
unsafe fn get_last_dropped_storage() -> Option<RelFileLocator> {
    let mut locators = std::ptr::null_mut();
    // SAFETY: the server allocates the array, newest first, unless the count is zero.
    unsafe {
        (pg_sys::smgrGetPendingDeletes(true, &mut locators) > 0).then(|| {
            let locator = *locators;
            pg_sys::pfree(locators.cast());
            locator
        })
    }
}

/// Returns the valid indexes with the definition of `index` that a `REINDEX CONCURRENTLY` has locked.
unsafe fn list_replaced_indexes(index: Relation) -> Vec<RelFileLocator> {
    // SAFETY: this session has locks on the table and on each index that it opens.
    unsafe {
        let table = pg_sys::RelationIdGetRelation((*(*index).rd_index).indrelid);
        let index_oids = pg_sys::RelationGetIndexList(table);
        pg_sys::RelationClose(table);
        let lock_mode = pg_sys::ShareUpdateExclusiveLock as pg_sys::LOCKMODE;
        let mut locators = Vec::new();
        for position in 0..index_oids.as_ref().map_or(0, |list| list.length as usize) {
            let oid = (*(*index_oids).elements.add(position)).oid_value;
            if oid != (*index).rd_id && pg_sys::CheckRelationOidLockedByMe(oid, lock_mode, false) {
                let other = pg_sys::RelationIdGetRelation(oid);
                if (*(*other).rd_index).indisvalid && have_same_definition(index, other) {
                    locators.push((*other).rd_locator);
                }
                pg_sys::RelationClose(other);
            }
        }
        locators
    }
}

unsafe fn have_same_definition(first: Relation, second: Relation) -> bool {
    // SAFETY: both indexes are open.
    unsafe {
        let describe_columns = |index: Relation| {
            let form = &*(*index).rd_index;
            let family_count = form.indnkeyatts as usize;
            (
                form.indkey.values.as_slice(form.indnatts as usize),
                std::slice::from_raw_parts((*index).rd_opfamily, family_count),
            )
        };
        let have_equal = |get_list: unsafe fn(Relation) -> *mut pg_sys::List| {
            pg_sys::equal(get_list(first).cast(), get_list(second).cast())
        };
        describe_columns(first) == describe_columns(second)
            && have_equal(pg_sys::RelationGetIndexExpressions)
            && have_equal(pg_sys::RelationGetIndexPredicate)
    }
}

/// After an abort the predecessor stays, so its drop would never end the handover.
fn register_callbacks() {
    if !HAS_CALLBACKS.replace(true) {
        // SAFETY: the callbacks ignore their arguments.
        unsafe {
            pg_sys::RegisterXactCallback(Some(handle_event), std::ptr::null_mut());
            pg_sys::RegisterSubXactCallback(Some(handle_subevent), std::ptr::null_mut());
        }
    }
}

fn cancel_handover() {
    if let Some(manager) = node::get_attached_manager() {
        manager.cancel_cache_handover();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_event(event: XactEvent::Type, _argument: *mut c_void) {
    if event == XactEvent::XACT_EVENT_ABORT {
        cancel_handover();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_subevent(
    event: SubXactEvent::Type,
    _id: pg_sys::SubTransactionId,
    _parent_id: pg_sys::SubTransactionId,
    _argument: *mut c_void,
) {
    if event == SubXactEvent::SUBXACT_EVENT_ABORT_SUB {
        cancel_handover();
    }
}
