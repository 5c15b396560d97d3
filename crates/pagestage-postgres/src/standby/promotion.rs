//! Executes the plans of [`pagestage_pgdata::start::promotion`], while the standby's sessions continue.

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage_client::{AttachRequest, StoreClient};
use pagestage_pgdata::start::promotion::{
    PromotionState, Stage, Step, TakeoverState, TakeoverStep,
};
use pagestage_pgdata::start::{StoreState, plan_start};
use pagestage_pgdata::state_file::RunState;
use pagestage_pgdata::{
    Attachment, FollowedRun, RunId, Snapshot, TablespaceMapping, create_private_directory,
};
use pagestage_proto::{DatabaseHistory, Lsn, ReaderLease, WriterId};
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, Result};
use crate::recovery::directory::{convert_refusal, open_wal_files};
use crate::recovery::{redo, replay, startup};
use crate::shared::interrupt::handle_interrupts;
use crate::shared::state::Phase;
use crate::shared::store_client::{create_client, retry_on_timeout};
use crate::shared::{control_file, node, read_only};
use crate::standby::reset;
use crate::storage::{disks, prepared_xids, replaced_files, tablespace};
use crate::wal;
use crate::wal::scan::WalSummary;

const RECEIVER_CHECK_INTERVAL: Duration = Duration::from_millis(2);
const LEASE_TIMEOUT: Duration = Duration::from_secs(60);

thread_local! {
    /// The final state of the fenced primary, once the control page has been written.
    static FENCED_STORE: RefCell<Option<StoreState>> = const { RefCell::new(None) };
    /// Keeps the standby's pages readable until the promotion is complete.
    static LEASE: Cell<Option<ReaderLease>> = const { Cell::new(None) };
}

/// An error before the control page's write leaves a standby, which can be promoted later, and a
/// primary that can start again. A later failure resets the server, whose start then continues as the
/// crash recovery of a primary.
#[pg_guard]
pub unsafe extern "C-unwind" fn begin_promotion() -> bool {
    let result = check_replay_settings().and_then(|()| fence_primary()).map(
        |(mut promotion, local, store)| {
            reset::enable_reset_on_failure();
            promotion.execute_stage(&local, &store).or_raise();
            FENCED_STORE.set(Some(store));
        },
    );
    result.or_warn("The promotion is refused, and the server remains a standby.");
    FENCED_STORE.with_borrow(Option::is_some)
}

/// Fails if a setting would stop replay before the end of the WAL, and leave no primary.
fn check_replay_settings() -> Result<()> {
    // SAFETY: the settings are fixed at server start.
    let (target, is_hot_standby) = unsafe { (pg_sys::recoveryTarget, pg_sys::EnableHotStandby) };
    if target != pg_sys::RecoveryTargetType::RECOVERY_TARGET_UNSET {
        Err(Error::IncompleteReplay)
    } else if is_hot_standby {
        super::check_required_settings(&control_file::read_control_file()?.1)
    } else {
        Ok(())
    }
}

/// Executes the stages that can refuse, and returns the states of [`Stage::Accepted`].
fn fence_primary() -> Result<(Promotion, PromotionState, StoreState)> {
    let database = node::get_node().config.database;
    let (mut client, writer_id) = (create_client()?, pagestage::generate_writer_id());
    let mut promotion = Promotion {
        request: retry_on_timeout(|| Ok(client.prepare_attach(database, writer_id, true)?))?,
        client,
        writer_id,
        remaining_wal: None,
        attachment: None,
        control_lsn: Lsn(0),
    };
    let mut local = read_local_state(Stage::Unchecked, RunId::generate())?;
    let latest = retry_on_timeout(|| Ok(Snapshot::read_latest(&mut promotion.client, database)?))?;
    local.latest_received_end = super::get_received_wal();
    let store = read_store_state(&mut promotion.client, &latest)?;
    promotion.execute_stage(&local, &store)?;

    let attachment = promotion.attachment.as_ref().expect("the plan attaches");
    let store = read_store_state(&mut promotion.client, &attachment.snapshot)?;
    local = read_local_state(Stage::Attached, local.new_run_id)?;
    promotion.execute_stage(&local, &store)?;
    local.stage = Stage::Accepted;
    Ok((promotion, local, store))
}

fn read_local_state(stage: Stage, new_run_id: RunId) -> Result<PromotionState> {
    let received_end = super::get_received_wal();
    Ok(PromotionState {
        stage,
        // SAFETY: reads shared memory that never changes.
        system_id: unsafe { pg_sys::GetSystemIdentifier() },
        run: RunState::read(Path::new(""))?,
        received_end,
        followed_run: FollowedRun::read(Path::new(""))?,
        latest_received_end: received_end,
        new_run_id,
    })
}

fn read_store_state(client: &mut StoreClient, snapshot: &Snapshot) -> Result<StoreState> {
    retry_on_timeout(|| {
        Ok(StoreState::read(
            client,
            snapshot,
            DatabaseHistory::default(),
        )?)
    })
}

struct Promotion {
    client: StoreClient,
    writer_id: WriterId,
    /// One request for all attempts, so that none fences a server that has attached since.
    request: AttachRequest,
    /// The result of [`Step::CheckRemainingWal`].
    remaining_wal: Option<WalSummary>,
    /// The result of [`Step::Attach`].
    attachment: Option<Attachment>,
    /// The result of [`Step::WriteControl`].
    control_lsn: Lsn,
}

impl Promotion {
    fn execute_stage(&mut self, local: &PromotionState, store: &StoreState) -> Result<()> {
        (plan_start(local, store).execute(|step| self.execute_step(step), convert_refusal))
            .map(drop)
    }

