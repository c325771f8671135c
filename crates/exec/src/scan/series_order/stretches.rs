//! Cutting a scan in series order by time, along the lines by which its files are cut into pieces.

use std::sync::Arc;

use super::span;
use crate::scan::{Piece, Portions, ScanExec, Selection, Stretches};

const MINUTE_MICROS: i128 = 60_000_000;

impl ScanExec {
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

    /// This scan, which is in series order, of only the rows whose time is among `times`. It has
    /// only the files that may hold such rows.
    pub fn within(&self, times: &Stretches) -> ScanExec {
        let Selection { snapshot, series_order, portions, output_schema, .. } = &*self.selection;
        let order = series_order.as_ref().expect("the scan is in series order");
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
        let portions = Portions { time: output_schema.field(order.time).clone(), by_key };
        let portions = Some(Arc::new(portions));
        let selection = Selection { portions, ..Selection::clone(&self.selection) };
        ScanExec::choosing_copies(selection, files, self.partitions.len())
    }
}
