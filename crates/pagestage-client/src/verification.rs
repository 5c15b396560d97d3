//! Verification of the pages in a response (R4).

use pagestage_proto::{PageImage, PageRun, Request, Response, ResponseResult, StoreError};

/// Checks that `response` has as many pages as its request names. Decompresses each and checks its
/// hash, or with `keeps_compression` only checks its checksum.
pub(crate) fn verify_response(
    request: &Request,
    mut response: Response,
    keeps_compression: bool,
) -> ResponseResult {
    let count_image = |image: &mut PageImage| {
        if keeps_compression {
            return image.is_intact().then_some(1);
        }
        *image = image.decompress()?;
        Some(1)
    };
    let count_run = |run: &mut PageRun| match run {
        PageRun::Image(image) => count_image(image),
        PageRun::Zero => Some(1),
        PageRun::InExtent { block_count, .. } => Some(u64::from(*block_count)),
    };
    let (first_block, block_count, intact_count): (_, _, Option<u64>) =
        match (request, &mut response) {
            (Request::ReadPages { range, .. }, Response::Pages { runs, .. }) => (
                range.first_block,
                range.block_count,
                runs.iter_mut().map(count_run).sum(),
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
                images.iter_mut().map(count_image).sum(),
            ),
            (Request::ReadWrittenPages { pages, .. }, Response::Pages { runs, .. }) => (
                pages.first().map(|page| page.block).unwrap_or_default(),
                pages.len() as u32,
                runs.iter_mut().map(count_run).sum(),
            ),
            _ => return Ok(response),
        };
    if intact_count == Some(u64::from(block_count)) {
        return Ok(response);
    }
    let detail = format!(
        "the response for {block_count} blocks from block {first_block} has a wrong hash or length"
    );
    Err(StoreError::Corrupt { detail })
}
