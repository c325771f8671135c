//! `COPY ... FROM STDIN`.
//!
//! The data is decoded as it comes, and its rows go to files of the connection's transaction, as those of
//! an `INSERT` do. So a `COPY` of any size is one version or nothing, and takes a few megabytes.

use std::time::Duration;

use apiary_query::{Engine, Scope};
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
use crate::server::postgres::error::{Error, Result, State, notice};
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
        let scope = self.admit_write().await?;
        scope.require(Scope::Write)?;
        let held = self.held_writes()?;
        // If an earlier attempt has committed the table, the data is only hashed. It may no longer fit.
        let view = match held.is_committed(&target.table).await? && !held.is_scratch(&target.table)
        {
            true => None,
            false => {
                held.follow_columns().await?;
                Some(held.view_of_columns(&target.table).await?)
            }
        };
        let names = match &target.columns[..] {
            [] => held.columns_to_copy(&target.table, view.as_ref()).await?,
            listed => listed.to_vec(),
        };
        let (names, zone) =
            (Vec::from_iter(names.iter().map(String::as_str)), self.login.settings.time_zone());
        let (decoder, mut append) = match &view {
            Some(view) => {
                let decoder = CopyDecoder::new(view.definition(), &names, options, zone.zone())?;
                (Some(decoder), Some(held.append(view).await?))
            }
            None => (None, None),
        };
        append.iter_mut().for_each(|it| scope.limit(it));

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
        let fill = async {
            let Some(append) = &mut append else { return Ok(None) };
            Ok(node.engine.fill(append, batches.map(Ok).boxed()).await?)
        };
        let (_workspace, (hash, passed_over)) = tokio::try_join!(biased; fill, decode)?;
        if let Some(line) = passed_over {
            self.outbox.push(notice(&format!(
                "line 1 was passed over as the header, but names no column: {line:?}"
            )));
        }
        let insert = async {
            let Some((view, append)) = view.zip(append) else { return Ok(0) };
            held.insert(&view, append).await
        };
        let text = format!("COPY {} {hash}", target.table);
        let rows = Engine::hold_unplanned(&held, &target.table, &text, Box::pin(insert)).await?;
        self.transaction.account()?;
        // A client shows the count as soon as it has it, so a lone `COPY` is committed first.
        if self.is_last {
            self.commit().await?;
        }
        Ok(rows)
    }
}

/// Sends on the rows of all the data, and returns its hash with what was [passed over](CopyDecoder::passed_over).
async fn decode(
    node: &Node,
    demands: mpsc::UnboundedSender<Demand>,
    mut state: (Option<CopyDecoder>, blake3::Hasher),
    mut memory: Reservation,
    mut batches: mpsc::Sender<RecordBatch>,
) -> Result<(blake3::Hash, Option<String>)> {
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
        let unread_bytes = state.0.as_ref().map_or(0, CopyDecoder::unread_bytes);
        memory.grow_to(COPIES_OF_A_PIECE * piece.len() + 3 * unread_bytes)?;
        let mut piece = Some(piece);
        loop {
            let piece = piece.take();
            let work = move || {
                if let Some(piece) = piece {
                    state.1.update(&piece);
                    if let Some(decoder) = &mut state.0 {
                        decoder.push(piece);
                    }
                }
                (state.0.as_mut().map_or(Ok(None), |decoder| decoder.next_batch(is_all)), state)
            };
            let batch;
            (batch, state) = node.ingest.run(work).await;
            let Some(batch) = batch? else { break };
            batches.feed(batch).await.map_err(|_| stopped("the COPY was stopped"))?;
            has_rows = true;
        }
        if is_all {
            return Ok((
                state.1.finalize(),
                state.0.and_then(|it| it.passed_over().map(str::to_owned)),
            ));
        }
    }
}
