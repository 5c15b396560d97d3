//! Messages between the machines of one run. They pass through the store, so they need no other port.
//!
//! Each machine appends JSON lines to one relation of its first database. All machines call
//! [`Peers::exchange`] in the same order, so the n-th lines of all relations belong together.

use std::sync::Mutex;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use pagestage::RelationKind;
use pagestage_client::{ClientError, StoreClient};
use pagestage_compute::Attachment;
use pagestage_proto::{
    BlockNumber, DatabaseId, Fork, MAX_READ_BLOCKS, PAGE_SIZE, PageRange, ReadPoint, RelationId,
    RelationNumber, StoreError,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::target::Target;
use crate::clock::{Timestamp, sleep_until};
use crate::plan::Plan;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Time in which every machine notices that the last one has reached a barrier.
const BARRIER_DELAY: Duration = Duration::from_millis(700);

/// Joins the runs on several machines into one.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct PeerArguments {
    /// The first database of each machine of the run, this one included, such as 0,1,2
    #[arg(long, value_name = "DATABASES", value_delimiter = ',', requires_all = ["cluster", "run_id"])]
    peers: Vec<u32>,
    /// A name that all machines of this run share, and that no earlier run had
    #[arg(long, value_name = "NAME", requires = "peers")]
    run_id: Option<String>,
}

/// The machines of a run. Without `--peers`, only this one.
pub struct Peers(Option<Mutex<Channel>>);

struct Channel {
    attachment: Attachment,
    client: StoreClient,
    outbox: RelationId,
    inboxes: Vec<Inbox>,
}

/// What has been read of one machine's relation.
struct Inbox {
    database: DatabaseId,
    number: RelationNumber,
    /// The first line of the relation. One with another line is left from an interrupted run.
    header: Vec<u8>,
    relation: Option<RelationId>,
    block_count: u32,
    unparsed: Vec<u8>,
}

impl Peers {
    pub fn connect(target: &Target, plan: &Plan, arguments: &PeerArguments) -> Result<Self> {
        let Some(run_id) = &arguments.run_id else {
            return Ok(Self(None));
        };
        let (attachment, number) = (plan.nodes[0].attach()?, plan.get_exchange_number());
        ensure!(
            arguments.peers.contains(&attachment.database().0),
            "--peers must include {}, the first database of this machine",
            attachment.database()
        );
        let header = encode_line(run_id)?;
        let mut databases = arguments.peers.clone();
        databases.sort_unstable();
        databases.dedup();
        let inboxes = databases.into_iter().map(|database| Inbox {
            database: DatabaseId(database),
            number,
            header: header.clone(),
            relation: None,
            block_count: 0,
            unparsed: Vec::new(),
        });
        let channel = Channel {
            outbox: (attachment.storage()).create(number, RelationKind::Permanent)?,
            attachment,
            client: target.connect()?,
            inboxes: inboxes.collect(),
        };
        channel.append_line(header)?;
        Ok(Self(Some(Mutex::new(channel))))
    }

    /// Returns whether this machine does the work that only one of them needs to do.
    pub fn is_first(&self) -> bool {
        self.0.as_ref().is_none_or(|channel| {
            let channel = channel.lock().expect("no thread panicked");
            channel.inboxes[0].database == channel.attachment.database()
        })
    }

    /// Sends `message` to all machines, and returns the message of each, this one's included.
    pub fn exchange<T: Serialize + DeserializeOwned>(&self, message: T) -> Result<Vec<T>> {
        let Some(channel) = &self.0 else {
            return Ok(vec![message]);
        };
        let channel = &mut *channel.lock().expect("no thread panicked");
        channel.append_line(encode_line(&message)?)?;
        let receive_message = |inbox: &mut Inbox| {
            let database = inbox.database;
            let line = (inbox.receive_line(&mut channel.client)?)
                .with_context(|| format!("the run on the machine of database {database} ended"))?;
            serde_json::from_slice(&line).with_context(|| {
                format!("the machine of database {database} runs another workload or version")
            })
        };
        channel.inboxes.iter_mut().map(receive_message).collect()
    }

