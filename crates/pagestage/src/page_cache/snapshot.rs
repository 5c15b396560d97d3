//! A copy of the index that outlasts a clean shutdown (L9).
//!
//! Nothing is synced. The copy has a checksum, and the pages are checked against its hashes as ever.

use std::collections::HashSet;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_proto::{Fork, RelationId, decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::files::{parse_path, replace_instance};
use super::index::{
    CHUNK_PAGES, EMPTY_WORD, PageMask, STALE_WORD, get_page_bit, has_hash, split_into_chunks,
};
use super::update::ChunkWords;
use super::{ForkId, PageCache};

/// In the first cache directory.
pub const SNAPSHOT_FILE_NAME: &str = "saved-index";

/// A change of the types below, of the words' encoding or of the files' layout needs another one.
const HEADER: &[u8] = b"pagestage-page-cache 1\n";

/// The settings that decide which file has a page.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct FileLayout {
    directory_count: usize,
    blocks_per_segment: u32,
    max_pages: u64,
    min_relation_number: u64,
}

#[derive(Serialize, Deserialize)]
struct SavedChunk {
    relation: RelationId,
    fork: Fork,
    first_block: u32,
    protected_mask: PageMask,
    words: ChunkWords,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct IndexSnapshot {
    layout: FileLayout,
    instance: u32,
    chunks: Vec<SavedChunk>,
}

impl PageCache {
    fn describe_layout(&self) -> FileLayout {
        FileLayout {
            directory_count: self.segments.directories.len(),
            blocks_per_segment: self.segments.blocks_per_segment,
            max_pages: self.max_pages,
            min_relation_number: self.min_relation_number,
        }
    }

    fn get_snapshot_path(&self) -> PathBuf {
        self.segments.directories[0].join(SNAPSHOT_FILE_NAME)
    }

    /// Each hash in the result is that of its page's latest write at some time during the call.
    /// Returns `None` if the cache is empty.
    pub fn take_snapshot(&self) -> Option<IndexSnapshot> {
        self.queue.wait_until_empty();
        let chunks = Vec::from_iter(self.index.iter_used_slots().filter_map(|slot| {
            let key = slot.load_key()?;
            let words =
                std::array::from_fn(|index| match slot.get_word(index as u32).load(SeqCst) {
                    word if word == EMPTY_WORD || has_hash(word) => word,
                    _ => STALE_WORD,
                });
            // The word of a slot's next key has another salt, so it matches no page of this one.
            Some(SavedChunk {
                relation: key.fork.relation,
                fork: key.fork.fork,
                first_block: key.get_first_block(),
                protected_mask: slot.get_protected(),
                words,
            })
        }));
        (!chunks.is_empty()).then(|| IndexSnapshot {
            layout: self.describe_layout(),
            instance: self.file_state.instance.load(SeqCst),
            chunks,
        })
    }

    /// `source` says which state of the pages' source the snapshot has.
    pub fn write_snapshot(
        &self,
        snapshot: &IndexSnapshot,
        source: &impl Serialize,
    ) -> io::Result<()> {
        let body = encode(&(source, snapshot));
        let mut options = OpenOptions::new();
        let options = options.write(true).create(true).truncate(true).mode(0o600);
        let mut file = options.open(self.get_snapshot_path())?;
        [HEADER, &crc32c::crc32c(&body).to_le_bytes(), &body]
            .into_iter()
            .try_for_each(|bytes| file.write_all(bytes))
    }

    pub fn remove_snapshot(&self) {
        let _ = fs::remove_file(self.get_snapshot_path());
    }

    /// Reads and deletes the file. Returns `None` if there is none.
    pub fn consume_snapshot<S: DeserializeOwned>(&self) -> io::Result<Option<(S, IndexSnapshot)>> {
        let bytes = fs::read(self.get_snapshot_path());
        self.remove_snapshot();
        let bytes = match bytes {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let (source, snapshot): (S, IndexSnapshot) = (bytes.strip_prefix(HEADER))
            .and_then(|rest| rest.split_first_chunk())
            .filter(|(checksum, body)| u32::from_le_bytes(**checksum) == crc32c::crc32c(body))
            .and_then(|(_, body)| decode(body).ok())
            .ok_or_else(|| io::Error::other("its index file is damaged or has another version"))?;
        match snapshot.layout == self.describe_layout() {
            true => Ok(Some((source, snapshot))),
            false => Err(io::Error::other("its settings have changed")),
        }
    }

    /// Takes over the files and the hashes of `snapshot`, and returns the number of pages. Call it after
    /// [`Self::start_instance`], and before any process uses the cache.
    ///
    /// `get_block_count` returns a fork's size, or `None` if its relation may have changed.
    pub fn restore_snapshot(
        &self,
        snapshot: IndexSnapshot,
        get_block_count: impl Fn(ForkId) -> Option<u32>,
    ) -> u64 {
        // With a new name, a file can never be paired with an older copy of the index again.
        let (instance, mut relations) = (self.file_state.instance.load(SeqCst), HashSet::new());
        for (path, _) in Vec::from_iter(self.list_files()) {
            if let Some((old_instance, relation)) = parse_path(&path)
                && old_instance == snapshot.instance
                && let fork = Fork::MAIN
                && get_block_count(ForkId { relation, fork }).is_some()
                && replace_instance(&path, instance)
                    .is_some_and(|new| fs::rename(&path, new).is_ok())
            {
                relations.insert(relation);
            }
        }
        let mut page_count = 0;
        for chunk in (snapshot.chunks.iter()).filter(|chunk| relations.contains(&chunk.relation)) {
            let (relation, fork) = (chunk.relation, chunk.fork);
            let id = ForkId { relation, fork };
            let block_count = get_block_count(id).unwrap_or(0);
            let blocks = chunk.first_block..chunk.first_block.saturating_add(CHUNK_PAGES);
            for (key, blocks) in split_into_chunks(id, blocks) {
                let Some(slot) = self.index.find_or_insert_chunk(key) else {
                    continue;
                };
                for (block, word) in blocks
                    .zip(chunk.words)
                    .filter(|(_, word)| *word != EMPTY_WORD)
                {
                    // A truncation erases its hashes only after it has been logged.
                    let word = if block < block_count {
                        word
                    } else {
                        STALE_WORD
                    };
                    slot.replace_words(get_page_bit(block), word);
                    page_count += u64::from(has_hash(word));
                }
                slot.mark_protected(chunk.protected_mask);
            }
        }
        page_count
    }
}
