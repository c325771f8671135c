//! A large rewrite in *pieces*, one for each file, which any node can make.
//!
//! Only the making of files moves. The node that has the statement commits them as it would its own, and the ledger
//! judges that as ever: the files that they stand for must still be live. A piece follows from one file, which never
//! changes, and from the change's [`Fingerprint`]. So it is right whoever made it, when, and for which attempt.
//!
//! Several attempts may offer the same piece, and none knows what became of the others' offers. So **only the collector
//! deletes the files of a piece** that may have a [receipt](super::receipts).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use futures::channel::mpsc;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::delete::Fate;
use super::receipts::{Fingerprint, Receipt, Receipts};
use super::{Condition, Deletion, rewriting_bytes};
use crate::commit::overseer;
use crate::data_file::Replacing;
use crate::definition::{Conversion, new_id};
use crate::delta::actions::Add;
use crate::idempotency::digest;
use crate::name::leading_version;
use crate::recovery::repair::given_up::path_hash;
use crate::table::Table;
use crate::{
    Alteration, Append, ColumnChange, Contents, DataFile, Definition, Error, IdempotencyKey,
    OnMatch, Pin, Result, Snapshot, Tables, Version,
};

const CONCURRENT_FILES: usize = 16;
const CONCURRENT_RECEIPTS: usize = 32;

/// Makes the new rows of an `UPDATE` of some old ones. It may block.
pub type Assignment = Arc<dyn Fn(RecordBatch) -> Result<RecordBatch> + Send + Sync>;

/// What is to be done to each file.
pub enum Remaking {
    /// The matching rows are deleted, or updated if there is an assignment.
    Rows(Arc<dyn Condition>, Option<Assignment>),
    /// As by [`Tables::change_columns`].
    Columns(Vec<ColumnChange>, Box<Alteration>),
}

/// What becomes of one file.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Piece {
    Kept,
    Replaced {
        /// The rows that remain, in the same order, unless none does.
        copy: Option<Add>,
        new_rows: Vec<Add>,
    },
}

impl Piece {
    pub(crate) fn files(&self) -> impl Iterator<Item = &Add> {
        let (copy, new_rows) = match self {
            Piece::Kept => (None, &[][..]),
            Piece::Replaced { copy, new_rows } => (copy.as_ref(), &new_rows[..]),
        };
        copy.into_iter().chain(new_rows)
    }
}

/// The pieces that one attempt at a statement has gathered. They stay in the bucket at least while this lives.
#[derive(Debug)]
pub struct Pieces {
    table: Arc<Table>,
    receipts: Receipts,
    /// The base version from which they are held, if the statement has an id under which another attempt could use them.
    held_from: Option<Version>,
    /// By the key of the file that each is of.
    gathered: BTreeMap<String, Piece>,
    _pin: Pin,
}

impl Tables {
    /// Begins to gather pieces for the files of `snapshot`, or of later ones.
    pub async fn begin_pieces(
        &self,
        snapshot: &Snapshot,
        query_id: Option<&str>,
        fingerprint: Fingerprint,
    ) -> Result<Pieces> {
        let (name, env) = (snapshot.name(), self.member().bucket().env());
        let table = self.table(name);
        // A transaction's view is numbered as a version that is yet to come.
        let newest = table.partial_latest().await?.next.previous().unwrap_or_default();
        let pinned = newest.min(snapshot.version());
        let receipts = Receipts {
            table: name.clone(),
            statement: match query_id {
                Some(id) => IdempotencyKey::name_of_statement(id),
                None => *new_id(env).as_bytes(),
            },
            // Whatever is made for a table fits it for as long as it has the same id.
            fingerprint: digest(&[&fingerprint, snapshot.definition().id.as_bytes()]),
            attempt: env.random_u64(),
        };
        let held_from = query_id.map(|_| pinned.next());
        if let Some(version) = held_from {
            receipts.hold(&table, version).await?;
        }
        let (_pin, gathered) = (Pin::soon(self.member(), name, pinned), BTreeMap::new());
        Ok(Pieces { table, receipts, held_from, gathered, _pin })
    }

