//! The two halves of a connection.
//!
//! pgwire encodes and decodes the messages. The framing is ours, because its own takes a gigabyte
//! from anybody before it asks who they are, and cannot listen for a hang-up while a query runs.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Env;
use apiary_query::Scope;
use bytes::{Buf, BytesMut};
use pgwire::messages::{
    DecodeContext, PgWireBackendMessage, PgWireFrontendMessage, ProtocolVersion,
};
use pgwire::tokio::server::MaybeTls;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};

use super::backlog::Unread;
use super::error::{Error, Result, State};
use crate::server::memory::{Memory, Reservation};

/// A message up to this size needs no memory set aside, and none may be larger before a login.
const BUFFER_BYTES: usize = 16 << 10;
/// Room for the longest statement that the engine takes, in parameters.
const MAX_MESSAGE_BYTES: usize = 1 << 20;
const FAREWELL_LIMIT: Duration = Duration::from_secs(2);

/// `unread` is what has been taken from `socket` already.
pub(super) fn split(socket: MaybeTls, unread: BytesMut) -> (Inbox, Outbox) {
    let (reader, writer) = tokio::io::split(socket);
    let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
    context.awaiting_frontend_ssl = false;
    let inbox = Inbox { reader, buffer: unread, context, memory: None, held: None, copy_bytes: 0 };
    (inbox, Outbox { writer, buffer: BytesMut::new(), unread: None })
}

pub(super) struct Inbox {
    reader: ReadHalf<MaybeTls>,
    buffer: BytesMut,
    context: DecodeContext,
    /// Where large messages are accounted for, once the client may send any.
    pub(super) memory: Option<(Arc<Memory>, Scope)>,
    /// For the last message, if it was large.
    held: Option<Reservation>,
    /// What is still to come of a message of a `COPY`. One may be of any size, so it is never held whole.
    copy_bytes: usize,
}

impl Inbox {
    /// Every error is fatal, since the next message could not be found after it.
    pub(super) async fn next(&mut self) -> Result<PgWireFrontendMessage> {
        let violation = |why: &str| Error::fatal(State::PROTOCOL_VIOLATION, why);
        if self.held.take().is_some() {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        // The first message has no byte for its kind.
        let kind_bytes = usize::from(!self.context.awaiting_frontend_startup);
        // A client goes on sending the data of a `COPY` until it notices that this has failed.
        loop {
            while self.copy_bytes > 0 {
                self.take_copy_bytes(usize::MAX).await?;
            }
            self.fill(kind_bytes + 4).await?;
            if self.memory.is_none() || !b"dcf".contains(&self.buffer[0]) {
                break;
            }
            self.begin_copy_message()?;
        }
        let bytes = kind_bytes + (&self.buffer[kind_bytes..]).get_u32() as usize;
        if bytes > BUFFER_BYTES {
            let memory = self.memory.as_ref().filter(|_| bytes <= MAX_MESSAGE_BYTES);
            let (memory, scope) = memory.ok_or_else(|| violation("the message is too long"))?;
            // The message, and what is decoded from it.
            let held = memory.admit(*scope, 2 * bytes);
            self.held = Some(held.map_err(|why| Error::fatal(State::INSUFFICIENT_RESOURCES, why))?);
        }
        self.fill(bytes).await?;
        let mut frame = self.buffer.split_to(bytes);
        // The decoder would put a replacement character into the statement, and so into a table.
        let text = match frame.first().filter(|_| kind_bytes > 0) {
            Some(b'Q' | b'P') => frame.get(5..).unwrap_or_default(),
            _ => &[],
        };
        let strings = if frame.first() == Some(&b'P') { 2 } else { 1 };
        if text.split(|byte| *byte == 0).take(strings).any(|it| str::from_utf8(it).is_err()) {
            return Err(violation("the statement is not in UTF-8"));
        }
        // It panics on a message that is shorter than it says.
        let decode = AssertUnwindSafe(|| PgWireFrontendMessage::decode(&mut frame, &self.context));
        let message = catch_unwind(decode).ok().and_then(|decoded| decoded.ok()?);
        self.context.awaiting_frontend_startup = false;
        message.ok_or_else(|| violation("the message is malformed, or of an unknown kind"))
    }

    /// The next `bytes` of the data of a `COPY`, or fewer if it ends.
    pub(super) async fn copy_data(&mut self, bytes: usize) -> Result<BytesMut> {
        let mut data = BytesMut::new();
        while data.len() < bytes {
            if self.copy_bytes > 0 {
                data.extend_from_slice(&self.take_copy_bytes(bytes - data.len()).await?);
                continue;
            }
            self.fill(5).await?;
            match (self.begin_copy_message()?, self.copy_bytes) {
                // A driver may send `Flush` or `Sync` before it knows that its statement is a `COPY`.
                (b'd', _) | (b'H' | b'S', 0) => {}
                (b'c', 0) => break,
                (b'f', _) => {
                    return Err(Error::new(State::QUERY_CANCELED, "the client gave up the COPY"));
                }
                _ => {
                    return Err(Error::fatal(
                        State::PROTOCOL_VIOLATION,
                        "expected the data of a COPY",
                    ));
                }
            }
        }
        Ok(data)
    }

    /// Takes the kind and the length of a message, and returns the kind.
    fn begin_copy_message(&mut self) -> Result<u8> {
        let (kind, bytes) = (self.buffer.get_u8(), (self.buffer.get_u32() as usize).checked_sub(4));
        self.copy_bytes = bytes
            .ok_or_else(|| Error::fatal(State::PROTOCOL_VIOLATION, "the message is malformed"))?;
        Ok(kind)
    }

    async fn take_copy_bytes(&mut self, most: usize) -> Result<BytesMut> {
        if self.buffer.is_empty() {
            self.buffer.reserve(4 * BUFFER_BYTES);
            self.fill(1).await?;
        }
        let bytes = most.min(self.copy_bytes).min(self.buffer.len());
        self.copy_bytes -= bytes;
        Ok(self.buffer.split_to(bytes))
    }

    /// Waits for the next message to begin, and says whether it is a `Sync`.
    pub(super) async fn is_sync_next(&mut self) -> Result<bool> {
        self.fill(1).await?;
        Ok(self.buffer[0] == b'S')
    }

    /// Ends if the client hangs up, unless it has sent so much ahead that we cannot see that far.
    pub(super) async fn hung_up(&mut self) -> Error {
        match self.fill(BUFFER_BYTES).await {
            Ok(()) => std::future::pending().await,
            Err(error) => error,
        }
    }

    async fn fill(&mut self, bytes: usize) -> Result<()> {
        while self.buffer.len() < bytes {
            self.buffer.reserve((bytes - self.buffer.len()).max(BUFFER_BYTES / 4));
            if self.reader.read_buf(&mut self.buffer).await? == 0 {
                return Err(Error::fatal(State::CONNECTION_FAILURE, "the client hung up"));
            }
        }
        Ok(())
    }
}

/// It holds only whole messages, and a flush that is cut short goes on where it stopped. So
/// whenever a statement is cancelled, an error can follow.
pub(super) struct Outbox {
    writer: WriteHalf<MaybeTls>,
    buffer: BytesMut,
    /// Counts the last rows that were pushed, until they have gone.
    pub(super) unread: Option<Unread>,
}

impl Outbox {
    pub(super) fn push(&mut self, message: PgWireBackendMessage) {
        let whole_bytes = self.buffer.len();
        if let Err(error) = message.encode(&mut self.buffer) {
            self.buffer.truncate(whole_bytes);
            self.push(Error::from(error).into_message());
        }
    }

