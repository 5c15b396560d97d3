//! Credits for bulk reads, such as an export or a verification (R6).
//!
//! A client pays after it has received the pages, because only then does it know which replicas and
//! holders sent them.

use std::collections::BTreeMap;
use std::time::Duration;

use pagestage_proto::{BuildId, PAGE_SIZE, PageRun, Request, Response, StoreNodeId};

use crate::{ClientError, Route, StoreClient};

/// Bytes per credit request.
const CREDIT_BYTES: usize = 1 << 20;

/// Longer than a node waits for credit before it answers.
const CREDIT_TIMEOUT: Duration = Duration::from_millis(500);

/// The bytes of pages that each node has sent beyond its credits.
#[derive(Default)]
pub(crate) struct ReadDebts(BTreeMap<StoreNodeId, usize>);

impl ReadDebts {
    pub(crate) fn record_response(&mut self, node: StoreNodeId, response: &Response) {
        let page_count = match response {
            Response::Pages { runs, .. } => (runs.iter())
                .filter(|run| matches!(run, PageRun::Image(_)))
                .count(),
            Response::ExtentPages(images) => images.len(),
            _ => return,
        };
        *self.0.entry(node).or_default() += page_count * PAGE_SIZE;
    }

    /// Subtracts one credit from the debt of a node that has sent that much, and returns the node.
    fn take_due_credit(&mut self) -> Option<StoreNodeId> {
        let (node, debt_bytes) = (self.0.iter_mut()).find(|(_, bytes)| **bytes >= CREDIT_BYTES)?;
        *debt_bytes -= CREDIT_BYTES;
        Some(*node)
    }
}

impl StoreClient {
    /// Makes the page reads of this client bulk traffic: they share each store node's credits with
    /// publishes, and so slow down when they delay queries. Without queries, only `pacing.max_rate`
    /// limits them. A slow scan of a changing relation can outlast the retention period (R5).
    /// Later clones are paced too.
    pub fn enable_read_pacing(&mut self) {
        self.pool.read_debts.get_or_insert_default();
    }

    /// Waits for credit for the pages received so far, as part of the fair share of `build`.
    pub(crate) fn acquire_read_credits(&mut self, build: BuildId) -> Result<(), ClientError> {
        while let Some(node) = (self.pool.read_debts.as_mut()).and_then(ReadDebts::take_due_credit)
        {
            let request = Request::AcquireReadCredit {
                build,
                byte_count: CREDIT_BYTES as u32,
            };
            while !self.pool.is_silent(node) {
                match self.send_with_timeout(Route::Nodes(&[node]), &request, Some(CREDIT_TIMEOUT))
                {
                    Ok(Response::Throttled) => {}
                    Err(error @ ClientError::Interrupted) => return Err(error),
                    // The pages are valid, so a node that has failed since must not fail the read.
                    _ => break,
                }
            }
        }
        Ok(())
    }
}
