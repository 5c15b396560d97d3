//! Verification of the pages in a response (R4).

use pagestage_proto::{PageImage, PageRun, Request, Response, StoreError};

/// Checks that a response has as many pages as its request names, and that each matches its hash.
pub(crate) fn verify_response(request: &Request, response: &Response) -> Result<(), StoreError> {
    let count_image = |image: &PageImage| image.is_intact().then_some(1);
    let count_run = |run: &PageRun| match run {
        PageRun::Image(image) => count_image(image),
        PageRun::Zero => Some(1),
        PageRun::InExtent { block_count, .. } => Some(u64::from(*block_count)),
    };
    let (first_block, block_count, intact_count): (_, _, Option<u64>) = match (request, response) {
        (Request::ReadPages { range, .. }, Response::Pages { runs, .. }) => (
            range.first_block,
            range.block_count,
            runs.iter().map(count_run).sum(),
        ),
        (
            Request::ReadExtent {
                first_block,
                block_count,
                ..
            },
            Response::ExtentPages(images),
        ) => (
            *first_block,
            *block_count,
            images.iter().map(count_image).sum(),
        ),
        _ => return Ok(()),
    };
    if intact_count == Some(u64::from(block_count)) {
        return Ok(());
    }
    let detail = format!(
        "the response for {block_count} blocks from block {first_block} has a wrong hash or length"
    );
    Err(StoreError::Corrupt { detail })
}
