//! What a table remembers of earlier loads, and so how much of a file is still to be sent.
//!
//! A file has [bookmarks](crate::load_record) under its contents, its name and its *opening*, and under its opening
//! together with its name. The opening is taken twice: as the bytes up to the end of the first row, which outlast a change
//! of columns or options, and as the values of that row, which outlast saving the file anew.
//!
//! The record of the same opening and name is the file's *own*, and a file that does not begin with it has been edited.
//! Any other counts if the file begins with its very bytes. A file that no record accounts for is new, unless it
//! [may overlap](super::load_overlap) what the table has.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use apiary_table::LostRows;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::try_join_all;
use tokio::runtime::Handle;

use super::client::{Ack, Batch, Client};
use super::count;
use super::load::MOST_BATCH_BYTES;
use super::load_lost::Choice;
use super::load_unsent::{File, groups_of, readable_rows};
use crate::load_record::overlap::Overlap;
use crate::load_record::places::{self, EMPTIED};
use crate::load_record::stored::Stored;
use crate::load_record::{Facts, LoadRecord, Standing, Step, Values};

/// What becomes of rows that the table has had.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(super) struct Repeats {
    /// Add a file's rows even if the same contents have been loaded into the table before.
    #[arg(long)]
    pub(super) again: bool,

    /// Where a new file has rows that the table has had, as a rolled log does, leave those out.
    #[arg(long, conflicts_with = "again")]
    pub(super) only_new: bool,

    /// Add a file's new rows even if the table has equal ones, as another sensor's may be.
    #[arg(long, conflicts_with_all = ["again", "only_new"])]
    pub(super) keep_equal: bool,

    /// Where a file goes on from a line that was loaded without its ending, delete the row that was made of that half.
    #[arg(long, conflicts_with = "again")]
    pub(super) replace_half_line: bool,

    /// Whether to send rows that the table lacks and may have had: a repair may have lost them, or they were deleted.
    #[arg(long, value_name = "WHAT", conflicts_with = "again")]
    pub(super) lost_rows: Option<Choice>,
}

pub(super) struct History {
    pub(super) client: Client,
    pub(super) table: String,
    /// See [`Standing::table`].
    table_id: String,
    pub(super) facts: Facts,
    pub(super) losses: Vec<LostRows>,
    /// See [`Standing::given_up`].
    pub(super) given_up: Vec<RangeInclusive<u64>>,
    /// The last version in which a load found the table empty, or 0.
    pub(super) emptied_in: u64,
    /// The version of the table as the load began, and whether that had no rows, nor any in a materialized view.
    pub(super) version: u64,
    pub(super) was_empty: bool,
    /// Whether `--id` was given.
    has_chosen_id: bool,
    pub(super) repeats: Repeats,
}

/// What the records say of one file.
#[derive(Default)]
pub(super) struct Known {
    /// The record from which to go on.
    pub(super) record: LoadRecord,
    /// The name under which its rows were loaded, if a record says.
    pub(super) loaded_as: Option<String>,
    /// Where its bookmarks are.
    pub(super) places: Vec<String>,
    /// The answers to batches that a repair had lost, and that have been sent again.
    pub(super) refilled: Vec<Ack>,
    /// Those to its new rows, if they lay among rows that the table had.
    pub(super) added: Vec<Ack>,
    /// What is wrong with the rows that were loaded, and has to stay so.
    pub(super) faults: Vec<anyhow::Error>,
}

/// A bookmark's place, and its standing.
type Bookmark = (String, Standing);

impl History {
    pub(super) async fn read(
        client: &Client,
        table: &str,
        has_chosen_id: bool,
        repeats: Repeats,
    ) -> Result<History> {
        let mut emptied = client.claim_bookmark((table, EMPTIED), &LoadRecord::default()).await?;
        let any_row = format!("SELECT 1 FROM \"{table}\" LIMIT 1");
        let answer = client.sql(&any_row, &client.fresh_id()).await?;
        if let Some(version) = answer.version().filter(|_| answer.rows == 0) {
            let empty = LoadRecord { version, ..LoadRecord::default() };
            client.replace_bookmark((table, EMPTIED), &empty).await?;
            emptied = client.claim_bookmark((table, EMPTIED), &empty).await?;
        }
        Ok(History {
            client: client.clone(),
            table: table.to_owned(),
            table_id: emptied.table,
            facts: emptied.facts,
            losses: emptied.losses,
            given_up: emptied.given_up,
            emptied_in: emptied.bookmark.version,
            version: answer.version().unwrap_or(0),
            was_empty: answer.rows == 0 && Some(emptied.bookmark.version) >= answer.version(),
            has_chosen_id,
            repeats,
        })
    }

