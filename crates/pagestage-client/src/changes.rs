//! The requests of backups and of their restores (R15).

use pagestage_proto::{
    Change, DatabaseId, LogIdentity, Lsn, MAX_DATED_BLOCKS, MAX_READ_BLOCKS, PageImage, PageRange,
    PageRun, Request, Response, WriterEpoch, WrittenPage,
};

use crate::client::call_expecting;
use crate::{ClientError, Route, StoreClient};

impl StoreClient {
    /// Returns the identity and the end of the log of `database`. Linearizable.
    pub fn identify_log(&mut self, database: DatabaseId) -> Result<LogIdentity, ClientError> {
        let request = Request::IdentifyLog { database };
        call_expecting!(self, Route::Leader(database), request, Response::LogIdentity(identity) => identity)
    }

    /// Returns the effects of the records after `after` and up to `last`, in order. The caller holds a
    /// lease on `after`.
    pub fn list_changes(
        &mut self,
        database: DatabaseId,
        after: Lsn,
        last: Lsn,
    ) -> Result<Vec<Change>, ClientError> {
        let (mut all_changes, mut cursor) = (Vec::new(), None);
        loop {
            let request = Request::ListChanges {
                database,
                after,
                last,
                cursor,
            };
            let changes;
            (changes, cursor) = call_expecting!(self, Route::Replica(database), request, Response::Changes { changes, cursor } => (changes, cursor))?;
            all_changes.extend(changes);
            if cursor.is_none() {
                all_changes.sort_unstable();
                return Ok(all_changes);
            }
        }
    }

    /// Returns the images of listed writes, compressed as the store has them.
    pub fn read_written_pages(
        &mut self,
        database: DatabaseId,
        pages: &[WrittenPage],
    ) -> Result<Vec<PageImage>, ClientError> {
        let mut images = Vec::with_capacity(pages.len());
        for pages in pages.chunks(MAX_READ_BLOCKS as usize) {
            let pages = pages.to_vec();
            let request = Request::ReadWrittenPages { database, pages };
            let runs = self.keep_compression(|client| call_expecting!(client, Route::Replica(database), request, Response::Pages { runs, .. } => runs))?;
            for run in runs {
                images.push(match run {
                    PageRun::Image(image) => image,
                    PageRun::Zero => PageImage::ZERO_PAGE,
                    PageRun::InExtent { .. } => return Err(ClientError::UnexpectedResponse),
                });
            }
        }
        Ok(images)
    }

    /// Returns, for each extent's worth of blocks in `range`, an LSN since which they have had the
    /// contents that they have at `lsn`.
    pub fn list_last_changes(
        &mut self,
        range: PageRange,
        lsn: Lsn,
    ) -> Result<Vec<Lsn>, ClientError> {
        let mut lsns = Vec::new();
        for offset in (0..range.block_count).step_by(MAX_DATED_BLOCKS as usize) {
            let start = range.first_block.0.saturating_add(offset);
            let range = range.intersect(start..start.saturating_add(MAX_DATED_BLOCKS));
            let request = Request::ListLastChanges { range, lsn };
            lsns.extend(call_expecting!(self, Route::Replica(range.database), request, Response::Lsns(lsns) => lsns)?);
        }
        Ok(lsns)
    }

    /// Makes the log end at `last_lsn`, unless it ends later. `writer` has no record yet.
    pub fn skip_lsns(&mut self, writer: WriterEpoch, last_lsn: Lsn) -> Result<(), ClientError> {
        let request = Request::SkipLsns { writer, last_lsn };
        call_expecting!(self, Route::Leader(writer.database), request, Response::Done => ())
    }

    /// Lets the reads of `operation` check each compressed image by its checksum, and return it as it is.
    pub(crate) fn keep_compression<T>(&mut self, operation: impl FnOnce(&mut Self) -> T) -> T {
        self.pool.keeps_compression = true;
        let result = operation(self);
        self.pool.keeps_compression = false;
        result
    }
}
