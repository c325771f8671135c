//! Bodies that are files or parts of files, and are committed with their [records](crate::load_record).

use std::sync::Arc;

use apiary_bucket::Task;
use apiary_query::{Request, Scope};
use apiary_table::{Ack, Definition, TableName, Version};
use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::{Error, Ingest, Prepared};
use crate::formats::decode::{self, Source};
use crate::load_record::overlap::{Overlap, Seam};
use crate::load_record::stored::{Stored, in_groups};
use crate::load_record::{Facts, LoadRecord, Standing, Step, USUAL_BATCH_BYTES, Values, places};
use crate::server::loaded::{Admission, Loaded};
use crate::server::memory::Reservation;

/// A file's rows are looked for in groups of this size, which with their hashes take up to so much.
const GROUP_BYTES: usize = 1 << 20;
const COMPARING_BYTES: usize = 16 * GROUP_BYTES;

/// What is known of a file once it has been read through.
#[derive(Default)]
struct Survey {
    first_row: String,
    values: Values,
}

/// What the records say that a table has had of a file.
enum Had {
    /// So many of its first rows.
    Beginning(u64),
    /// Only another file of its name, if even that.
    Namesake(Box<LoadRecord>),
}

impl Ingest {
    /// Commits a batch of `apiary load`.
    pub(super) async fn write_step(
        &self,
        table: &TableName,
        step: &Step,
        body: &Prepared,
        reservation: &Mutex<Reservation>,
    ) -> Result<Ack, Error> {
        let loaded = Loaded::read(&self.tables, table).await?;
        let ack = match loaded.admit(step).await? {
            Admission::New(key) => self.write_rows(table, body, Some(key), reservation).await?,
            Admission::Repeated(ack) => ack,
        };
        match loaded.has_lost(ack.version.0) {
            true => Err(apiary_table::Error::KeyReused.into()),
            false => Ok(ack),
        }
    }