    /// A pipe is known only by the id of its load, which names the trail of `fresh`.
    pub(super) async fn of_pipe(&self, fresh: LoadRecord) -> Result<Known> {
        let (place, Standing { last, .. }) =
            self.claim(places::of_id(&fresh.key_prefix), &fresh).await?;
        let loaded_as = Some(last.file.clone());
        Ok(Known { record: last.tracked(), loaded_as, places: vec![place], ..Known::default() })
    }

    /// Whether format 1, which sent nothing in bulk, has begun the file of a load that had the chosen id. Its record
    /// would be `in_bulk`, or else `in_turn`.
    pub(super) async fn was_begun_in_turn(
        &self,
        in_bulk: &LoadRecord,
        in_turn: &LoadRecord,
    ) -> Result<bool> {
        if !self.has_chosen_id
            || self.claim(in_bulk.contents.clone(), in_bulk).await?.1.last.has_begun()
        {
            return Ok(false);
        }
        let place = places::named(&places::of_id(&in_turn.key_prefix), "in turn");
        Ok(self.claim(place, in_turn).await?.1.last.has_begun())
    }

    /// Where to go on with `file`, which is left with the options that its rows show. `fresh` is its record if it is new.
    /// If it `may_overlap`, the table has rows that no record of it need account for.
    pub(super) async fn of_file(
        &self,
        file: &mut File,
        (fresh, id): (LoadRecord, &str),
        may_overlap: bool,
    ) -> Result<Known> {
        let name = &fresh.file.clone();
        let by_id = match self.has_chosen_id || self.repeats.again {
            true => Some(self.claim(places::of_id(id), &fresh).await?),
            false => None,
        };
        let under_id = by_id.as_ref().map(|(_, it)| match it.marked.is_complete {
            true => &it.marked,
            false => it.own(name),
        });
        let under_id = under_id.filter(|it| it.has_begun() || it.is_complete);
        if let Some(whole) = under_id.filter(|it| it.is_complete || it.is_bulk) {
            ensure!(whole.contents == fresh.contents, ID_IS_USED);
        }
        let by_contents = self.claim(fresh.contents.clone(), &fresh).await?;
        let same = if self.repeats.again { under_id } else { Some(&by_contents.1.marked) };
        let same = same.filter(|it| it.has_begun() && (it.is_complete || it.is_bulk)).cloned();
        if let Some(same) = same.as_ref().filter(|it| it.is_complete && it.file == *name)
            && by_contents.1.gaps.is_empty()
            && self.losses.is_empty()
            && (same.is_bulk || !same.values_hash.is_empty())
            && by_id.as_ref().is_none_or(|(_, it)| it.marked.is_complete)
        {
            let loaded_as = Some(name.clone());
            return Ok(Known { record: same.clone(), loaded_as, ..Known::default() });
        }

        match file.run(|file| file.settled(false)).await {
            Err(_) if same.is_some() => {}
            settled => *file = settled?,
        }
        let [bytes, values] = file.run(|file| Ok(file.openings())).await?;
        let new = match &by_contents.1.last {
            theirs if fresh.is_bulk && !theirs.has_begun() => LoadRecord {
                file: name.clone(),
                contents: fresh.contents.clone(),
                ..theirs.blank()
            },
            _ => by_contents.1.shared_with(fresh.clone()),
        };
        let (by_values, by_bytes, own_by_bytes, by_name) = tokio::try_join!(
            self.claim(values.clone(), &new),
            self.claim(bytes.clone(), &new),
            self.claim(places::named(&bytes, name), &new),
            self.claim(places::of_name(name), &new),
        )?;
        let new = by_values.1.shared_with(new);
        let own_by_values = self.claim(places::named(&values, name), &new).await?;
        let new = match own_by_values.1.last.has_begun() && !new.is_bulk {
            true => new.at(&own_by_values.1.bookmark.blank()).forked(),
            false => own_by_values.1.shared_with(new),
        };
        let own = [&own_by_bytes, &own_by_values].map(|(_, it)| it.own(name));
        let own = own.into_iter().filter(|it| it.has_begun()).max_by_key(|it| it.version).cloned();
        let (alike, mut namesake) = (by_values.1.last.clone(), by_name.1.own(name).clone());
        let is_unknown = own.is_none() && same.is_none() && !namesake.has_begun();
        if is_unknown && may_overlap && self.compares() {
            namesake = self.with_other_line_ends(file, &new).await?.unwrap_or(namesake);
        }
        let mut bookmarks = vec![own_by_bytes, own_by_values, by_name, by_bytes, by_values];
        bookmarks.extend([Some(by_contents), by_id.clone()].into_iter().flatten());

        let mut known = Known::default();
        let earlier = if same.is_some() {
            same
        } else if let Some(under_id) = under_id.filter(|it| it.has_begun()) {
            let earlier = self.follow(under_id, file, &mut known).await?.context(ID_IS_USED)?;
            Some(self.longest(Some(earlier.clone()), &bookmarks, file).await?.unwrap_or(earlier))
        } else if self.repeats.again || self.is_set_back(own.as_ref(), &namesake, file).await? {
            None
        } else if let Some(own) = &own {
            match self.follow(own, file, &mut known).await? {
                Some(earlier) => self.longest(Some(earlier), &bookmarks, file).await?,
                None if self.has_primary_key() => None,
                None => bail!(
                    "it has been edited since {} of it went into {}, so nothing was sent. Delete those and \
                     give --again, or give the table a primary key",
                    count(own.rows, "row"),
                    self.table
                ),
            }
        } else {
            let earlier = if !self.repeats.keep_equal && self.is_torn(&alike, file).await? {
                // It has been renamed since half of its last line was loaded.
                self.follow(&alike, file, &mut known).await?
            } else if namesake.rows == 1 || namesake.rows > 0 && namesake.values_hash.is_empty() {
                // Half of a first line has another opening, and earlier releases knew none by its values.
                self.follow(&namesake, file, &mut known).await?
            } else {
                None
            };
            self.longest(earlier, &bookmarks, file).await?
        };

        if let Some(earlier) = &earlier {
            let gaps = bookmarks.iter().flat_map(|(_, it)| &it.gaps);
            let gaps = gaps.filter(|it| {
                it.start.key_prefix == earlier.key_prefix && it.end_row <= earlier.rows
            });
            for gap in BTreeMap::from_iter(gaps.map(|it| (it.start.batches, it))).into_values() {
                known.refilled.extend(self.refill(gap, file).await?);
            }
            self.make_good(earlier, file, &mut known).await?;
        }
        known.loaded_as = earlier.as_ref().map(|it| it.file.clone());
        let overlaps = match &earlier {
            Some(earlier) => {
                self.has_some_after(earlier, (file, &fresh)).await?
                    && !self.has_gone_on(earlier, &bookmarks).await?
            }
            None => false,
        };
        known.record = match earlier {
            Some(whole) if whole.is_complete => {
                let whole = LoadRecord { contents: fresh.contents, ..whole };
                known.record = self.note_copy(whole, &bookmarks, file).await?;
                return Ok(known);
            }
            Some(earlier) if overlaps => {
                let had = (earlier.rows, &LoadRecord::default());
                match self.past_overlap(new, file, had, &mut known).await? {
                    past if past.rows > earlier.rows => past.tracked(),
                    _ => earlier.continued_by(fresh, bookmarks.iter().map(|(_, it)| it)),
                }
            }
            Some(earlier) => earlier.continued_by(fresh, bookmarks.iter().map(|(_, it)| it)),
            None if self.repeats.again => {
                let start = by_id.as_ref().map_or(fresh.clone(), |(_, it)| it.shared_with(fresh));
                let base = own.filter(|own| !own.is_bulk && !start.is_bulk);
                start.based_on(base.unwrap_or_default())
            }
            None if may_overlap && self.compares() => {
                let had = (self.rows_alike(&alike, file).await?, &namesake);
                self.past_overlap(new, file, had, &mut known).await?.tracked()
            }
            None => new.tracked(),
        };
        known.record = std::mem::take(&mut known.record).after_namesake(&namesake);
        if known.loaded_as.is_none() || overlaps && known.faults.is_empty() {
            self.note_sound(&known.record).await?;
        }
        let is_astray = |it: &&Bookmark| !it.1.leads_to(&known.record);
        let astray = Vec::from_iter(bookmarks.iter().filter(is_astray).map(|it| it.0.clone()));
        self.note(&astray, &known.record).await?;
        known.places = bookmarks.into_iter().map(|(place, _)| place).collect();
        known.places.extend(by_id.is_none().then(|| places::of_id(id)));
        Ok(known)
    }

