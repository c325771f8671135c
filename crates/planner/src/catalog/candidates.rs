//! The files of a table that may have rows for a filter.
//!
//! The rewrites of one query ask about the same filter many times, and six months are some 20,000 files. So the verdicts
//! are kept, as a bit for each file, and most questions about those files are answered from their [`Outline`]s.

use std::cell::OnceCell;
use std::sync::{Arc, OnceLock};

use apiary_exec::scan::{Portions, Stretches, WantedValues};
use apiary_table::{Bound, ColumnStats, DataFile, Outline, Presence, Section};
use arrow::buffer::BooleanBuffer;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_optimizer::pruning::PruningPredicate;
use parking_lot::Mutex;

use super::{PinnedTable, pruning};

const MOST_FILTERS_KEPT: usize = 32;

type Filter = Option<Arc<dyn PhysicalExpr>>;

/// The numbers of some sections, each with a bit for each of its files.
type Marks = Arc<[(usize, BooleanBuffer)]>;

/// The files that a table has, and what filters have made of them.
#[derive(Debug, Default)]
pub(super) struct Inventory {
    sections: OnceLock<Vec<Section>>,
    verdicts: Mutex<Vec<(Filter, Marks)>>,
}

impl Inventory {
    /// That of a table which has no other files than those of `section`.
    pub(super) fn of(section: Section) -> Inventory {
        Inventory { sections: vec![section].into(), ..Inventory::default() }
    }

    /// Those of the files of such a table.
    pub(super) fn outlines(&self) -> impl Iterator<Item = &Outline> {
        self.sections.get().into_iter().flatten().flat_map(Section::outlines)
    }
}

/// Some of the files of a table.
#[derive(Clone)]
pub struct Candidates<'a> {
    sections: &'a [Section],
    marks: Marks,
}

impl PinnedTable {
    /// The files that may hold a row for which `filter` is true, by the ledger's statistics.
    pub fn files_for(&self, filter: Option<&Arc<dyn PhysicalExpr>>) -> Candidates<'_> {
        match &self.subset {
            Some(subset) => self.files_among(subset, filter, self.portions.as_deref()),
            None => self.files_among(&self.inventory, filter, None),
        }
    }

    /// Every file of the snapshot, even if this table reads only some.
    pub(crate) fn all_files(&self) -> Candidates<'_> {
        self.files_among(&self.inventory, None, None)
    }

    /// An inventory must always be given the same `portions`.
    pub(super) fn files_among<'a>(
        &self,
        Inventory { sections, verdicts }: &'a Inventory,
        filter: Option<&Arc<dyn PhysicalExpr>>,
        portions: Option<&Portions>,
    ) -> Candidates<'a> {
        let sections = sections.get_or_init(|| self.snapshot.sections());
        if let Some((_, marks)) = verdicts.lock().iter().find(|it| it.0.as_ref() == filter) {
            return Candidates { sections, marks: Arc::clone(marks) };
        }
        let files = self.judge(sections, filter, portions);
        let mut verdicts = verdicts.lock();
        if verdicts.len() < MOST_FILTERS_KEPT {
            verdicts.push((filter.cloned(), Arc::clone(&files.marks)));
        }
        files
    }

    fn judge<'a>(
        &self,
        sections: &'a [Section],
        filter: Option<&Arc<dyn PhysicalExpr>>,
        portions: Option<&Portions>,
    ) -> Candidates<'a> {
        let pruner = filter.and_then(|filter| self.pruner(filter));
        let manifests = sections.iter().filter_map(|it| Some(&**it.manifest()?));
        let manifests = pruning::keep(self, pruner.as_ref(), manifests.collect());
        self.snapshot.block_until_fetched(&manifests);
        let is_kept = |section: &Section| {
            section
                .manifest()
                .is_none_or(|own| manifests.iter().any(|it| std::ptr::eq(*it, &**own)))
        };
        let kept = sections.iter().enumerate().filter(|(_, section)| is_kept(section));
        let marks = kept.map(|(number, section)| (number, section.live())).collect();
        let mut files = Candidates { sections, marks };
        if let Some(verdicts) = pruner.as_ref().and_then(|it| pruning::judge(self, it, &files)) {
            let mut verdicts = verdicts.into_iter();
            files = files.keeping(|_| verdicts.next().expect("each has a verdict"));
        }
        let times = self.times_allowed_by(filter);
        if let Some(times) = &times {
            files = files.keeping(|it| it.span.as_ref().is_none_or(|it| times.touches(it)));
        }
        if filter.is_none() && portions.is_none() {
            return files;
        }
        self.by_presence(files, (filter, pruner.as_ref()), times, portions)
    }

    /// `files` without those whose [`Presence`] shows that no row is for the filter, at one of `times`, and in its portion.
    fn by_presence<'a>(
        &self,
        files: Candidates<'a>,
        (filter, pruner): (Option<&Arc<dyn PhysicalExpr>>, Option<&PruningPredicate>),
        times: Option<Stretches>,
        portions: Option<&Portions>,
    ) -> Candidates<'a> {
        let (wanted, mut stretches, mut owners) = (OnceCell::new(), Vec::new(), Vec::new());
        let mut verdicts = vec![true; files.count()];
        for (number, (file, outline)) in files.iter().enumerate() {
            let span = outline.span.as_ref().filter(|_| outline.rows <= Presence::MOST_ROWS);
            let Some(span) = span else { continue };
            let Some(presence) = file.presence(self.snapshot.definition()) else { continue };
            let wanted = wanted.get_or_init(|| WantedValues::of(filter));
            let limits = [times.as_ref(), portions.and_then(|it| it.by_key.get(file.key.as_str()))];
            let own = Stretches::from_iter(presence.times_of(wanted.iter())).within(span);
            let own = limits.into_iter().flatten().fold(own, |own, it| it.shared_with(&own));
            verdicts[number] = false;
            for range in own.ranges() {
                let (min, max) = (Some(Bound::Int(range.start)), Some(Bound::Int(range.end - 1)));
                stretches.push(ColumnStats { min, max, null_count: Some(0) });
                owners.push(number);
            }
        }
        if wanted.get().is_none() {
            return files;
        }
        let of_stretches = pruner.and_then(|it| pruning::judge_times(self, it, stretches));
        let mut of_stretches = of_stretches.into_iter().flatten();
        owners.into_iter().for_each(|it| verdicts[it] |= of_stretches.next().unwrap_or(true));
        let mut verdicts = verdicts.into_iter();
        files.keeping(|_| verdicts.next().expect("each has a verdict"))
    }
}