    /// Makes a piece of each of the files of `snapshot` that have these `keys`, unless it has a sound one, and leaves its receipt.
    pub async fn make_pieces(
        &self,
        snapshot: &Snapshot,
        keys: &[String],
        remaking: Remaking,
        receipts: &Receipts,
    ) -> Result<()> {
        let (table, before) = (self.table(snapshot.name()), snapshot.definition());
        let files = Vec::from_iter(keys.iter().filter_map(|key| snapshot.file(key)));
        // After this, no upload has a base version below what the statement has pinned.
        let state = table.partial_latest().await?;
        let deletion = Deletion::new(self, snapshot.name(), usize::MAX).await?;
        let (at_once, _claim) = match &remaking {
            Remaking::Rows(_, Some(_)) => {
                let each = files.iter().map(|it| rewriting_bytes(it, before)).max().unwrap_or(1);
                let at_once = (deletion.memory_bytes() / each / 2).clamp(1, CONCURRENT_FILES);
                (at_once, Some(self.memory().claim(self.memory().writer_bytes().min(each))))
            }
            _ => (CONCURRENT_FILES, None),
        };
        let make = async |file: &Arc<DataFile>| {
            if let Some(receipt) = receipts.read(&table, &state, file).await? {
                if receipts.has_vouched_for(&receipt) {
                    return Ok(());
                } else if deletion.is_sound(&receipt.piece, before).await? {
                    return receipts.write(&table, file, receipt).await;
                }
            }
            let piece = match &remaking {
                Remaking::Rows(condition, set) => {
                    deletion.change_rows(file, before, condition.clone(), set.as_ref()).await?
                }
                Remaking::Columns(changes, alteration) => {
                    // No file names the id of its table.
                    let after =
                        before.changed(changes, alteration, new_id(table.ledger.bucket.env()))?;
                    let conversion = Arc::new(Conversion::new(before.clone(), after));
                    let (_, mut copy) = deletion.convert(file.clone(), &conversion).await?;
                    Piece::Replaced { copy: copy.add.take(), new_rows: Vec::new() }
                }
            };
            receipts.write(&table, file, Receipt { piece, vouchers: Vec::new() }).await
        };
        let making = Vec::from_iter(files.into_iter().map(&make));
        stream::iter(making).buffer_unordered(at_once).try_collect().await
    }
}