    /// The record that an earlier release left of a `new` file before it was saved anew. It left none under a name alone.
    async fn with_other_line_ends(
        &self,
        file: &File,
        new: &LoadRecord,
    ) -> Result<Option<LoadRecord>> {
        let Some(opening) = file.run(|file| Ok(file.other_opening())).await? else {
            return Ok(None);
        };
        let unused = LoadRecord { key_prefix: self.client.fresh_id(), ..new.blank() };
        let (_, standing) = self.claim(places::named(&opening, &new.file), &unused).await?;
        Ok(Some(standing.own(&new.file).clone()).filter(LoadRecord::has_begun))
    }

    /// Whether the first row of `file` has been edited since its `own` record, loaded so under its key, and set back.
    /// That record then no longer says what the table has. `namesake` is the last of its name, which may be another file's.
    async fn is_set_back(
        &self,
        own: Option<&LoadRecord>,
        namesake: &LoadRecord,
        file: &File,
    ) -> Result<bool> {
        let Some(own) = own.filter(|it| self.has_primary_key() && it.version < namesake.version)
        else {
            return Ok(false);
        };
        let (table, version) = (self.stored(&file.schema), self.version.max(namesake.version));
        let stored_row = move |file: &File| {
            let Some(rows) = readable_rows(file.parts(), &file.schema).next() else {
                return Ok(None);
            };
            let key = table.facts.primary_key.iter().map(|it| file.schema.index_of(it));
            let key =
                table.rounded(&rows.slice(0, 1))?.project(&key.collect::<Result<Vec<_>, _>>()?)?;
            let row = table.row_as_of(version, &key).ok().flatten();
            Ok(row.map(|it| Values::of_row(&it, 0)).filter(|it| *it != Values::of_row(&rows, 0)))
        };
        let Some(row) = file.run(stored_row).await? else { return Ok(false) };
        let unused = LoadRecord { key_prefix: self.client.fresh_id(), ..own.blank() };
        let (_, edited) = self.claim(places::named(&row, &own.file), &unused).await?;
        Ok(edited.last.has_begun() && edited.last.version > own.version)
    }

