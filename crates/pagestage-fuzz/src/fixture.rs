//! The valid contents from which the targets start.

use pagestage_proto::bulk::CreditRequest;
use pagestage_proto::extent_format::ExtentEncoder;
use pagestage_proto::*;

pub(crate) const DATABASE: DatabaseId = DatabaseId(0);
pub(crate) const NODE: StoreNodeId = StoreNodeId(0);
pub(crate) const PAGE_COUNT: u32 = 3;

/// One epoch of a database: a logged relation, a committed build and an open build.
pub(crate) struct Fixture {
    pub relations: [RelationId; 3],
    /// The credit request for `extent`, which holds the pages of the committed build.
    pub credit: CreditRequest,
    pub extent: Vec<u8>,
    pub manifest: Manifest,
    /// The records before the prepare.
    pub first_append: AppendRequest,
    pub commit_append: AppendRequest,
}

impl Fixture {
    pub fn new(writer_epoch: WriterEpoch, start: LogPosition, encoder: &mut ExtentEncoder) -> Self {
        let relations = [1, 2, 3].map(|counter| RelationId {
            number: RelationNumber(counter.into()),
            generation: Generation::new(writer_epoch.epoch, counter),
        });
        let [logged, built, building] = relations;
        let build = BuildId {
            database: DATABASE,
            generation: built.generation,
        };
        let (fork, visibility, images) = (Fork::MAIN, Visibility::Public, create_images());

        let mut writer = encoder.begin_extent(ExtentId { build, sequence: 0 }, fork, 0..PAGE_COUNT);
        images
            .iter()
            .for_each(|image| writer.push_page(&image.data, image.hash));
        let (header, extent) = writer.finish();
        let (fork_sizes, digest) = ([Some(PAGE_COUNT), None, None, None], header.digest);

        let images = create_logged_images();
        let page = BuildPage {
            fork,
            block: BlockNumber(0),
            image: images[1].clone(),
            extent_hash: None,
        };
        let records = vec![
            Record::CreateRelation {
                relation: logged,
                visibility,
            },
            Record::WritePages {
                relation: logged,
                fork,
                first_block: BlockNumber(1),
                images,
            },
            Record::TruncateFork {
                relation: logged,
                fork,
                block_count: PAGE_COUNT,
            },
            Record::BeginBuild { relation: built },
            Record::BeginBuild { relation: building },
            Record::BuildPages {
                relation: building,
                pages: vec![page],
            },
        ];
        let commit = Record::CommitBuild {
            relation: built,
            fork_sizes,
            digest,
            replaces: None,
            visibility,
        };
        let create_append = |start, records| AppendRequest {
            writer: writer_epoch,
            start,
            records,
        };
        Self {
            relations,
            credit: CreditRequest {
                build,
                byte_count: header.stored_bytes,
                priority: 1,
            },
            extent: extent.to_vec(),
            manifest: Manifest {
                fork_sizes,
                extents: vec![header.to_descriptor(vec![NODE])],
                digest,
            },
            commit_append: create_append(start.add_records(&records), vec![commit]),
            first_append: create_append(start, records),
        }
    }

    pub fn for_empty_database(codec: Codec) -> Self {
        let writer = WriterEpoch {
            database: DATABASE,
            epoch: Epoch(1),
            token: 1,
        };
        Self::new(
            writer,
            LogPosition::from_attach(writer, Lsn(0)),
            &mut ExtentEncoder::new(codec),
        )
    }

    /// Returns the identifiers and structures that exist after both appends.
    pub fn create_dictionary(&self) -> Vec<(&'static str, Vec<u8>)> {
        let AppendRequest {
            writer,
            start,
            ref records,
        } = self.commit_append;
        let (epoch, commit_lsn) = (writer.epoch, start.lsn.next());
        let mut dictionary = vec![
            ("DatabaseId", encode(&DATABASE)),
            ("Epoch", encode(&epoch)),
            ("WriterEpoch", encode(&writer)),
            ("LogPosition", encode(&start)),
            ("LogPosition", encode(&start.add_records(records))),
            ("Lsn", encode(&commit_lsn)),
            ("Lsn", encode(&commit_lsn.next())),
            ("Fork", encode(&Fork::MAIN)),
            ("CreditRequest", encode(&self.credit)),
            ("Manifest", encode(&self.manifest)),
            ("ExtentDescriptor", encode(&self.manifest.extents[0])),
            ("ExtentId", encode(&self.manifest.extents[0].id)),
        ];
        dictionary.extend(
            self.relations
                .map(|relation| ("RelationId", encode(&relation))),
        );
        // The fourth generation is unused, so that a record can create it.
        dictionary.extend(
            (1..=4).map(|counter| ("Generation", encode(&Generation::new(epoch, counter)))),
        );
        dictionary.extend(
            create_logged_images()
                .iter()
                .map(|image| ("PageImage", encode(image))),
        );
        dictionary
    }

    pub fn list_ranges(&self) -> [PageRange; 3] {
        self.relations.map(|relation| PageRange {
            database: DATABASE,
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(0),
            block_count: PAGE_COUNT,
        })
    }
}

/// Returns a zero page and two compressible ones.
fn create_images() -> Vec<PageImage> {
    let create_image =
        |period| PageImage::new((0..PAGE_SIZE).map(|index| (index % period) as u8).collect());
    [1, 7, 61].map(create_image).into()
}

/// Returns those pages with all but the last compressed.
fn create_logged_images() -> Vec<PageImage> {
    let (mut images, mut compressor) = (create_images(), PageCompressor::new(Codec::Zstd));
    for image in images.iter_mut().rev().skip(1) {
        image.compress(&mut compressor);
    }
    images
}
