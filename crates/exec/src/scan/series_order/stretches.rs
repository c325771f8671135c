//! Cutting a scan in series order by time, along the lines by which its files are cut into pieces.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::{Direction, span};
use crate::scan::{Piece, Portions, ScanExec, ScanFile, Selection, Stretches};

const MINUTE_MICROS: i128 = 60_000_000;

impl ScanExec {
    /// Bounds on the times in `file`, by the ledger.
    pub fn span_of(&self, file: &ScanFile) -> RangeInclusive<i64> {
        super::span_of(self.selection.snapshot.as_ref(), file)
    }

    /// The columns that tell its series apart, if it is in series order.
    pub fn series_order_keys(&self) -> Option<&[usize]> {
        self.selection.series_order.as_ref().map(|order| &order.keys[..])
    }

    /// Whether it is in series order, with the latest rows first.
    pub fn goes_backwards(&self) -> bool {
        self.selection.series_order.as_ref().is_some_and(|it| it.direction == Direction::Backwards)
    }

    /// About when the rows of `piece` begin, going by the ledger. For a tidy file that is exact.
    pub fn start_of(&self, piece: &Piece) -> i64 {
        let start = self.selection.snapshot.as_ref().and_then(|snapshot| {
            let (table, file) = (snapshot.definition(), snapshot.file(&piece.file.key)?);
            let minutes =
                file.sorted_layout(table).and_then(|sorted_layout| sorted_layout.slice_minutes);
            let slice = minutes.map_or(1, |it| (i128::from(it) * MINUTE_MICROS).max(1));
            let (first, last) = span(table, file).into_inner();
            let [first, last] = [first, last].map(|time| i128::from(time).div_euclid(slice));
            // Each piece of a copy has all of its file's time.
            let part = if piece.file.copy.is_some() { 0 } else { piece.part };
            let slices_before = (last - first + 1) * part as i128 / piece.parts as i128;
            i64::try_from((first + slices_before) * slice).ok()
        });
        start.unwrap_or(i64::MIN)
    }

    /// This scan, which reads the time column, of only the rows whose time is among `times`. It has
    /// only the files that may hold such rows.
    pub fn within(&self, times: &Stretches) -> ScanExec {
        let Selection { snapshot, portions, output_schema, .. } = &*self.selection;
        let time = snapshot.as_ref().and_then(|it| it.definition().options.time_column.as_ref());
        let time = time.and_then(|it| output_schema.field_with_name(it).ok());
        let time = time.expect("the scan reads the time column").clone();
        let portion = |file| {
            let span = super::span_of(snapshot.as_ref(), file);
            let times = times.within(&(*span.start()..span.end().saturating_add(1)));
            let own = portions.as_ref().and_then(|portions| portions.by_key.get(&file.key));
            own.map_or(times.clone(), |own| own.shared_with(&times))
        };
        let wanted = self.files.iter().map(|file| (file, portion(file)));
        let (files, by_key) = (wanted.filter(|(_, times)| !times.is_empty()))
            .map(|(file, times)| (file.clone(), (Arc::clone(&file.key), times)))
            .unzip();
        let portions = Some(Arc::new(Portions { time, by_key }));
        let selection = Selection { portions, ..Selection::clone(&self.selection) };
        ScanExec::choosing_copies(selection, files, self.partitions.len())
    }
}