    /// Whether another load has meanwhile gone on from `earlier`, which one of `bookmarks` led to. This one will then
    /// find its first key taken, and begin again.
    async fn has_gone_on(&self, earlier: &LoadRecord, bookmarks: &[Bookmark]) -> Result<bool> {
        let Some((place, _)) = bookmarks.iter().find(|it| it.1.last.is_at(earlier)) else {
            return Ok(false);
        };
        let now = self.claim(place.clone(), earlier).await?.1.last;
        Ok(now.key_prefix == earlier.key_prefix && now.batches > earlier.batches)
    }

    /// The record from which `file` goes on, if it begins with the rows of `earlier`, which was made under its name.
    async fn follow(
        &self,
        earlier: &LoadRecord,
        file: &File,
        known: &mut Known,
    ) -> Result<Option<LoadRecord>> {
        let earlier = LoadRecord { is_complete: false, ..earlier.clone() };
        if earlier.rows == 0 || earlier.is_bulk {
            return Ok(None);
        } else if file.begins_with(&earlier).await? {
            return Ok(Some(earlier));
        }
        ensure!(
            !file.input.has_left_a_line()
                || file.first_rows(earlier.rows, &earlier).await?.is_some(),
            "a line that was loaded is still being written, so nothing was sent. Load it again later"
        );
        let record = earlier.clone();
        if let Some(line) = file.run(move |file| Ok(file.half_line(&record))).await? {
            return self.mend(line, earlier, file, known).await;
        } else if self.has_primary_key() {
            // No row is doubled then, and an equal one may be there to undo a correction.
            return Ok(None);
        }
        let Some(found) = file.first_rows(earlier.rows, &earlier).await? else { return Ok(None) };
        if !earlier.values_hash.is_empty() {
            return Ok((found.values_hash == earlier.values_hash).then_some(found));
        }
        // Only the table has the values that an earlier release loaded.
        let mut table = self.stored(&file.schema);
        let overlap = file
            .run(move |file| {
                Overlap::of(groups_of(file.parts(), &file.schema), (0, None), &mut table)
            })
            .await?;
        Ok(overlap.vouches_for(earlier.rows).then_some(found))
    }