    /// Commits the rows of a whole file called `name` that the table has not had, or all of them `again`.
    /// Each sending of one upload has the same `key`.
    pub(super) async fn write_file(
        &self,
        table: &TableName,
        (name, again, key): (String, bool, String),
        body: &Prepared,
        reservation: &Mutex<Reservation>,
    ) -> Result<Ack, Error> {
        let (mut loaded, snapshot) =
            (Loaded::read(&self.tables, table).await?, self.tables.snapshot(table).await?);
        if snapshot.rows() == 0 {
            loaded.note_empty(snapshot.version().0).await?;
        }
        let (definition, sent_bytes) =
            (loaded.loads.definition().shared_as_shown(), body.source.bytes() as u64);
        let Survey { first_row, values } = self.survey(&body.source, definition, u64::MAX).await?;
        if values.rows == 0 {
            return self.write_rows(table, body, None, reservation).await;
        }
        let contents = self.hash_of_first(sent_bytes, &body.source).await;
        let named = places::named(&first_row, &name);
        let mut bookmarks = vec![contents.clone(), first_row, named];
        let mut start = LoadRecord {
            file: name.clone(),
            key_prefix: key.clone(),
            batch_bytes: USUAL_BATCH_BYTES,
            contents,
            ..LoadRecord::default()
        }
        .tracked();
        let mut standings = Vec::new();
        for place in &bookmarks {
            let standing = loaded.claim(place, &start).await?;
            if !again {
                start = standing.shared_with(start);
                standings.push(standing);
            } else if standing.last.key_prefix != key && !standing.last.is_bulk {
                start = start.based_on(standing.last);
            }
        }
        // Of the bookmarks of earlier releases, only that of its name leads to a file that has grown.
        let mut namesake = LoadRecord::default();
        if let Some(bookmark) = loaded.bookmark(&places::of_name(&name)).await? {
            let standing = loaded.standing(bookmark).await?;
            namesake = standing.own(&name).clone();
            standings.push(standing);
        }
        if let Some(earlier) = self.beginning((&name, &body.source), definition, &standings).await?
        {
            if earlier.rows >= values.rows && earlier.key_prefix == key {
                return Ok(Ack { version: Version(earlier.version), rows: earlier.rows });
            } else if earlier.rows >= values.rows {
                return Err(match loaded.may_lack_rows_of(&earlier).await? {
                    true => Error::MayLack(earlier.file),
                    false => Error::LoadedBefore(earlier.file),
                });
            }
            let had = Had::Beginning(earlier.rows);
            start = earlier.continued_by(start, &standings);
            if definition.options.primary_key.is_empty()
                && self.seems_had((table, definition), &body.source, had).await?
                && !is_committed(&loaded, &start).await?
            {
                return Err(Error::SeemsHad);
            }
        } else if !again
            && (snapshot.rows() > 0 || definition.last_expiry() > 0)
            && definition.options.primary_key.is_empty()
        {
            let had = Had::Namesake(namesake.clone().into());
            if self.seems_had((table, definition), &body.source, had).await?
                && !is_committed(&loaded, &start).await?
            {
                return Err(Error::SeemsHad);
            }
        }
        bookmarks.push(places::of_name(&name));
        try_join_all(bookmarks.iter().map(|place| loaded.note(place, &start))).await?;

        let earlier_rows = start.rows;
        let (batches, rows, sent_hash) = (start.batches + 1, values.rows, start.contents.clone());
        let record = values.noted_in(LoadRecord {
            batches,
            rows,
            earlier_rows,
            sent_bytes,
            sent_hash,
            found_at: None,
            ..start.after_namesake(&namesake)
        });
        let step = Step::new(&loaded.loads.place(""), &record);
        let source = Source::Rest(body.source.clone().into(), earlier_rows as usize);
        let rest = Prepared { source, scope: body.scope, title_lines: 0.into() };
        let body = if earlier_rows > 0 { &rest } else { body };
        let ack = self.write_step(table, &step, body, reservation).await?;
        let record = LoadRecord { version: ack.version.0, ..record }.completed();
        // The earlier bookmarks lead to it as well.
        let _ = try_join_all(bookmarks.iter().map(|place| loaded.note(place, &record))).await;
        Ok(ack)
    }

    /// The longest record that a file begins with, given the `standings` of its contents, its opening and its name.
    async fn beginning(
        &self,
        (name, source): (&str, &Source),
        table: &Arc<Definition>,
        standings: &[Standing],
    ) -> Result<Option<LoadRecord>, Error> {
        let [same, alike, named, others @ ..] = standings else { return Ok(None) };
        // Under a primary key no row is doubled, and an equal one may be there to undo a correction.
        let (own, has_key) = (named.own(name), !table.options.primary_key.is_empty());
        let mut records = vec![own, &same.marked, &same.last, &alike.last];
        records.extend(others.iter().map(|it| &it.last));
        records.sort_by_key(|it| std::cmp::Reverse(it.rows));
        for earlier in records.into_iter().filter(|it| it.rows > 0) {
            let around_its_end =
                text_of(source).get((earlier.sent_bytes as usize).saturating_sub(1)..);
            let is_within_a_line = |it: &[u8; 2]| !it.iter().any(|byte| b"\r\n".contains(byte));
            if !around_its_end.and_then(<[u8]>::first_chunk).is_some_and(is_within_a_line)
                && self.hash_of_first(earlier.sent_bytes, source).await == earlier.sent_hash
            {
                return Ok(Some(earlier.clone()));
            } else if !has_key {
                let values = self.survey(source, table, earlier.rows).await?.values;
                match (values.hash() == earlier.values_hash, earlier == own) {
                    (true, true) => return Ok(Some(earlier.clone())),
                    (false, false) => {}
                    _ => return Err(Error::Overlaps(earlier.file.clone())),
                }
            }
        }
        Ok(None)
    }

