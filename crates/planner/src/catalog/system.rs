//! The schema `system`: the swarm's boards, sites, alerts and running statements, as tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_swarm::running::Statement;
use apiary_swarm::{Board, NodeState};
use apiary_table::{Alert, Error as TableError, Tables, View};
use arrow::array::{
    ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use chrono::{DateTime, Utc};
use futures::{StreamExt, stream};

pub use crate::sql::system::{SCHEMA, SystemTable};
use crate::sql::{Needs, origin_of_webhook};

const CONCURRENT_READS: usize = 16;

pub(super) async fn read(
    table: SystemTable,
    tables: &Tables,
    needs: &Needs,
) -> Result<RecordBatch> {
    let member = tables.member();
    let columns = match table {
        SystemTable::Alerts => alerts(tables).await?,
        SystemTable::Boards => {
            boards(&member.boards_as_last_heard().await.map_err(TableError::from)?)
        }
        SystemTable::Queries => queries(&match &needs.running {
            Some((register, viewer)) => register.seen_by(viewer).await?,
            None => Vec::new(),
        }),
        SystemTable::Sites => sites(&member.boards().await.map_err(TableError::from)?),
    };
    let columns = columns.into_iter().map(|(name, values)| (name, values, true));
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}

type Columns = Vec<(&'static str, ArrayRef)>;

fn boards(all: &[Board]) -> Columns {
    vec![
        ("name", texts(all, |it| Some(it.host.name.clone()))),
        ("site", texts(all, |it| Some(it.site.clone()))),
        ("state", texts(all, |it| Some(it.state.to_string()))),
        ("address", texts(all, |it| it.host.address.clone())),
        ("url", texts(all, |it| it.host.url.clone())),
        ("build", texts(all, |it| Some(it.build.to_string()))),
        ("disk_bytes", numbers(all, |it| it.host.disk_bytes)),
        ("disk_free_bytes", numbers(all, |it| it.host.disk_free_bytes)),
        ("started", times(all, |it| it.started)),
        ("last_heard", times(all, |it| it.last_heard)),
        ("node", texts(all, |it| Some(it.node.to_string()))),
    ]
}

fn queries(all: &[Statement]) -> Columns {
    let fractions = |pick: fn(&Statement) -> Option<f64>| -> ArrayRef {
        Arc::new(Float64Array::from_iter(all.iter().map(pick)))
    };
    vec![
        ("id", texts(all, |it| Some(it.id.to_string()))),
        ("token", texts(all, |it| it.token.clone())),
        ("query", texts(all, |it| it.sql.clone())),
        ("seconds", fractions(|it| Some(it.seconds))),
        ("progress", fractions(|it| it.measure.progress)),
        ("read_bytes", numbers(all, |it| Some(it.measure.read_bytes))),
        ("started", times(all, |it| DateTime::from_timestamp_millis(it.started_ms))),
        ("door", texts(all, |it| Some(it.door.clone()))),
        ("node", texts(all, |it| Some(it.id.node.to_string()))),
        ("query_id", texts(all, |it| it.query_id.clone())),
        ("pid", numbers(all, |it| it.pid.try_into().ok())),
    ]
}

fn sites(boards: &[Board]) -> Columns {
    let mut sites = BTreeMap::<&str, (u64, Vec<&str>)>::new();
    for board in boards {
        let (alive, down) = sites.entry(&board.site).or_default();
        match board.state {
            NodeState::Alive => *alive += 1,
            NodeState::Expired | NodeState::Left => down.push(&board.host.name),
        }
    }
    let all = &Vec::from_iter(sites);
    vec![
        ("site", texts(all, |(site, _)| Some((*site).to_owned()))),
        ("alive", numbers(all, |(_, (alive, _))| Some(*alive))),
        ("down", numbers(all, |(_, (_, down))| Some(down.len() as u64))),
        ("boards_down", texts(all, |(_, (_, down))| (!down.is_empty()).then(|| down.join(", ")))),
    ]
}

async fn alerts(tables: &Tables) -> Result<Columns> {
    let names = tables.names().await?;
    let names = Vec::from_iter(names.iter().filter(|it| Alert::name_in(it).is_some()).cloned());
    let read = |name| async move { tables.snapshot(&name).await };
    let mut snapshots = stream::iter(names).map(read).buffered(CONCURRENT_READS);
    let all = &mut Vec::new();
    while let Some(snapshot) = snapshots.next().await {
        let snapshot = match snapshot {
            Err(TableError::NotFound(_)) => continue,
            snapshot => snapshot?,
        };
        if let Some(View { alert: Some(alert), query, .. }) = snapshot.definition().view() {
            all.push((
                Alert::name_in(snapshot.name()).map(str::to_owned),
                alert.clone(),
                query.clone(),
            ));
        }
    }
    Ok(vec![
        ("name", texts(all, |(name, ..)| name.clone())),
        ("status", texts(all, |(_, it, _)| Some(it.state.status.to_string()))),
        ("since", times(all, |(_, it, _)| it.state.since)),
        ("undelivered", numbers(all, |(_, it, _)| Some(it.state.undelivered.len() as u64))),
        ("every_seconds", numbers(all, |(_, it, _)| Some(it.every.as_secs()))),
        ("webhook_host", texts(all, |(_, it, _)| origin_of_webhook(&it.webhook))),
        ("query", texts(all, |(.., query)| Some(query.clone()))),
    ])
}

fn texts<T>(rows: &[T], pick: impl Fn(&T) -> Option<String>) -> ArrayRef {
    Arc::new(StringArray::from_iter(rows.iter().map(pick)))
}

fn numbers<T>(rows: &[T], pick: impl Fn(&T) -> Option<u64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter(rows.iter().map(|row| Some(pick(row)? as i64))))
}

fn times<T>(rows: &[T], pick: impl Fn(&T) -> Option<DateTime<Utc>>) -> ArrayRef {
    let micros = rows.iter().map(|row| Some(pick(row)?.timestamp_micros()));
    Arc::new(TimestampMicrosecondArray::from_iter(micros).with_timezone("UTC"))
}
