//! `INSERT`.

use apiary_exec::error::{Error, Result};
use apiary_exec::runtime::Class;
use apiary_exec::runtime::rewrites::Rewrites;
use apiary_planner::sql::{Needs, OnConflict, Source};
use apiary_table::{Ack, Append, IdempotencyKey, Snapshot, TableName, Workspace};
use arrow::array::{RecordBatch, new_null_array};
use futures::future::OptionFuture;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};

use super::provenance::{Passages, Sources, find_passages};
use super::returning::Returning;
use super::{Report, target};
use crate::engine::Engine;
use crate::request::{Answer, Request};
use crate::worker::Permit;

impl Engine {
    /// The rows go to files of their own as they come, and one commit makes all of them visible.
    #[expect(clippy::too_many_arguments, reason = "each is needed once, and none belong together")]
    pub(super) async fn insert(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        table: &TableName,
        source: Source,
        on_conflict: Option<OnConflict>,
        key: Option<IdempotencyKey>,
        permit: Permit,
        report: &mut Report,
    ) -> Result<Ack> {
        self.fix_now(request, &permit);
        let Needs { tables, past, .. } = &source.needs;
        let reads_others = !past.is_empty() || tables.keys().any(|it| it != table);
        // An upsert merges rows too.
        let passages = match reads_others && on_conflict.is_none() {
            true => {
                let find = async {
                    let (catalog, _) =
                        self.pin_for_rewrite(request, &source, &permit, None).await?;
                    let columns = target(&catalog, table)?.definition().shown().schema.clone();
                    find_passages(request, (&source, &catalog), &columns, &permit).await
                };
                Box::pin(find).await
            }
            false => Ok(Passages::new()),
        };
        let rule =
            self.plan_conflict_rule(request, table, on_conflict, &source.needs, &permit).await?;
        let returning = Returning::new(source.returning.clone());
        let client = permit.client().clone();
        let (earlier, planned) = tokio::join!(
            self.earlier(request, rewrites),
            self.plan(request, rewrites, source, &permit, None, None)
        );
        let earlier = earlier?;
        let is_earlier = earlier.is_some();
        let (snapshot, planned) = match planned {
            Ok(planned) => (target(&planned.0, table)?.clone(), Ok(planned)),
            Err(error) if earlier.is_none() => return Err(error),
            Err(error) => (self.tables.snapshot(table).await?, Err(error)),
        };
        let sources = match &planned {
            Ok((catalog, _)) => {
                Sources::of_insert(catalog, &snapshot.definition().shown().schema, &passages?)
            }
            Err(_) => Sources::default(),
        };
        let mut append = match &request.transaction {
            Some(transaction) => transaction.append(&snapshot).await?,
            None => self.tables.append(&snapshot).await?,
        };
        request.scope.limit(&mut append);
        append.on_match(rule.for_table(table, snapshot.definition())?);
        let Answer { versions, stream, .. } =
            self.run(request, rewrites, earlier, planned, permit, async { Ok(()) }).await?;
        let fit =
            |rows| if is_earlier { in_columns_of(&snapshot, rows, rewrites) } else { Ok(rows) };
        let as_stored = |rows| Ok(snapshot.definition().as_stored(returning.note(rows)?)?);
        let stream = stream.map(|rows| fit(rows?).and_then(as_stored)).boxed();
        let _workspace = self.fill(&mut append, stream).await?;
        let transaction = request.transaction.clone().unwrap_or_else(|| self.tables.transaction());
        let sources = if append.rows() > 0 { sources.at_versions(&versions) } else { Vec::new() };
        let inheritance =
            Box::pin(transaction.inheritance((table, snapshot.definition()), sources)).await?;
        report.versions = versions;
        if returning.is_wanted() {
            let permit = client.admit(Class::Light).await?;
            report.returned = returning.answer(request, &snapshot, &permit).await?;
        }
        let admit = client.admit(Class::Light);
        if request.transaction.is_some() {
            let hold = async {
                Ok(match inheritance {
                    Some(it) => Box::pin(transaction.insert_copies(&snapshot, append, it)).await?,
                    None => transaction.insert(&snapshot, append).await?,
                })
            };
            let rows = rule.during(admit, hold).await?;
            return Ok(Ack { version: snapshot.version(), rows });
        }
        let commit =
            rule.during(admit, async { Ok(append.commit_copies(inheritance, key).await?) });
        // Its query may have been over too soon for other nodes to hear of it.
        match &self.swarm {
            Some(swarm) => swarm.follow_work(request, commit).await,
            None => commit.await,
        }
    }

    /// Pushes all `rows`. Once they need a file, they queue for its memory as other writes do.
    /// A client or a query may take any time over them, so they give it back when another write waits.
    pub async fn fill(
        &self,
        append: &mut Append,
        mut rows: BoxStream<'_, Result<RecordBatch>>,
    ) -> Result<Option<Workspace>> {
        let (memory, mut workspace, mut decoded_bytes) =
            (self.tables.memory(), None::<Workspace>, 0);
        let overhead_bytes = append.definition().writer_overhead_bytes();
        loop {
            let wanted = workspace.as_ref().map(|it| it.until_wanted(self.bucket.env()));
            let next = tokio::select! {
                biased;
                Some(()) = OptionFuture::from(wanted) => None,
                next = rows.try_next() => Some(next?),
            };
            let Some(next) = next else {
                append.flush().await?;
                (workspace, decoded_bytes) = (None, 0);
                continue;
            };
            let Some(batch) = next else { break };
            if workspace.is_none() && !append.stays_inline_with(std::slice::from_ref(&batch)) {
                let bytes = memory.writer_bytes().max(overhead_bytes);
                workspace = Some(memory.workspace(self.bucket.env(), bytes).await);
                append.keep_within(memory.writer_bytes());
            }
            decoded_bytes += batch.get_array_memory_size();
            append.push(batch).await?;
        }
        if let Some(workspace) = &mut workspace {
            workspace.shrink_to(append.definition().writer_bytes_for(decoded_bytes));
        }
        Ok(workspace)
    }
}

/// The rows of a job are laid out for the table as an earlier attempt saw it. The columns that have
/// been added since are NULL. If the others differ, the job is given up for another.
fn in_columns_of(table: &Snapshot, rows: RecordBatch, rewrites: &Rewrites) -> Result<RecordBatch> {
    let (ours, theirs) = (table.definition().shown().schema.fields(), rows.schema_ref().fields());
    let mut pairs = ours.iter().zip(theirs);
    if theirs.len() > ours.len()
        || pairs.any(|(a, b)| (a.name(), a.data_type()) != (b.name(), b.data_type()))
    {
        rewrites.abandon_versions();
        return Err(Error::outlasted(format!(
            "the columns of table {} were changed meanwhile",
            table.name()
        )));
    }
    let added =
        ours[theirs.len()..].iter().map(|it| new_null_array(it.data_type(), rows.num_rows()));
    let columns = rows.columns().iter().cloned().chain(added);
    Ok(RecordBatch::try_from_iter(ours.iter().map(|field| field.name()).zip(columns))?)
}
