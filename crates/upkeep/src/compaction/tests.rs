//! The policy, on tables that are laid out by hand. `tests/rewrites` has it at work.
//!
//! A load leaves most of a cell's rows in one piece, and its late rows in many small ones. If those
//! are taken for strays they go to the era, whose files span months and are read by every question.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{DataFile, Result, Snapshot, SortedFile, TableName, Tables};
use arrow::array::{ArrayRef, RecordBatch, TimestampMicrosecondArray};

use super::cut::Cut;
use super::policy::{self, LeftOut, Merge, Sizes};
use super::span::{MICROS_PER_HOUR, Span};

const SIZES: Sizes = Sizes { merge_bytes: 4 << 20 };
/// Enough to be a bulk file, and to deserve a cell.
const MANY_ROWS: usize = 100_000;
/// Enough to be merged at once if they are strays, even during a load.
const LATE_PIECES: usize = 64;

struct Layout {
    tables: Tables,
    name: TableName,
    store: SimStore,
}

fn day(number: i64) -> Span {
    Span::around(24 * number, 24)
}

fn rows(cell: Span, count: usize) -> RecordBatch {
    let times = TimestampMicrosecondArray::from_value(cell.hours().start * MICROS_PER_HOUR, count);
    RecordBatch::try_from_iter([("ts", Arc::new(times.with_timezone("UTC")) as ArrayRef)]).unwrap()
}

impl Layout {
    async fn new() -> Result<Layout> {
        let store = SimStore::new(0, Profile::near());
        let config = MemberConfig { site: "shed".into(), heartbeat: None };
        let tables = Tables::new(Member::join(store.connect().0, config));
        let name = TableName::parse("readings")?;
        let options = BTreeMap::from([("time_column".into(), "ts".into())]);
        tables.create(&name, &rows(day(0), 0).schema(), &options, None).await?;
        Ok(Layout { tables, name, store })
    }

    async fn snapshot(&self) -> Result<Snapshot> {
        self.tables.snapshot(&self.name).await
    }

    async fn file_added_since(&self, before: &Snapshot) -> Result<Arc<DataFile>> {
        let after = self.snapshot().await?;
        Ok(after.files().find(|file| before.file(&file.key).is_none()).unwrap().clone())
    }

    /// Adds a file as it was written.
    async fn write(&self, cell: Span, count: usize) -> Result<Arc<DataFile>> {
        let before = self.snapshot().await?;
        let mut append = self.tables.append(&before).await?;
        append.push(rows(cell, count)).await?;
        append.commit(None).await?;
        self.file_added_since(&before).await
    }

    /// Adds a file that a merge has cut for `cell`.
    async fn piece(&self, cell: Span, count: usize) -> Result<Arc<DataFile>> {
        let written = self.write(cell, count).await?;
        let before = self.snapshot().await?;
        let (mut compaction, inputs) = self.tables.compact(&before, vec![written]).await?;
        let mut piece = SortedFile::new(before.definition(), Some(cell.hours()), None, 0)?;
        for input in inputs {
            input.batches()?.try_for_each(|batch| piece.write(&batch?))?;
        }
        compaction.add(piece).await?;
        compaction.commit().await?;
        self.file_added_since(&before).await
    }

    /// Adds the late rows of day 0, and then has the writers move on to another day.
    async fn add_late_rows_and_move_on(&self) -> Result<()> {
        for _ in 0..LATE_PIECES {
            self.piece(day(0), 5).await?;
        }
        self.store.leap(Duration::from_secs(120));
        self.piece(day(3), MANY_ROWS).await.map(drop)
    }

    /// The merges that are due, however long it has been since the last write.
    async fn plan(&self, taken: BTreeSet<String>) -> Result<Vec<Merge>> {
        let left_out = LeftOut { taken, ..LeftOut::default() };
        Ok(policy::plan(&self.snapshot().await?, SIZES, i64::MAX, &left_out))
    }
}

#[tokio::test(start_paused = true)]
async fn late_rows_wait_for_a_merge_that_has_the_rest_of_their_cell() -> Result<()> {
    let layout = Layout::new().await?;
    let most_of_the_cell = layout.piece(day(0), MANY_ROWS).await?;
    layout.add_late_rows_and_move_on().await?;

    let meanwhile = layout.plan([most_of_the_cell.key.clone()].into()).await?;
    assert!(meanwhile.is_empty(), "{meanwhile:?}");
    let [merge] = &layout.plan(BTreeSet::new()).await?[..] else { panic!("one merge is due") };
    assert_eq!((merge.cut, merge.inputs.len()), (Cut::Keep(day(0)), 1 + LATE_PIECES));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn late_rows_wait_for_the_rest_of_their_load_however_long_it_is_queued() -> Result<()> {
    let layout = Layout::new().await?;
    let queued = layout.write(day(0), MANY_ROWS).await?;
    layout.add_late_rows_and_move_on().await?;

    let merges = layout.plan(BTreeSet::new()).await?;
    let leaves_its_cell = |merge: &&Merge| merge.cut != Cut::Keep(day(0));
    let cut_anew: Vec<_> =
        merges.iter().filter(leaves_its_cell).flat_map(|it| &it.inputs).collect();
    assert_eq!(cut_anew, [&queued.key]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn cells_that_a_load_left_nearly_empty_are_gathered_without_another_write() -> Result<()> {
    let layout = Layout::new().await?;
    for number in 0..20 {
        layout.piece(day(number), 5).await?;
    }
    layout.piece(day(20), MANY_ROWS).await?;
    let [merge] = &layout.plan(BTreeSet::new()).await?[..] else { panic!("one merge is due") };
    assert_eq!((merge.cut, merge.inputs.len()), (Cut::Eras, 20));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_busy_table_merges_its_newest_files_once_they_are_worth_summarising() -> Result<()> {
    for (files, rows, is_due) in [(4, 16_000, true), (3, 30_000, false), (15, 4_000, false)] {
        let layout = Layout::new().await?;
        let mut now_ms = 0;
        for _ in 0..files {
            now_ms = layout.piece(day(0).era(), rows).await?.uploaded_ms();
        }
        let merges = policy::plan(&layout.snapshot().await?, SIZES, now_ms, &LeftOut::default());
        assert_eq!(merges.len(), usize::from(is_due), "{files} files of {rows} rows");
    }
    Ok(())
}