impl Deletion {
    /// Whether each file of `piece` is there, and has its checksum. Summaries and copies by series can be made again.
    async fn is_sound(&self, piece: &Piece, definition: &Definition) -> Result<bool> {
        for add in piece.files() {
            let file = Arc::new(DataFile::new(&self.swapper.table.ledger.table, add.clone())?);
            let _memory = self.room_for(&file, definition).await;
            match Contents::fetch(&self.swapper.bulk, file).await {
                Ok(Some(_)) => {}
                Err(error) if !error.is_damage() => return Err(error),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    async fn change_rows(
        &self,
        file: &Arc<DataFile>,
        definition: &Arc<Definition>,
        condition: Arc<dyn Condition>,
        assignment: Option<&Assignment>,
    ) -> Result<Piece> {
        let (deleted, mut old_rows) = mpsc::channel(0);
        let (table, writer) = (&self.swapper.table, &self.swapper.writer);
        let update = async {
            let Some(assignment) = assignment else { return Ok(Vec::new()) };
            let mut append = Append::new(table.clone(), writer.clone(), definition.clone());
            append.on_match(OnMatch::Fail);
            append.keep_within(table.common.memory().writer_bytes());
            append.replacing = Some(Replacing::Updated(vec![path_hash(file.path())]));
            append.is_bulk = true;
            while let Some(rows) = old_rows.next().await {
                let (env, assign) = (table.ledger.bucket.env(), assignment.clone());
                append.push(env.compute_at_low_priority(move || assign(rows)).await?).await?;
            }
            append.flush().await?;
            Ok(append.finish().await?.files)
        };
        let delete = self.judge(file, definition, condition, assignment.map(|_| deleted));
        let (mut new_rows, (_, fate)) = tokio::try_join!(biased; update, delete)?;
        let mut copy = match fate {
            Fate::Kept => return Ok(Piece::Kept),
            Fate::Dropped => None,
            Fate::Replaced(copy) => Some(copy),
        };
        let rows = copy.iter().chain(&new_rows).map(|it| Ok(it.file()?.rows));
        if assignment.is_some() && rows.sum::<Result<u64>>()? != file.rows {
            return Err(Error::internal("an UPDATE changed the number of rows"));
        }
        Ok(Piece::Replaced {
            copy: copy.as_mut().and_then(|it| it.add.take()),
            new_rows: new_rows.iter_mut().filter_map(|it| it.add.take()).collect(),
        })
    }
}

impl Pieces {
    /// What a node needs to make more of them.
    pub fn receipts(&self) -> &Receipts {
        &self.receipts
    }

    /// Whether there is one for `file`.
    pub fn has(&self, file: &DataFile) -> bool {
        self.gathered.contains_key(&file.key)
    }

    /// Whether `snapshot` has every file that they replace.
    pub fn are_all_of(&self, snapshot: &Snapshot) -> bool {
        let is_of_it = |(key, piece): (&String, &Piece)| {
            matches!(piece, Piece::Kept) || snapshot.file(key).is_some()
        };
        self.gathered.iter().all(is_of_it)
    }

    /// Counts `files` as what is left to do, wherever the statement's progress is shown.
    pub fn expect(&self, files: &[Arc<DataFile>]) {
        overseer::expect_to_read(files);
    }

    /// Gathers those that this attempt's tasks have made or checked for `files`.
    pub async fn gather(&mut self, files: &[Arc<DataFile>]) -> Result<()> {
        let (table, receipts) = (self.table.clone(), self.receipts.clone());
        let state = table.partial_latest().await?;
        let (table, receipts, state) = (&table, &receipts, &state);
        let read =
            |file| async move { Result::Ok((file, receipts.read(table, state, file).await?)) };
        let files = files.iter().map(|file| &**file).filter(|file| !self.has(file));
        let mut read =
            stream::iter(Vec::from_iter(files.map(read))).buffer_unordered(CONCURRENT_RECEIPTS);
        while let Some((file, receipt)) = read.try_next().await? {
            if let Some(Receipt { piece, .. }) = receipt.filter(|it| receipts.has_vouched_for(it)) {
                // The hold of the attempt that made it may have lapsed.
                let oldest = piece.files().filter_map(|it| leading_version(&it.path)).min();
                if let Some(oldest) = oldest.filter(|it| Some(*it) < self.held_from) {
                    receipts.hold(table, oldest).await?;
                    self.held_from = Some(oldest);
                }
                overseer::tell(|it| it.note_read(file.size_bytes));
                self.gathered.insert(file.key.clone(), piece);
            }
        }
        Ok(())
    }

    /// Fails with [`Error::KeyReused`] if another attempt has settled the statement, or it has been cancelled.
    pub async fn check_are_wanted(&self) -> Result<()> {
        match self.held_from.is_some() && self.table.has_used(self.receipts.statement).await? {
            true => Err(Error::KeyReused),
            false => Ok(()),
        }
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Piece> {
        self.gathered.values()
    }

    /// Each file of `snapshot` that has one, with it.
    pub(crate) fn of<'a>(
        &'a self,
        snapshot: &'a Snapshot,
    ) -> impl Iterator<Item = (&'a Arc<DataFile>, &'a Piece)> {
        self.gathered.iter().filter_map(|(key, piece)| Some((snapshot.file(key)?, piece)))
    }

    /// `condition`, for only the files that have none.
    pub(crate) fn for_the_rest(&self, condition: Arc<dyn Condition>) -> Arc<dyn Condition> {
        Arc::new(Rest { condition, done: self.gathered.keys().cloned().collect() })
    }
}

impl Drop for Pieces {
    /// Receipts that are left here are deleted by the collector.
    fn drop(&mut self) {
        let (table, receipts, has_id) =
            (self.table.clone(), self.receipts.clone(), self.held_from.is_some());
        let tidy = async move {
            if !has_id || table.has_used(receipts.statement).await? {
                table.ledger.bucket.delete(&Vec::from_iter(receipts.list(&table).await?)).await?;
            }
            Result::Ok(())
        };
        self.table.ledger.bucket.spawn(tidy).detach();
    }
}

struct Rest {
    condition: Arc<dyn Condition>,
    done: BTreeSet<String>,
}

impl Condition for Rest {
    fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<DataFile>> {
        let mut files = self.condition.candidates(snapshot);
        files.retain(|file| !self.done.contains(&file.key));
        files
    }

    fn test(&self, rows: &RecordBatch) -> Result<BooleanArray> {
        self.condition.test(rows)
    }
}
