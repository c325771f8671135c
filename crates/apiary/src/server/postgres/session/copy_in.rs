//! `COPY ... FROM STDIN`.
//!
//! The data is decoded as it comes, and its rows go to files of the connection's transaction, as those of
//! an `INSERT` do. So a `COPY` of any size is one version or nothing, and takes a few megabytes.

use std::time::Duration;

use apiary_query::Scope;
use apiary_table::AttemptError;
use arrow::array::RecordBatch;
use bytes::BytesMut;
use futures::channel::{mpsc, oneshot};
use futures::{SinkExt, StreamExt};
use pgwire::messages::PgWireBackendMessage as Reply;
use pgwire::messages::copy::CopyInResponse;

use super::Session;
use crate::formats::decode::{CopyDecoder, CopyFormat, CopyOptions};
use crate::server::Node;
use crate::server::memory::Reservation;
use crate::server::postgres::error::{Error, Result, State};
use crate::server::postgres::statement::Target;
use crate::server::postgres::wire::Inbox;

/// The data is decoded in pieces of this size. A shorter one is the last.
const PIECE_BYTES: usize = 256 << 10;
/// A piece, what is left of the last, and the rows that are being decoded and written.
const COPIES_OF_A_PIECE: usize = 12;
/// A large `COPY` has memory for which other writes queue, so from then on it may not stall.
const PIECE_LIMIT: Duration = Duration::from_secs(60);

/// A statement's request for the next piece of its data.
pub(super) type Demand = oneshot::Sender<Result<BytesMut>>;

/// Reads for a statement that is running, and ends if the client hangs up.
pub(super) async fn supply(
    inbox: &mut Inbox,
    mut demands: mpsc::UnboundedReceiver<Demand>,
) -> Error {
    loop {
        tokio::select! {
            biased;
            Some(demand) = demands.next() => drop(demand.send(inbox.copy_data(PIECE_BYTES).await)),
            error = inbox.hung_up() => return error,
        }
    }
}

impl Session {
    /// Returns how many rows it added.
    pub(super) async fn copy_in(&mut self, target: &Target, options: &CopyOptions) -> Result<u64> {
        self.admit_write().await?.require(Scope::Write)?;
        let held = self.held_writes()?;
        let view = held.view_of_columns(&target.table).await?;
        let (table, zone) = (view.definition(), self.login.settings.time_zone());
        let names = match &target.columns[..] {
            [] => Vec::from_iter(table.schema.fields().iter().map(|it| it.name().as_str())),
            listed => listed.iter().map(String::as_str).collect(),
        };
        let decoder = CopyDecoder::new(table, &names, options, zone.zone())?;
        let mut append = held.append(&view).await?;

        let format = i8::from(options.format == CopyFormat::Binary);
        let formats = vec![format.into(); names.len()];
        self.outbox.push(Reply::CopyInResponse(CopyInResponse::new(
            format,
            names.len() as i16,
            formats,
        )));
        self.outbox.flush().await?;

        // Under a query id, the same statement with other data is another write.
        let mut identity = blake3::Hasher::new();
        let CopyOptions { delimiter, null, has_header, .. } = options;
        let format = options.format as u8;
        identity.update(
            format!("{names:?} {format} {delimiter} {null:?} {has_header} {}\n", zone.name())
                .as_bytes(),
        );
        let (sender, batches) = mpsc::channel(0);
        let (node, memory) = (self.login.node.clone(), self.hold(0)?);
        let decode = decode(&node, self.demands.clone(), (decoder, identity), memory, sender);
        let fill = async { Ok(node.engine.fill(&mut append, batches.map(Ok).boxed()).await?) };
        let (_workspace, hash) = tokio::try_join!(biased; fill, decode)?;
        let rows = match held.insert(&view, append).await.map_err(apiary_query::Error::from) {
            Err(error) if error.is_refusal() && held.excuse_if_committed(&target.table).await? => 0,
            rows => rows?,
        };
        held.note_statement(&target.table, &format!("COPY {} {hash}", target.table)).await?;
        self.transaction.account()?;
        // A client shows the count as soon as it has it, so a lone `COPY` is committed first.
        if self.is_last {
            self.commit().await?;
        }
        Ok(rows)
    }
}

/// Sends on the rows of all the data, and returns its hash.
async fn decode(
    node: &Node,
    demands: mpsc::UnboundedSender<Demand>,
    mut state: (CopyDecoder, blake3::Hasher),
    mut memory: Reservation,
    mut batches: mpsc::Sender<RecordBatch>,
) -> Result<blake3::Hash> {
    let stopped = |why| Error::new(State::QUERY_CANCELED, why);
    let mut has_rows = false;
    loop {
        let (demand, piece) = oneshot::channel();
        let _ = demands.unbounded_send(demand);
        let piece = tokio::select! {
            biased;
            piece = piece => piece.map_err(|_| stopped("the COPY was stopped"))??,
            () = node.env().sleep(PIECE_LIMIT), if has_rows => {
                return Err(stopped("the data of the COPY came too slowly"));
            }
        };
        let is_all = piece.len() < PIECE_BYTES;
        memory.grow_to(COPIES_OF_A_PIECE * piece.len() + 3 * state.0.unread_bytes())?;
        let mut piece = Some(piece);
        loop {
            let piece = piece.take();
            let work = move || {
                if let Some(piece) = piece {
                    state.1.update(&piece);
                    state.0.push(piece);
                }
                (state.0.next_batch(is_all), state)
            };
            let batch;
            (batch, state) = node.ingest.run(work).await;
            let Some(batch) = batch? else { break };
            batches.feed(batch).await.map_err(|_| stopped("the COPY was stopped"))?;
            has_rows = true;
        }
        if is_all {
            return Ok(state.1.finalize());
        }
    }
}
