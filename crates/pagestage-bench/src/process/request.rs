//! The request types of the foreground mix.

use std::ops::Range;

use pagestage::{Error, Result};
use pagestage_buffer::{BufferPool, Snapshot};
use pagestage_proto::{PAGE_SIZE, Page, StoreError};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;

use crate::clock::Timestamp;
use crate::latency::RequestClass;
use crate::model::{IndexGeneration, IndexModel, IndexStage, Model, Promise, TrackedRelation};
use crate::plan::IndexPlan;
use crate::random::{SeededRng, derive_seed, permute_rank, sample_rank};
use crate::workload::Foreground;

#[derive(Clone, Copy)]
enum RequestType {
    PointRead,
    RangeRead,
    LoggedWrite,
    LocalWrite,
    BuildingRead,
    IndexRead,
    IndexWrite,
    ForeignIndexRead,
    LatestRead,
}

/// Draws and runs the requests of one query process.
pub struct RequestRunner<'a> {
    model: &'a Model,
    settings: &'a Foreground,
    node: usize,
    pool: &'a BufferPool,
    rng: SeededRng,
    request_types: Vec<RequestType>,
    type_distribution: WeightedIndex<u32>,
    staged_indexes: Vec<&'a IndexModel>,
    own_indexes: Vec<&'a IndexModel>,
    foreign_indexes: Vec<&'a IndexModel>,
    pages: Vec<Page>,
}

impl<'a> RequestRunner<'a> {
    pub fn new(
        model: &'a Model,
        node: usize,
        pool: &'a BufferPool,
        rng: SeededRng,
    ) -> anyhow::Result<Self> {
        let settings = &model.plan.workload.foreground;
        let mix = settings.mix;
        let weights = [
            (RequestType::PointRead, mix.point_read),
            (RequestType::RangeRead, mix.range_read),
            (RequestType::LoggedWrite, mix.logged_write),
            (RequestType::LocalWrite, mix.local_write),
            (RequestType::BuildingRead, mix.building_read),
            (RequestType::IndexRead, mix.index_read),
            (RequestType::IndexWrite, mix.index_write),
            (RequestType::ForeignIndexRead, mix.foreign_index_read),
            (RequestType::LatestRead, mix.latest_read),
        ];
        let select_indexes = |predicate: &dyn Fn(&&IndexPlan) -> bool| {
            model
                .plan
                .indexes
                .iter()
                .filter(predicate)
                .map(|index| &model.indexes[index.id])
                .collect()
        };
        Ok(Self {
            model,
            settings,
            node,
            pool,
            rng,
            request_types: weights.map(|(request_type, _)| request_type).into(),
            type_distribution: WeightedIndex::new(weights.map(|(_, weight)| u32::from(weight)))?,
            staged_indexes: select_indexes(&|index| index.node == node && !model.plan.is_logged()),
            own_indexes: select_indexes(&|index| {
                index.node == node && index.spec.query_after_commit
            }),
            foreign_indexes: select_indexes(&|index| {
                index.node != node && index.spec.query_after_commit
            }),
            pages: vec![[0; PAGE_SIZE]; settings.range_pages as usize],
        })
    }

    /// Runs one request. Returns `None` for a read of a building relation when there is none.
    /// Fails only if the node has stopped; any other error is recorded as a violation.
    pub fn run_request(&mut self) -> Result<Option<RequestClass>> {
        let request_type = self.request_types[self.rng.sample(&self.type_distribution)];
        match self.dispatch_request(request_type) {
            Err(error) if !matches!(error, Error::NodeStopped { .. }) => {
                self.model.record_violation(Promise::P4, error);
                Ok(Some(RequestClass::Failed))
            }
            result => result,
        }
    }

    fn dispatch_request(&mut self, request_type: RequestType) -> Result<Option<RequestClass>> {
        use RequestType::*;
        let index_class = match request_type {
            BuildingRead => return self.access_index(request_type),
            IndexRead | IndexWrite | ForeignIndexRead => self.access_index(request_type)?,
            _ => None,
        };
        if index_class.is_some() {
            return Ok(index_class);
        }

        // Without a committed index, its requests go to a table, so that the load is constant.
        let plan = &self.model.plan;
        let table = self.select_table(match request_type {
            LocalWrite => plan.get_local_only_tables(),
            _ => plan.get_permanent_tables(),
        });
        let block = self.select_block(table);
        Ok(Some(match request_type {
            LoggedWrite | IndexWrite => self.write_durably(table, block)?,
            RangeRead => self.read_range(table, block)?,
            LatestRead => table
                .read_latest_page(self.pool, block, &mut self.pages[0])
                .map(|()| RequestClass::LatestRead)?,
            LocalWrite => table
                .update_page(self.pool, block)
                .map(|()| RequestClass::LocalWrite)?,
            _ => self.read_page(table, block)?,
        }))
    }