impl<'a> Candidates<'a> {
    /// Each section that has some of them, and which those are.
    pub(crate) fn by_section(&self) -> impl Iterator<Item = (&'a Section, &BooleanBuffer)> {
        self.marks.iter().map(|(number, marks)| (&self.sections[*number], marks))
    }

    /// Each with its outline. Two nodes may have them in different orders.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&'a DataFile, &'a Outline)> {
        self.by_section().flat_map(|(section, marks)| {
            let (files, outlines) = (section.files(), section.outlines());
            marks.set_indices().map(move |place| (&*files[place], &outlines[place]))
        })
    }

    pub(crate) fn outlines(&self) -> impl Iterator<Item = &'a Outline> {
        self.iter().map(|(_, outline)| outline)
    }

    /// What is known of the column at `index` in each, in the order of [`Candidates::iter`].
    pub(crate) fn column_stats(&self, index: usize) -> impl Iterator<Item = &'a ColumnStats> {
        self.by_section()
            .flat_map(move |(section, marks)| marks.set_indices().map(section.column_stats(index)))
    }

    pub fn count(&self) -> usize {
        self.marks.iter().map(|(_, marks)| marks.count_set_bits()).sum()
    }

    pub(crate) fn rows(&self) -> u64 {
        self.outlines().map(|it| it.rows).sum()
    }

    /// One that has the most rows: the last of those in order of key.
    pub(crate) fn largest(&self) -> Option<&'a DataFile> {
        let most = self.outlines().map(|it| it.rows).max()?;
        self.keeping(|it| it.rows == most).in_order().pop()
    }

    /// Those that are wanted. Each is asked about once, in the order of [`Candidates::iter`].
    pub(crate) fn keeping(&self, mut is_wanted: impl FnMut(&Outline) -> bool) -> Candidates<'a> {
        let marks = self.marks.iter().filter_map(|(number, marks)| {
            let outlines = self.sections[*number].outlines();
            let is_kept = |place| marks.value(place) && is_wanted(&outlines[place]);
            let marks = BooleanBuffer::collect_bool(marks.len(), is_kept);
            (marks.count_set_bits() > 0).then_some((*number, marks))
        });
        Candidates { sections: self.sections, marks: marks.collect() }
    }

    /// The files in order of key, or in the order in which the table was [given](PinnedTable::only) them.
    pub fn in_order(&self) -> Vec<&'a DataFile> {
        let mut files = Vec::from_iter(self.iter().map(|(file, _)| file));
        if self.marks.len() > 1 {
            files.sort_by_key(|file| &file.key);
        }
        files
    }
}
