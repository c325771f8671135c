//! Hands DuckDB rows as they are generated, so that a check of billions needs no room for them.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Result;
use arrow::ipc::writer::StreamWriter;
use futures::{StreamExt, stream};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::bench::farm::{DAY, HISTORY};
use crate::bench::mixed::data::{Clocks, Data, Piece};

const BATCH_ROWS: u64 = 100_000;
const BATCHES_AT_ONCE: usize = 4;

/// Sends these `columns` of `pieces` as an Arrow stream to the first who connects to the returned port.
pub(super) async fn serve(
    data: &Arc<Data>,
    pieces: Vec<Piece>,
    columns: &[&'static str],
) -> Result<(u16, AbortOnDropHandle<Result<()>>)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let port = listener.local_addr()?.port();
    let server = send(listener, data.clone(), batches(data, pieces), columns.to_vec());
    Ok((port, AbortOnDropHandle::new(tokio::spawn(server))))
}

fn batches(data: &Data, pieces: Vec<Piece>) -> Vec<Vec<Piece>> {
    let (mut batches, mut batch, mut rows) = (Vec::new(), Vec::new(), 0);
    for (series, window) in pieces {
        let end = window.end.min(series.ends + DAY);
        for start in (window.start.max(series.begins)..end).step_by(DAY as usize) {
            let piece = (series, start..end.min(start + DAY));
            rows += data.size(&piece);
            batch.push(piece);
            if rows >= BATCH_ROWS {
                batches.push(std::mem::take(&mut batch));
                rows = 0;
            }
        }
    }
    batches.push(batch);
    batches
}

async fn send(
    listener: TcpListener,
    data: Arc<Data>,
    batches: Vec<Vec<Piece>>,
    columns: Vec<&'static str>,
) -> Result<()> {
    let (mut socket, _) = listener.accept().await?;
    socket.set_nodelay(true)?;
    let make = move |pieces: Vec<Piece>| data.rows(&pieces, HISTORY.end, Clocks::Right, &columns);
    let mut writer = StreamWriter::try_new(Vec::new(), make(Vec::new()).schema_ref())?;
    let batches = stream::iter(batches).map(move |pieces| {
        let make = make.clone();
        tokio::task::spawn_blocking(move || make(pieces))
    });
    let mut batches = batches.buffered(BATCHES_AT_ONCE);
    while let Some(batch) = batches.next().await {
        writer.write(&batch?)?;
        socket.write_all(writer.get_ref()).await?;
        writer.get_mut().clear();
    }
    Ok(socket.write_all(&writer.into_inner()?).await?)
}
