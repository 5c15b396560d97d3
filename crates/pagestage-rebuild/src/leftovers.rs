//! Removes the invalid indexes that the job's own statements have left, and no others (N4).

use crate::catalog::{TableIndex, list_table_indexes};
use crate::error::Result;
use crate::records::{AttemptRecord, Records};

/// Returns the invalid index that the `REINDEX` of `record` has left among the table's `indexes`.
///
/// The statement first creates NAME_ccnew. It later gives that index the name NAME, renames the old one
/// to NAME_ccold, and drops it. The one that has NAME is the user's, also if a later statement replaces it.
fn find_leftover<'a>(record: &AttemptRecord, indexes: &'a [TableIndex]) -> Option<&'a TableIndex> {
    let find_index = |oid: u32| indexes.iter().find(|index| index.oid == oid);
    let [first, second] = &record.locked_indexes;
    [(first, second), (second, first)]
        .into_iter()
        .find_map(|((oid, name), (other_oid, _))| {
            let index = find_index(*oid).filter(|index| !index.is_valid)?;
            let has_temporary_name = index.name == *name && *name != record.index_name;
            let is_replaced = find_index(*other_oid)
                .is_some_and(|other| other.is_valid && other.name == record.index_name);
            (has_temporary_name || is_replaced).then_some(index)
        })
}

/// Ends the recorded attempts on `table`, whose lock the session must hold. It passes the name of each
/// dropped index to `report_removal`.
pub(crate) async fn remove_leftovers(
    records: Records<'_>,
    table: u32,
    report_removal: &impl Fn(&str),
) -> Result<()> {
    for (id, record) in records.list_attempts().await? {
        if record.table == table {
            let indexes = list_table_indexes(records.client, table).await?;
            if let Some(TableIndex { quoted_name, .. }) = find_leftover(&record, &indexes) {
                let statement = format!("DROP INDEX CONCURRENTLY IF EXISTS {quoted_name}");
                records.client.batch_execute(&statement).await?;
                report_removal(quoted_name);
            }
            records.delete_record(id).await?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Where a `REINDEX INDEX CONCURRENTLY` ends.
    #[derive(Debug, Clone, Copy, PartialEq)]
    enum End {
        BeforeSwap,
        AfterSwap,
        Complete,
    }

    /// Applies the statement to `indexes`, and returns the OID of the invalid index that it leaves.
    fn apply_reindex(indexes: &mut Vec<TableIndex>, name: &str, oid: u32, end: End) -> Option<u32> {
        let suffix = if end == End::BeforeSwap {
            "_ccnew"
        } else {
            "_ccold"
        };
        let free_name = (0..)
            .map(|number| match number {
                0 => suffix.to_owned(),
                _ => format!("{suffix}{number}"),
            })
            .map(|suffix| format!("{name:.width$}{suffix}", width = 63 - suffix.len()))
            .find(|name| indexes.iter().all(|index| index.name != *name))?;
        let mut leftover = TableIndex {
            oid,
            name: free_name,
            quoted_name: String::new(),
            quoted_table_name: String::new(),
            is_valid: false,
        };
        if end != End::BeforeSwap {
            let current = indexes.iter_mut().find(|index| index.name == name)?;
            std::mem::swap(&mut current.oid, &mut leftover.oid);
        }
        (end != End::Complete).then(|| {
            indexes.push(leftover.clone());
            leftover.oid
        })
    }

    fn generate_end() -> impl Strategy<Value = End> {
        prop::sample::select(vec![End::BeforeSwap, End::AfterSwap, End::Complete])
    }

    proptest! {
        #[test]
        fn only_the_leftover_of_the_recorded_statement_is_found(
            name in "a_1|a{63}",
            earlier in prop::collection::vec((any::<bool>(), generate_end()), 0..4),
            end in generate_end(),
            later in prop::collection::vec((any::<bool>(), generate_end()), 0..4),
        ) {
            let names = [&*name, "other"];
            let mut indexes = Vec::from_iter((1..).zip(names).map(|(oid, name)| TableIndex {
                oid,
                name: name.to_owned(),
                quoted_name: String::new(),
                quoted_table_name: String::new(),
                is_valid: true,
            }));
            for (oid, (is_other, end)) in (10..).zip(earlier) {
                apply_reindex(&mut indexes, names[usize::from(is_other)], oid, end);
            }
            let old_index = (indexes[0].oid, name.clone());
            let mut recorded_indexes = indexes.clone();
            apply_reindex(&mut recorded_indexes, &name, 20, End::BeforeSwap);
            let new_index = (20, recorded_indexes.pop().unwrap().name);
            let record = AttemptRecord {
                table: 0,
                index_name: name.clone(),
                locked_indexes: [old_index, new_index],
            };
            let expected = apply_reindex(&mut indexes, &name, 20, end);
            prop_assert_eq!(find_leftover(&record, &indexes).map(|index| index.oid), expected);
            for (oid, (is_other, later_end)) in (30..).zip(later) {
                apply_reindex(&mut indexes, names[usize::from(is_other)], oid, later_end);
                // Once the new index is replaced too, nothing shows which statement has left the old one.
                let is_provable = end == End::BeforeSwap || indexes[0].oid == 20;
                let actual = find_leftover(&record, &indexes).map(|index| index.oid);
                prop_assert_eq!(actual, expected.filter(|_| is_provable));
            }
        }
    }
}
