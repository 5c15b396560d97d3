//! The connection between a builder and the worker in a job's server.
//!
//! It is a socket pair, whose one end is the server's standard input. The worker stops the server
//! when the other end closes.

use std::io::{self, Read, Write};

use pagestage::RemoteControls;
use pagestage_proto::{BuilderKey, MAX_JOB_MESSAGE_BYTES, decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Command, JobSpecification, JobStatus, Reply, ServerMessage};

#[derive(Debug, Serialize, Deserialize)]
pub enum WorkerInput {
    /// The first message.
    Start(BuilderKey, Box<JobSpecification>),
    Command(Command),
    Controls(RemoteControls),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum WorkerOutput {
    Status(JobStatus),
    Notice(Box<ServerMessage>),
    Reply(Reply),
}

pub fn write_frame(mut output: impl Write, message: &impl Serialize) -> io::Result<()> {
    let body = encode(message);
    output.write_all(&[&(body.len() as u64).to_ne_bytes()[..], &body].concat())
}

pub fn read_frame<T: DeserializeOwned>(mut input: impl Read) -> io::Result<T> {
    let mut header = [0; size_of::<u64>()];
    input.read_exact(&mut header)?;
    let body_size = u64::from_ne_bytes(header);
    if body_size > MAX_JOB_MESSAGE_BYTES as u64 {
        let detail = format!("a message of {body_size} bytes exceeds {MAX_JOB_MESSAGE_BYTES}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, detail));
    }
    let mut body = vec![0; body_size as usize];
    input.read_exact(&mut body)?;
    decode(&body).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