    fn execute_step(&mut self, step: Step) -> Result<()> {
        let (config, client) = (node::get_node().config, &mut self.client);
        match step {
            Step::AwaitWal(wal_end) => wait_for_received_wal(wal_end),
            Step::CheckRemainingWal => {
                self.remaining_wal = Some(check_remaining_wal(self.remaining_wal.take())?)
            }
            Step::LeaseBase => {
                pagestage_fault::hit("postgres.promotion.checked");
                let lsn = Some(read_only::get_attachment()?.get_statistics().base_lsn);
                LEASE.set(Some(retry_on_timeout(|| {
                    Ok(client.acquire_reader_lease(
                        config.database,
                        lsn,
                        "promotion",
                        LEASE_TIMEOUT,
                    )?)
                })?));
            }
            Step::SaveWriterId => {
                pagestage::save_writer_id(&config.data_directory, self.writer_id)?
            }
            Step::AnnounceRun(run) => run.write(Path::new(""))?,
            Step::Attach => {
                let (writer, last_lsn) =
                    retry_on_timeout(|| Ok(client.send_attach(&self.request)?))?;
                self.attachment = Some(retry_on_timeout(|| {
                    Ok(Attachment::read(client, writer, last_lsn)?)
                })?);
                pagestage_fault::hit("postgres.promotion.attached");
            }
            Step::WriteControl(control) => {
                let attachment = self.attachment.as_ref().expect("the plan attaches first");
                let mut write = attachment.submit_control(client, [], &control);
                self.control_lsn =
                    retry_on_timeout(|| Ok(write.wait_until_durable(Duration::from_secs(2))?))?;
            }
            Step::ConfirmRun(run) => {
                let checkpoint_lsn = self.control_lsn;
                RunState {
                    checkpoint_lsn,
                    ..run
                }
                .write(Path::new(""))?;
                pagestage_fault::hit("postgres.promotion.control_written");
            }
        }
        Ok(())
    }
}

/// Fails if the redo of the remaining WAL would also fail in the crash recovery of a primary.
///
/// Reads only the records that follow those of the `previous` result.
fn check_remaining_wal(previous: Option<WalSummary>) -> Result<WalSummary> {
    let control_file = control_file::read_control_file()?.1;
    let checkpoint = &control_file.checkPointCopy;
    let files = open_wal_files(&control_file);
    // SAFETY: the timeline is optional. The position is 0 until redo begins.
    let position = unsafe { pg_sys::GetXLogReplayRecPtr(std::ptr::null_mut()) };
    let wal = match previous {
        Some(wal) => wal::scan::continue_scan(files, wal)?,
        None => wal::scan::scan_wal(files, position.max(checkpoint.redo))?,
    };

    // SAFETY: the setting is fixed at server start.
    let value = unsafe { super::max_prepared_xacts };
    let required = (wal.max_prepared_transactions).max(control_file.max_prepared_xacts);
    if value < required {
        return Err(Error::SettingTooLow {
            name: "max_prepared_transactions",
            value,
            required,
        });
    }
    wal.pending.check_lock_tables()?;

    disks::check_stamps()?;
    prepared_xids::check_before_promotion(&wal.ended_prepared_xids)?;
    replaced_files::check_relation_maps()?;
    tablespace::check_directories(&wal)?;
    redo::check_next_locations(&wal.tablespaces, &wal.pending)?;
    // Only its creation shows whether this machine permits a directory.
    let mapping = TablespaceMapping::read(Path::new(""))?.unwrap_or_default();
    for (tablespace, location) in &wal.tablespaces {
        if let Some(location) = location
            && !tablespace::get_directory(*tablespace).is_symlink()
        {
            create_private_directory(&mapping.map_location(location))?;
        }
    }
    Ok(wal)
}

fn wait_for_received_wal(wal_end: u64) {
    while super::get_received_wal() < wal_end {
        handle_interrupts();
        std::thread::sleep(RECEIVER_CHECK_INTERVAL);
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn complete_promotion(replayed_end: u64) {
    take_over_database(replayed_end).or_raise();
}

fn take_over_database(replayed_end: u64) -> Result<()> {
    let store = (FENCED_STORE.with_borrow(Clone::clone)).ok_or(Error::IncompleteReplay)?;
    let (node, run) = (node::get_node(), RunState::read(Path::new(""))?);
    let execute_step = |step| {
        match step {
            TakeoverStep::SyncWal => wal::files::sync_segments()?,
            TakeoverStep::StartService {
                run_id,
                shipped_end,
            } => {
                node.header.run_id.store(run_id.0, SeqCst);
                node.header.wal.initialize(shipped_end, replayed_end);
                // The store may have reclaimed the WAL of the last restartpoint.
                node::require_redo_position(replayed_end);
                node.enter_phase(Phase::DirectoryAccepted);
                node::get_manager()?;
            }
            TakeoverStep::RemoveSignalFile => {
                super::remove_signal_file()?;
                pagestage_fault::hit("postgres.promotion.signal_removed");
            }
            TakeoverStep::WriteRun(run) => run.write(Path::new(""))?,
            TakeoverStep::EndReplay => end_replay()?,
        }
        Ok(())
    };
    plan_start(&TakeoverState { run, replayed_end }, &store)
        .execute(execute_step, convert_refusal)?;
    Ok(())
}

fn end_replay() -> Result<()> {
    let dropped = replay::promote_replayer(redo::get_stored_position())?;
    node::get_node().enter_phase(Phase::Promoted);
    (dropped.into_iter()).for_each(replay::discard_orphaned_buffers);
    pagestage_fault::hit("postgres.promotion.completed");
    if let Some(lease) = LEASE.take() {
        // After an error, the lease expires by itself.
        let _ = create_client()?.release_reader_lease(lease);
    }
    startup::recover_relations()
}