    /// Whether the table [may have had](Overlap::is_in_doubt) any of the rows of a file that no record accounts for.
    async fn seems_had(
        &self,
        (name, table): (&TableName, &Arc<Definition>),
        source: &Source,
        had: Had,
    ) -> Result<bool, Error> {
        let (engine, runtime) = (self.engine.clone(), Handle::current());
        let ask = move |sql: &str, read: &mut dyn FnMut(RecordBatch) -> anyhow::Result<()>| {
            let request = Request { sql: sql.to_owned(), scope: Scope::Read, ..Request::default() };
            let mut answer = runtime.block_on(engine.execute(request))?;
            while let Some(rows) = runtime.block_on(answer.stream.try_next())? {
                read(rows)?;
            }
            Ok(0)
        };
        let (schema, facts) = (table.schema.clone(), Facts::of(table));
        let mut stored = Stored {
            ask: Box::new(ask),
            table: name.to_string(),
            schema,
            facts,
            version: 0,
            as_of: None,
        };
        let (limits, source, table) = (self.limits_for(source), source.clone(), table.clone());
        let (needed_bytes, source) =
            self.run(move || (source.clone().memory_needed(limits), source)).await;
        let workspace =
            self.tables.memory().workspace(&self.env, 2 * needed_bytes + COMPARING_BYTES).await;
        let compare = move || {
            let _workspace = workspace;
            // It has been read through, so it has no bad row.
            let rows = || source.clone().decoder(&table, limits).map(|it| it.map_while(Result::ok));
            let groups = || anyhow::Ok(in_groups(rows()?, GROUP_BYTES));
            match had {
                Had::Beginning(rows) => Overlap::is_any_after(groups, rows, &mut stored),
                Had::Namesake(record) => {
                    let seam = Seam::find(groups()?, &record, &mut stored)?;
                    Ok(Overlap::of(groups()?, (0, seam), &mut stored)?.is_in_doubt())
                }
            }
        };
        // It waits for queries, and so takes no turn from those who decode.
        let compared = Task::from(self.compute.handle().spawn_blocking(compare)).await;
        compared.map_err(|error| Error::CannotCompare(format!("{error:#}")))
    }

    async fn hash_of_first(&self, bytes: u64, source: &Source) -> String {
        let first = text_of(source).slice(..source.bytes().min(bytes as usize));
        self.run(move || blake3::hash(&first).to_string()).await
    }

    /// Reads up to `most_rows` of `source`.
    async fn survey(
        &self,
        source: &Source,
        table: &Arc<Definition>,
        most_rows: u64,
    ) -> Result<Survey, decode::Error> {
        let (limits, source, table) = (self.limits_for(source), source.clone(), table.clone());
        let (needed_bytes, source) =
            self.run(move || (source.clone().memory_needed(limits), source)).await;
        let _workspace = self.tables.memory().workspace(&self.env, 2 * needed_bytes).await;
        let mut decoder = self.run(move || source.decoder(&table, limits)).await?;
        let mut survey = Survey::default();
        while survey.values.rows < most_rows {
            let read = move || {
                let outcome = decoder.next().map(|rows| rows.map(|it| survey.add(&it, most_rows)));
                (outcome, decoder, survey)
            };
            let outcome;
            (outcome, decoder, survey) = self.run(read).await;
            if outcome.transpose()?.is_none() {
                break;
            }
        }
        Ok(survey)
    }
}

/// Whether the batch after `start` has been committed meanwhile, as by an earlier sending of the same upload.
async fn is_committed(loaded: &Loaded, start: &LoadRecord) -> Result<bool, Error> {
    Ok(loaded.loads.committed::<LoadRecord>(&start.key_of(start.batches)).await?.is_some())
}

fn text_of(source: &Source) -> &Bytes {
    let Source::Body(.., body) = source else { unreachable!("a file is a whole body") };
    body
}

impl Survey {
    fn add(&mut self, rows: &RecordBatch, most_rows: u64) {
        if self.values.rows == 0 {
            self.first_row = Values::of_row(rows, 0);
        }
        let count = (most_rows - self.values.rows).min(rows.num_rows() as u64);
        self.values.add(&rows.slice(0, count as usize));
    }
}
