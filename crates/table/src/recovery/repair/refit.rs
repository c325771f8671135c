//! Making the files that a repair keeps, and the table's definition, fit each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::Env;
use apiary_swarm::NodeId;
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;

use super::files::Inspector;
use super::plan::Plan;
use super::{LostFile, Overlap, SetAside};
use crate::definition::new_id;
use crate::delta::actions::Add;
use crate::ledger::Ledger;
use crate::name::{Origin, leading_version};
use crate::recovery::check::replay::Replay;
use crate::recovery::columns::{Columns, add_columns, begin_alike, columns_beyond, visible_schema};
use crate::recovery::needed::Needed;
use crate::{ColumnChange, DataFile, Definition, Error, Result, TableName};

/// How many files are looked at for the columns that lost versions gave the table.
const NEWEST_FILES: usize = 8;

/// How to make a converted file. A plan writes nothing, so it is made again whenever it is read.
#[derive(Debug)]
pub(super) struct Recipe {
    original: Arc<DataFile>,
    table: Arc<Definition>,
    shared: Arc<(Columns, Ledger)>,
}

impl Recipe {
    pub(super) async fn bytes(&self, inspector: &Inspector) -> Result<Option<Bytes>> {
        let (original, (columns, ledger)) =
            (inspector.contents(&self.original).await?, &*self.shared);
        Ok(original
            .and_then(|it| columns.fit(it, &self.table, ledger))
            .map(|it| it.bytes().clone()))
    }
}

impl Plan {
    /// Gives the table the columns of its newest files, if nothing says how it was defined after the last loss.
    ///
    /// If they are not just more columns, a lost version rewrote or replaced the whole table. Which of the two
    /// is not known, so the earlier files are set aside, and that version's own are to be adopted.
    pub(super) async fn infer_columns(
        &mut self,
        inspector: &Inspector,
        replay: &mut Replay,
    ) -> Result<()> {
        let (Some(gap), Some(mut table)) = (&replay.gap, replay.state.definition.clone()) else {
            return Ok(());
        };
        let (since, mut schemas) = (gap.since, Vec::new());
        let live = gap.added.iter().rev().filter_map(|path| replay.state.files.get(path));
        let added = Vec::from_iter(live.take(NEWEST_FILES).cloned());
        for file in &added {
            schemas.extend(inspector.bytes(&Needed::rows(file)).await?.and_then(visible_schema));
        }
        if let Some(newest) = schemas.first().filter(|it| !begin_alike(it, &table.schema)) {
            let env = inspector.bucket.env();
            let changed = with_columns(&table, newest, env);
            (self.report.has_inferred_columns, self.report.has_lost_options) =
                (true, changed.is_none());
            for file in replay.let_go_of_earlier_files() {
                self.set_aside_as_unfit(&file, &table);
            }
            table =
                changed.map_or_else(|| Definition::new(newest, &BTreeMap::new(), env), Ok)?.into();
        }
        // Otherwise such a column could be added again with another type, and those files be unreadable.
        for stored in schemas {
            if begin_alike(&stored, &table.schema) {
                let more = columns_beyond(&stored, &table);
                add_columns(&mut table, more);
            }
        }
        // A lost version has dropped such a column by column mapping.
        for place in 0..table.schema.fields().len() {
            let has_nulls =
                |it: &Arc<DataFile>| it.column_stats(&table.schema, place).null_count > Some(0);
            if !table.schema.field(place).is_nullable() && added.iter().any(has_nulls) {
                table = table.with_nulls_in(place)?.into();
            }
        }
        replay.define(Some(Arc::new(table.unsure_of_later_columns(since)?)), false);
        Ok(())
    }

    /// Swaps each live file that was written for other columns for a converted copy.
    pub(super) async fn plan_conversions(
        &mut self,
        inspector: &Inspector,
        replay: &mut Replay,
    ) -> Result<()> {
        let Some(table) = replay.state.definition.clone() else { return Ok(()) };
        let ledger = Ledger::new(inspector.bucket.clone(), replay.state.table.clone());
        let shared = Arc::new((replay.columns.clone(), ledger));
        let ((columns, ledger), env) = (&*shared, inspector.bucket.env());
        let base_version = self.log.unfinished_repair.unwrap_or(replay.state.next);
        let origin = Origin { node: NodeId::random(env), base_version };

        let is_suspect =
            |path: &str| columns.is_outdated(path) || replay.between_losses.contains(path);
        let suspects = replay.state.files.values().filter(|file| is_suspect(file.path()));
        for original in Vec::from_iter(suspects.cloned()) {
            let Some(contents) = inspector.contents(&original).await? else { continue };
            // With only one definition known, a file is for that or for one that is lost.
            let is_alike = |stored: SchemaRef| begin_alike(&stored, &table.schema);
            if !columns.have_changed()
                && visible_schema(contents.bytes().clone()).is_some_and(is_alike)
            {
                continue;
            }
            match columns.fit(contents, &table, ledger) {
                Some(same) if Arc::ptr_eq(&same.file, &original) => continue,
                Some(copy) => {
                    let path = TableName::new_file_path(origin, env.random_u64());
                    let copy =
                        Arc::new(DataFile::new(&ledger.table, Add { path, ..copy.file.add() })?);
                    let recipe = Recipe {
                        original: original.clone(),
                        table: table.clone(),
                        shared: shared.clone(),
                    };
                    inspector.learn_recipe(&copy, recipe);
                    self.converted.insert(copy.key.clone(), (copy.clone(), original.key.clone()));
                    replay.state.files.insert(copy);
                    let bases = [replay.oldest_converted, leading_version(&original.key)];
                    replay.oldest_converted = bases.into_iter().flatten().min();
                }
                None => {
                    self.set_aside_as_unfit(&original, &table);
                    // A version that comes back may give it its columns, or replace it.
                    self.loss.unfit.extend((!replay.is_anew).then(|| original.add()));
                }
            }
            replay.state.files.remove(original.path());
        }
        Ok(())
    }

    fn set_aside_as_unfit(&mut self, file: &DataFile, table: &Definition) {
        let file = LostFile::of(file, Some(table));
        self.report.set_aside.push(SetAside { file, overlap: Overlap::Unknown });
    }

    pub(super) async fn write_conversions(&self, inspector: &Inspector) -> Result<()> {
        for (copy, original) in self.converted.values() {
            let gone = || Error::damaged(original, "it has gone during the repair");
            let contents = inspector.contents(copy).await?.ok_or_else(gone)?;
            inspector.bucket.put(&copy.key, contents.bytes().clone()).await?;
        }
        Ok(())
    }
}

/// `table` after the changes of columns that would give it `schema`, if there are such. This decides only what
/// becomes of its options, keys and views. No row is converted by it.
fn with_columns(table: &Definition, schema: &Schema, env: &Env) -> Option<Definition> {
    // A rewrite leaves the names that were shown.
    let table = table.shown();
    let (mut changes, mut wanted) = (Vec::new(), schema.fields().iter().peekable());
    for old in table.schema.fields() {
        let is_its = |name: &String| name == old.name() || table.schema.index_of(name).is_err();
        let Some(new) = wanted.next_if(|new| is_its(new.name())) else {
            changes.push(ColumnChange::Drop(old.name().clone()));
            continue;
        };
        if new.is_nullable() != old.is_nullable() {
            return None;
        }
        if new.name() != old.name() {
            changes.push(ColumnChange::Rename(old.name().clone(), new.name().clone()));
        }
        if new.data_type() != old.data_type() {
            changes.push(ColumnChange::set_type(new).ok()?);
        }
    }
    table.with_columns_changed(&changes, new_id(env)).ok()
}