    /// The longest of the records that `file` begins with, which `own` is known to be one of.
    async fn longest(
        &self,
        own: Option<LoadRecord>,
        bookmarks: &[Bookmark],
        file: &File,
    ) -> Result<Option<LoadRecord>> {
        let least_rows = own.as_ref().map_or(0, |it| it.rows);
        let mut longer = Vec::from_iter(bookmarks.iter().map(|(_, it)| &it.last));
        longer.retain(|it| it.rows > least_rows && !it.is_bulk && !self.repeats.again);
        // A file with a trail of its own is no copy of one on another. Earlier releases gave copies new trails.
        let is_apart = |it: &LoadRecord| {
            own.as_ref()
                .is_some_and(|own| own.key_prefix != it.key_prefix && !own.values_hash.is_empty())
        };
        longer.retain(|it| !is_apart(it) || it.values_hash.is_empty());
        longer.sort_by_key(|it| Reverse((it.rows, it.version)));
        longer.dedup_by_key(|it| &it.sent_hash);
        for theirs in longer {
            let theirs = LoadRecord { is_complete: false, ..theirs.clone() };
            if file.begins_with(&theirs).await? {
                return Ok(Some(theirs));
            } else if own.as_ref().is_some_and(|own| own.key_prefix == theirs.key_prefix)
                && !self.has_primary_key()
                && let Some(found) = file.first_rows(theirs.rows, &theirs).await?
                && found.values_hash == theirs.values_hash
            {
                return Ok(Some(found));
            }
        }
        Ok(own)
    }

    /// A file of which the table has the `whole` sends nothing, but may grow or be saved anew later.
    async fn note_copy(
        &self,
        mut whole: LoadRecord,
        bookmarks: &[Bookmark],
        file: &File,
    ) -> Result<LoadRecord> {
        if whole.values_hash.is_empty() && !whole.is_bulk {
            whole = file.first_rows(whole.rows, &whole).await?.unwrap_or(whole);
        }
        let own = places::named(&bookmarks[3].0, &file.name());
        let is_behind = |(place, Standing { marked, last, .. }): &&Bookmark| {
            let is_own = [&own, &bookmarks[1].0].contains(&place);
            !last.has_begun()
                || is_own && marked.rows < whole.rows
                || last.sent_hash == whole.sent_hash && marked.values_hash != whole.values_hash
        };
        let behind = Vec::from_iter(bookmarks.iter().filter(is_behind).map(|it| it.0.clone()));
        if !behind.is_empty() {
            self.finish(&behind, whole.clone()).await?;
        }
        Ok(whole)
    }

    pub(super) fn stored(&self, schema: &SchemaRef) -> Stored {
        let client = self.client.clone();
        let ask = move |sql: &str, read: &mut dyn FnMut(RecordBatch) -> Result<()>| {
            let mut answer = Handle::current().block_on(client.sql(sql, &client.fresh_id()))?;
            answer.batches()?.try_for_each(|batch| read(batch?))?;
            Ok(answer.version().unwrap_or(0))
        };
        Stored {
            ask: Box::new(ask),
            table: self.table.clone(),
            schema: schema.clone(),
            facts: self.facts.clone(),
            version: 0,
            as_of: None,
        }
    }

    /// The bookmark at `place`, which is `first` unless there was one.
    pub(super) async fn claim(&self, place: String, first: &LoadRecord) -> Result<Bookmark> {
        let standing = self.client.claim_bookmark((&self.table, &place), first).await?;
        for record in [&standing.marked, &standing.last] {
            ensure!((1..=MOST_BATCH_BYTES).contains(&record.batch_bytes), "its record is wrong");
        }
        Ok((place, standing))
    }

    pub(super) fn has_primary_key(&self) -> bool {
        !self.facts.primary_key.is_empty()
    }

    /// Commits `batch` through `client`, with the `record` that then stands.
    pub(super) async fn commit(
        &self,
        client: &Client,
        batch: Batch,
        record: &LoadRecord,
    ) -> Result<Ack> {
        let batch = batch.with_step(&Step::new(&self.table_id, record))?;
        client.write(&self.table, &record.key_of(record.batches - 1), &batch).await
    }

    /// Moves the bookmarks at `places` to the `record` of a file's last row.
    pub(super) async fn finish(&self, places: &[String], record: LoadRecord) -> Result<()> {
        self.note(places, &record.completed()).await
    }

    pub(super) async fn note(&self, places: &[String], record: &LoadRecord) -> Result<()> {
        let note = |place| self.client.replace_bookmark((&self.table, place), record);
        let noted = try_join_all(places.iter().map(|place| note(place))).await;
        noted.map(drop).context("cannot record the load's progress")
    }
}

pub(super) const ID_IS_USED: &str = "this --id was already used for other contents of it, so nothing was sent. If it \
                          has only grown, load it without --id";
