//! Reads a GiST index of boxes through `pageinspect`, and checks its structure.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use pagestage_postgres_harness::Session;

struct Page {
    is_leaf: bool,
    tuples: Vec<Vec<u8>>,
}

/// Returns the sorted leaf tuples of `index`. Fails unless each block has one parent whose key covers
/// all of its keys, and all leaves have one depth.
pub fn read_leaf_tuples(session: &mut Session, index: &str) -> Result<Vec<Vec<u8>>> {
    let rows = session.query_rows(&format!(
        "SELECT block, 'leaf' = ANY ((gist_page_opaque_info(page)).flags),
                ARRAY(SELECT key_data FROM gist_page_items_bytea(page))
         FROM generate_series(0, pg_relation_size('{index}') / 8192 - 1) AS block,
              get_raw_page('{index}', block) AS page"
    ))?;
    let mut pages: HashMap<i64, Page> = (rows.iter())
        .map(|row| {
            let (is_leaf, tuples) = (row.get(1), row.get(2));
            (row.get(0), Page { is_leaf, tuples })
        })
        .collect();
    let mut level = vec![pages.remove(&0).context("the index has no root")?];
    while level.iter().all(|page| !page.is_leaf) {
        let mut children = Vec::new();
        for downlink in level.iter().flat_map(|page| &page.tuples) {
            let block = decode_block(downlink);
            let child =
                (pages.remove(&block)).with_context(|| format!("block {block} has two parents"))?;
            ensure!(
                child.tuples.iter().all(|tuple| is_covered(tuple, downlink)),
                "the downlink of block {block} does not cover its keys"
            );
            children.push(child);
        }
        ensure!(!children.is_empty(), "an internal page is empty");
        level = children;
    }
    ensure!(
        level.iter().all(|page| page.is_leaf),
        "leaves differ in depth"
    );
    ensure!(pages.is_empty(), "blocks {:?} have no parent", pages.keys());
    let mut tuples: Vec<_> = level.into_iter().flat_map(|page| page.tuples).collect();
    tuples.sort_unstable();
    Ok(tuples)
}

/// Checks that `index` has exactly the tuples of the server's own build of `definition`.
pub fn compare_with_stock(session: &mut Session, index: &str, definition: &str) -> Result<usize> {
    session.run_script(&format!(
        "SET pagestage.parallel_gist_build = off; CREATE INDEX stock_index ON {definition};
         RESET pagestage.parallel_gist_build"
    ))?;
    let expected = read_leaf_tuples(session, "stock_index")?;
    session.run_statement("DROP INDEX stock_index")?;
    let actual = read_leaf_tuples(session, index)?;
    ensure!(
        actual == expected,
        "the {} tuples of {index} on {definition} differ from the server's {}",
        actual.len(),
        expected.len()
    );
    Ok(actual.len())
}

fn decode_block(tuple: &[u8]) -> i64 {
    i64::from(u32::from_le_bytes([tuple[2], tuple[3], tuple[0], tuple[1]]))
}

/// Returns `x_min`, `x_max`, `y_min` and `y_max`, or `None` for a null key.
fn decode_key(tuple: &[u8]) -> Option<[f32; 4]> {
    let (values, _) = tuple[8..].as_chunks();
    (tuple[7] & 0x80 == 0).then(|| std::array::from_fn(|index| f32::from_le_bytes(values[index])))
}

/// Any key covers a null, and any key but a null covers an empty box.
fn is_covered(tuple: &[u8], downlink: &[u8]) -> bool {
    match (decode_key(tuple), decode_key(downlink)) {
        (None, _) => true,
        (Some(_), None) => false,
        (Some(key), Some(parent)) => {
            key[0].is_nan()
                || parent[0] <= key[0]
                    && key[1] <= parent[1]
                    && parent[2] <= key[2]
                    && key[3] <= parent[3]
        }
    }
}