    pub(super) fn push_encoded(&mut self, messages: BytesMut) {
        self.buffer.unsplit(messages);
    }

    /// How many bytes are waiting to be sent.
    pub(super) fn len(&self) -> usize {
        self.buffer.len()
    }

    /// Takes back what has been pushed since it had this length. Nothing may have been sent meanwhile.
    pub(super) fn truncate(&mut self, len: usize) {
        self.buffer.truncate(len);
    }

    pub(super) async fn flush_if_full(&mut self) -> Result<()> {
        if self.buffer.len() > BUFFER_BYTES { self.flush().await } else { Ok(()) }
    }

    pub(super) async fn flush(&mut self) -> Result<()> {
        while let Some(unread) = self.unread.as_ref().filter(|_| !self.buffer.is_empty()) {
            tokio::select! {
                biased;
                sent = self.writer.write_buf(&mut self.buffer) => if sent? == 0 { break },
                error = unread.until_evicted() => return Err(error),
            }
        }
        self.writer.write_all_buf(&mut self.buffer).await?;
        (self.buffer, self.unread) = (BytesMut::new(), None);
        Ok(self.writer.flush().await?)
    }
}

/// Waits for the client to speak, so that it takes what follows for the answer. It may hold no memory
/// of the node's meanwhile.
pub(super) async fn until_spoken_to(inbox: &mut Inbox) {
    (inbox.memory, inbox.held, inbox.buffer) = Default::default();
    let _ = inbox.fill(1).await;
}

/// Says why the connection ends, and throws away what the client is still sending. Closing on that
/// would reset the connection, and the client would never see the reason.
pub(super) async fn close(mut inbox: Inbox, mut outbox: Outbox, mut error: Error, env: &Env) {
    error.is_fatal = true;
    outbox.push(error.into_message());
    let farewell = async {
        outbox.flush().await?;
        outbox.writer.shutdown().await?;
        Ok::<_, Error>(tokio::io::copy(&mut inbox.reader, &mut tokio::io::sink()).await?)
    };
    env.timeout(FAREWELL_LIMIT, farewell).await;
}
