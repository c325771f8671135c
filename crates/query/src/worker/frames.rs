//! How calls and replies are written on the connection.
//!
//! A frame is a list of byte strings, each after its length: a header, and then the parts of a message.

use std::io;

use apiary_exec::error::Failure;
use apiary_exec::runtime::rewrites::Rewrite;
use apiary_exec::runtime::{Fitting, Profile, User};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::mpsc;

/// Names a call, a statement or a held value. The node chooses even numbers, and the worker odd ones.
pub(super) type Id = u64;

#[derive(Serialize, Deserialize)]
pub(super) enum ToWorker {
    Call(CallHeader),
    Cancel(Id),
    /// The node has dropped its last handle to this.
    Release(Id),
}

#[derive(Serialize, Deserialize)]
pub(super) struct CallHeader {
    pub(super) id: Id,
    pub(super) name: String,
    pub(super) statement: Id,
    pub(super) user: User,
    pub(super) fitting: Fitting,
    pub(super) can_go_elsewhere: bool,
    pub(super) permit: Option<Id>,
    pub(super) held: Vec<Id>,
    pub(super) store_time: DateTime<Utc>,
    /// What the node's writes and merges expect to take.
    pub(super) claimed_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReplyHeader {
    pub(super) id: Id,
    pub(super) held: Vec<Id>,
    pub(super) failure: Option<Failure>,
    /// All that the statement has used of this worker so far.
    pub(super) profile: Profile,
    /// The optional rewrites that its present attempt has used.
    pub(super) rewrites: Option<Vec<Rewrite>>,
}

pub(super) type Frame<H> = (H, Vec<Bytes>);

/// Writes `frames` until there are no more, or the other process has gone.
pub(super) async fn write_frames<H: Serialize>(
    socket: impl AsyncWrite + Unpin,
    mut frames: mpsc::UnboundedReceiver<Frame<H>>,
) -> io::Result<()> {
    let mut socket = BufWriter::new(socket);
    while let Some((header, parts)) = frames.recv().await {
        let header = Bytes::from(postcard::to_stdvec(&header).map_err(io::Error::other)?);
        socket.write_u64(1 + parts.len() as u64).await?;
        for part in [header].into_iter().chain(parts) {
            socket.write_u64(part.len() as u64).await?;
            socket.write_all(&part).await?;
        }
        if frames.is_empty() {
            socket.flush().await?;
        }
    }
    Ok(())
}

pub(super) async fn read_frame<H: DeserializeOwned>(
    socket: &mut (impl AsyncRead + Unpin),
) -> io::Result<Frame<H>> {
    let mut parts = Vec::new();
    for _ in 0..socket.read_u64().await? {
        let mut part = vec![0; socket.read_u64().await? as usize];
        socket.read_exact(&mut part).await?;
        parts.push(Bytes::from(part));
    }
    Ok((postcard::from_bytes(&parts.remove(0)).map_err(io::Error::other)?, parts))
}
