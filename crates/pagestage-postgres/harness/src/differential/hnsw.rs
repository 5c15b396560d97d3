//! Reads an HNSW index page by page. Unlike a scan, that does not depend on the random graph.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use pagestage_proto::PAGE_SIZE;

use crate::Session;

/// `SizeOfPageHeaderData`, and the offset of `pd_lower`.
const PAGE_HEADER_BYTES: usize = 24;
const LOWER_OFFSET: usize = 12;

/// `HNSW_ELEMENT_TUPLE_TYPE` and `HNSW_HEAPTIDS` in pgvector's `hnsw.h`.
const ELEMENT_TYPE: u8 = 1;
const TIDS_PER_ELEMENT: usize = 10;

/// The elements of an index.
#[derive(Default)]
pub struct Graph {
    /// As text, such as `(0,1)`.
    heap_tids: BTreeSet<String>,
    /// VACUUM has removed an element. Its repair of the links can leave the graph disconnected.
    pub has_removed_element: bool,
}

impl Graph {
    pub fn read(session: &mut Session, index: &str) -> Result<Self> {
        // Block 0 is the metapage.
        let pages: Vec<Vec<u8>> = session.query_column(&format!(
            "SELECT get_raw_page('{index}', block)
             FROM generate_series(1, pg_relation_size('{index}') / {PAGE_SIZE} - 1) AS block"
        ))?;
        let mut graph = Self::default();
        for page in &pages {
            let lower = usize::from(read_u16(&page[LOWER_OFFSET..]));
            // A crash can leave a page of zeros.
            for item in page[PAGE_HEADER_BYTES..lower.max(PAGE_HEADER_BYTES)].chunks(4) {
                graph.add_tuple(&page[usize::from(read_u16(item) & 0x7fff)..]);
            }
        }
        Ok(graph)
    }

    /// `type u8 | level u8 | deleted u8 | version u8 | heap TIDs`
    fn add_tuple(&mut self, tuple: &[u8]) {
        let [ELEMENT_TYPE, _, deleted, version, tids @ ..] = tuple else {
            return;
        };
        // A removal increments the version, and the element that reuses the space keeps it.
        self.has_removed_element |= *deleted != 0 || *version != 1;
        for tid in tids.chunks(6).take(TIDS_PER_ELEMENT) {
            let block = u32::from(read_u16(tid)) << 16 | u32::from(read_u16(&tid[2..]));
            if let offset @ 1.. = read_u16(&tid[4..]) {
                self.heap_tids.insert(format!("({block},{offset})"));
            }
        }
    }

    /// Fails unless an element leads to each of `live_tids` of `table`, directly or through a HOT chain.
    pub fn check_rows(
        &self,
        session: &mut Session,
        table: &str,
        live_tids: &BTreeSet<String>,
    ) -> Result<()> {
        // A line pointer with flags 2 is a redirect, and 16384 is `HEAP_HOT_UPDATED`.
        let rows = session.query_rows(&format!(
            "SELECT format('(%s,%s)', block, lp),
                    CASE lp_flags WHEN 2 THEN format('(%s,%s)', block, lp_off) ELSE t_ctid::text END
             FROM generate_series(0, pg_relation_size('{table}') / {PAGE_SIZE} - 1) AS block,
                  heap_page_items(get_raw_page('{table}', block))
             WHERE lp_flags = 2 OR t_infomask2 & 16384 <> 0"
        ))?;
        let mut successors: BTreeMap<String, String> =
            rows.iter().map(|row| (row.get(0), row.get(1))).collect();
        let mut missing_tids = live_tids.clone();
        for root in &self.heap_tids {
            for tid in std::iter::successors(Some(root.clone()), |tid| successors.remove(tid)) {
                missing_tids.remove(&tid);
            }
        }
        ensure!(
            missing_tids.is_empty(),
            "no element leads to {} of the {} rows of {table}, such as {:?}",
            missing_tids.len(),
            live_tids.len(),
            missing_tids.first()
        );
        Ok(())
    }
}

fn read_u16(bytes: &[u8]) -> u16 {
    u16::from_ne_bytes([bytes[0], bytes[1]])
}
