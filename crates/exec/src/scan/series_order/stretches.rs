//! Cutting a scan in series order by time, along the lines by which its files are cut into pieces.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::Direction;
use crate::scan::{Piece, Portions, ScanExec, ScanFile, Selection, Stretches};

impl ScanExec {
    /// Bounds on the times in `file`, by the ledger.
    pub fn span_of(&self, file: &ScanFile) -> RangeInclusive<i64> {
        file.entry.bounds()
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
        let entry = &piece.file.entry;
        let (slice, (first, last)) = (entry.slice_micros.unwrap_or(1), entry.bounds().into_inner());
        let [first, last] = [first, last].map(|time| i128::from(time.div_euclid(slice)));
        // Each piece of a copy has all of its file's time.
        let slices_before = match piece.file.copy {
            Some(_) => 0,
            None => (last - first + 1) * piece.part as i128 / piece.parts as i128,
        };
        i64::try_from((first + slices_before) * i128::from(slice)).unwrap_or(i64::MIN)
    }

    /// This scan, which reads the time column, of only the rows whose time is among `times`. It has
    /// only the files that may hold such rows.
    pub fn within(&self, times: &Stretches) -> ScanExec {
        let Selection { snapshot, portions, output_schema, .. } = &*self.selection;
        let time = snapshot.as_ref().and_then(|it| it.definition().options.time_column.as_ref());
        let time = time.and_then(|it| output_schema.field_with_name(it).ok());
        let time = time.expect("the scan reads the time column").clone();
        let portion = |file: &ScanFile| {
            let span = file.entry.bounds();
            let times = times.within(&(*span.start()..span.end().saturating_add(1)));
            let own = portions.as_ref().and_then(|portions| portions.by_key.get(&file.key));
            own.map_or(times.clone(), |own| own.shared_with(&times))
        };
        let wanted = self.files.iter().map(|file| (file, portion(file)));
        let (files, by_key): (Vec<_>, _) = (wanted.filter(|(_, times)| !times.is_empty()))
            .map(|(file, times)| (file.clone(), (Arc::clone(&file.key), times)))
            .unzip();
        let portions = Some(Arc::new(Portions { time, by_key }));
        let selection = Selection { portions, ..Selection::clone(&self.selection) };
        ScanExec::choosing_copies(selection, files, self.partitions.len())
    }
}