    /// Waits for all machines, and returns a time that is the same on each of them, as far as
    /// their system clocks agree.
    pub fn synchronize(&self) -> Result<Timestamp> {
        let (local_time, system_time) = (Timestamp::now(), SystemTime::now());
        if self.0.is_none() {
            return Ok(local_time);
        }
        let last_arrival = (self.exchange(system_time)?.into_iter()).fold(system_time, Ord::max);
        let time = local_time + last_arrival.duration_since(system_time)? + BARRIER_DELAY;
        sleep_until(time);
        Ok(time)
    }

    /// Waits until no machine needs this one's messages, so that their relation can be dropped.
    pub fn leave(&self) -> Result<()> {
        let Some(channel) = &self.0 else {
            return Ok(());
        };
        let channel = &mut *channel.lock().expect("no thread panicked");
        channel.append_line(encode_line(&())?)?;
        for inbox in &mut channel.inboxes {
            // A machine that has dropped its relation has also sent this line.
            inbox.receive_line(&mut channel.client)?;
        }
        Ok(())
    }
}

fn encode_line(message: &impl Serialize) -> Result<Vec<u8>> {
    Ok((serde_json::to_string(message)? + "\n").into_bytes())
}

impl Channel {
    fn append_line(&self, mut line: Vec<u8>) -> Result<()> {
        let storage = self.attachment.storage();
        // The padding is leading white space of the next line.
        line.resize(line.len().next_multiple_of(PAGE_SIZE), b' ');
        for page in line.as_chunks().0 {
            let block = BlockNumber(storage.get_block_count(self.outbox, Fork::MAIN)?);
            storage.extend(self.outbox, Fork::MAIN, block, &[page])?;
        }
        storage.flush_log()?;
        Ok(())
    }
}

impl Inbox {
    /// Waits for the next line. Returns `None` if the machine has dropped its relation.
    fn receive_line(&mut self, client: &mut StoreClient) -> Result<Option<Vec<u8>>> {
        loop {
            if let Some(end) = self.unparsed.iter().position(|byte| *byte == b'\n') {
                return Ok(Some(self.unparsed.drain(..=end).collect()));
            }
            match self.read_new_pages(client) {
                Ok(true) => {}
                Ok(false) => thread::sleep(POLL_INTERVAL),
                Err(ClientError::Store(StoreError::RelationNotFound { .. })) => {
                    if self.relation.is_some() {
                        return Ok(None);
                    }
                    thread::sleep(POLL_INTERVAL);
                }
                Err(error) => bail!("cannot read database {}: {error}", self.database),
            }
        }
    }

    /// Returns whether there were any.
    fn read_new_pages(&mut self, client: &mut StoreClient) -> Result<bool, ClientError> {
        let (_, info) = client.lookup_relation(self.database, self.number, ReadPoint::Latest)?;
        let Some(relation) = self.relation.or(info.as_ref().map(|info| info.relation)) else {
            return Ok(false);
        };
        let block_count = match info.filter(|info| info.relation == relation) {
            Some(info) => info.fork_sizes[0].unwrap_or(0) - self.block_count,
            // The relation is dropped, which the read reports.
            None => 1,
        };
        let range = PageRange {
            database: self.database,
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(self.block_count),
            block_count: block_count.min(MAX_READ_BLOCKS),
        };
        if range.block_count == 0 {
            return Ok(false);
        }
        let mut bytes = vec![0; range.block_count as usize * PAGE_SIZE];
        client.read_pages(range, ReadPoint::Latest, &mut bytes)?;
        // A page is added before it is written, and a message has no zero byte.
        let written_bytes = bytes
            .iter()
            .position(|byte| *byte == 0)
            .unwrap_or(bytes.len());
        bytes.truncate(written_bytes);
        let header = match self.relation {
            Some(_) => &[][..],
            None => &self.header,
        };
        let Some(lines) = bytes.strip_prefix(header) else {
            return Ok(false);
        };
        self.unparsed.extend(lines);
        self.relation = Some(relation);
        self.block_count += (written_bytes / PAGE_SIZE) as u32;
        Ok(written_bytes > 0)
    }
}