    /// Returns `None` if no suitable index exists, or if it ceased to exist during the request.
    fn access_index(&mut self, request_type: RequestType) -> Result<Option<RequestClass>> {
        const COMMITTED: &[IndexStage] = &[IndexStage::Live, IndexStage::Retiring];
        let (indexes, stages) = match request_type {
            RequestType::BuildingRead => (&self.staged_indexes, &[IndexStage::Building][..]),
            RequestType::ForeignIndexRead => (&self.foreign_indexes, COMMITTED),
            _ => (&self.own_indexes, COMMITTED),
        };
        let index = indexes.choose(&mut self.rng).copied();
        let Some(generation) = index.and_then(|index| index.pin_generation(stages)) else {
            return Ok(None);
        };
        let relation = generation.get_relation(self.model);
        let block = self.select_block(relation);
        let result = match request_type {
            RequestType::BuildingRead => self.read_building_page(relation, block),
            RequestType::ForeignIndexRead => self.read_foreign_page(&generation, block),
            RequestType::IndexWrite => self.write_durably(relation, block),
            _ => self.read_page(relation, block),
        };
        match result {
            Err(
                Error::RelationNotFound(_)
                | Error::Store(
                    StoreError::RelationNotFound { .. } | StoreError::HistoryReclaimed { .. },
                ),
            ) if generation.get_stage() != IndexStage::Live => Ok(None),
            // Only a build's commit LSN stays readable beyond the retention period.
            Err(Error::Store(StoreError::HistoryReclaimed { .. }))
                if self.model.plan.is_logged()
                    && matches!(request_type, RequestType::ForeignIndexRead) =>
            {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn select_table(&mut self, tables: Range<usize>) -> TrackedRelation<'a> {
        let rank = sample_rank(
            &mut self.rng,
            tables.len() as u32,
            self.settings.relation_skew,
        );
        self.model
            .get_table(self.node, tables.start + rank as usize)
    }

    fn select_block(&mut self, relation: TrackedRelation<'_>) -> u32 {
        let page_count = relation.get_page_count();
        let rank = sample_rank(&mut self.rng, page_count, self.settings.page_skew);
        let hot_set_offset = (self.settings.hot_set_period).map_or(0, |period| {
            derive_seed([Timestamp::now().0 / period.as_nanos() as u64]) as u32
        });
        permute_rank(rank, page_count, hot_set_offset)
    }

    /// Runs `read` on a one-page buffer, and returns whether it reached the store.
    fn classify_read(
        &mut self,
        read: impl FnOnce(&BufferPool, &mut [Page]) -> Result<()>,
    ) -> Result<RequestClass> {
        let previous_count = self.pool.storage().get_remote_read_count();
        read(self.pool, &mut self.pages[..1])?;
        Ok(
            if self.pool.storage().get_remote_read_count() == previous_count {
                RequestClass::CachedRead
            } else {
                RequestClass::RemoteRead
            },
        )
    }

    fn read_page(&mut self, relation: TrackedRelation<'_>, block: u32) -> Result<RequestClass> {
        self.classify_read(|pool, pages| relation.read_pages(pool, block, pages))
    }

    fn read_foreign_page(
        &mut self,
        generation: &IndexGeneration,
        block: u32,
    ) -> Result<RequestClass> {
        let relation = generation.get_relation(self.model);
        let snapshot = Snapshot {
            database: relation.database,
            lsn: generation.get_commit_lsn(),
        };
        let version = relation.versions[block as usize].get_committed();
        self.classify_read(|pool, pages| {
            pool.read_remote_pages(snapshot, relation.get_page_id(block), pages)?;
            relation.check_page(Promise::P1, block, version..=version, &pages[0]);
            Ok(())
        })
    }

    fn read_building_page(
        &mut self,
        relation: TrackedRelation<'_>,
        block: u32,
    ) -> Result<RequestClass> {
        match relation.read_pages(self.pool, block, &mut self.pages[..1]) {
            // The refusal is permitted (P4), and the read succeeds if the build has just committed.
            Ok(()) | Err(Error::RelationBuilding(_)) => Ok(RequestClass::BuildingRead),
            // The same refusal, from a build that has just aborted.
            Err(Error::BuildAborted { build, .. })
                if build.generation == relation.id.generation =>
            {
                Ok(RequestClass::BuildingRead)
            }
            Err(error) => Err(error),
        }
    }

    fn read_range(&mut self, relation: TrackedRelation<'_>, block: u32) -> Result<RequestClass> {
        let page_count = self.settings.range_pages.min(relation.get_page_count());
        let first_block = block.min(relation.get_page_count() - page_count);
        relation.read_pages(
            self.pool,
            first_block,
            &mut self.pages[..page_count as usize],
        )?;
        Ok(RequestClass::RangeRead)
    }

    fn write_durably(&self, relation: TrackedRelation<'_>, block: u32) -> Result<RequestClass> {
        relation.update_page_durably(self.pool, block)?;
        Ok(RequestClass::DurableWrite)
    }
}
