//! Counts of doubles by their leading bits, which bound the value of any rank.
//!
//! Whenever there are too many counts, a bit is dropped and neighbours merge, so a histogram fits itself to any range.
//! Neighbouring counts are kept together in blocks, so that there are few entries to find and to merge.
//!
//! Each thread uploads its histogram, and later its values in the bins that hold the wanted ranks. More bins
//! mean fewer such values, and the sum is least if their number goes with the root of the thread's rows.
//! Merged histograms each keep their own width of bins, so that one of a few rows does not blur the rest.

use std::collections::BTreeMap;

use datafusion::common::{HashMap, Result, internal_datafusion_err};

/// The counts of one block, which fill a line of the processor's cache.
const BLOCK: usize = 8;

/// No histogram is made coarser to have fewer blocks than this, which takes about a kilobyte to send.
pub(super) const LEAST_BLOCKS: usize = 110;

/// The blocks that are worth sending are the root of the rows, times that of the wanted ranks, over this.
const ROOT_ROWS_PER_BLOCK: u64 = 2;

/// A sensor's readings lie close together. So many at a time are first counted in an array of so many
/// neighbouring blocks, which takes no hashing.
const CHUNK_VALUES: usize = 2_048;
const NEAR_BLOCKS: usize = 64;
const LEAST_NEAR_VALUES: usize = 32;

/// A float's place in the total order of floats, in which every NaN is the greatest.
pub(super) type Place = u64;

const SIGN: u64 = 1 << 63;

pub(super) fn place(value: f64) -> Place {
    let value = if value.is_nan() { f64::NAN } else { value };
    let all_if_negative = (value.to_bits().cast_signed() >> 63).cast_unsigned();
    value.to_bits() ^ (all_if_negative | SIGN)
}

pub(super) fn value_at(place: Place) -> f64 {
    f64::from_bits(if place & SIGN == 0 { !place } else { place ^ SIGN })
}

/// Bins of one width.
#[derive(Debug, Default)]
struct Bins {
    dropped_bits: u32,
    /// By all but the last few of a place's leading bits, and then by those.
    counts: HashMap<u64, [u64; BLOCK]>,
}

/// The dropped bits of some [`Bins`], and their blocks in order. Each number of a block and each count is
/// given as its difference from the one before, which as a rule fits in a byte.
type Packed = (u32, Vec<(u64, [i64; BLOCK])>);

impl Bins {
    /// The block of `place`, and which of its counts.
    #[inline]
    fn slot(&self, place: Place) -> (u64, usize) {
        let lead = place >> self.dropped_bits;
        (lead / BLOCK as u64, lead as usize % BLOCK)
    }

    /// Adds a `block` of bins that have dropped no more bits than these. It lies within one of ours.
    fn add_block(&mut self, (block, dropped_bits): (u64, u32), counts: [u64; BLOCK]) {
        let (first, shift) = (block * BLOCK as u64, self.dropped_bits - dropped_bits);
        let ours = self.counts.entry((first >> shift) / BLOCK as u64).or_default();
        if shift == 0 {
            return ours.iter_mut().zip(counts).for_each(|(ours, count)| *ours += count);
        }
        for (index, count) in counts.into_iter().enumerate() {
            ours[((first + index as u64) >> shift) as usize % BLOCK] += count;
        }
    }

    fn absorb(&mut self, finer: Bins) {
        for (block, counts) in finer.counts {
            self.add_block((block, finer.dropped_bits), counts);
        }
    }

    /// The first and the last place of each bin that is not empty, and its count, in no order.
    fn iter(&self) -> impl Iterator<Item = ([Place; 2], u64)> {
        let all = self.counts.iter().flat_map(move |(block, counts)| {
            (0..BLOCK).map(move |index| {
                let first = (block * BLOCK as u64 + index as u64) << self.dropped_bits;
                ([first, first | !(!0 << self.dropped_bits)], counts[index])
            })
        });
        all.filter(|(_, count)| *count > 0)
    }

    /// How many bits must be dropped in all for some neighbouring blocks to merge, if there are several.
    fn next_dropped_bits(&self) -> Option<u32> {
        let mut blocks: Vec<_> = self.counts.keys().copied().collect();
        blocks.sort_unstable();
        let mut gaps: Vec<_> = blocks.array_windows().map(|[low, high]| low ^ high).collect();
        let quarter = (!gaps.is_empty()).then_some(gaps.len() / 4)?;
        Some(self.dropped_bits + gaps.select_nth_unstable(quarter).1.ilog2() + 1)
    }

    fn pack(&self) -> Packed {
        let mut blocks = Vec::from_iter(&self.counts);
        blocks.sort_unstable_by_key(|(block, _)| **block);
        let (mut block_before, mut count_before) = (0, 0);
        let step = |before: &mut u64, next: u64| next.wrapping_sub(std::mem::replace(before, next));
        let blocks = blocks.into_iter().map(|(&block, counts)| {
            let counts = counts.map(|count| step(&mut count_before, count).cast_signed());
            (step(&mut block_before, block), counts)
        });
        (self.dropped_bits, blocks.collect())
    }

    fn unpack((dropped_bits, blocks): Packed) -> Bins {
        let (mut block, mut count) = (0, 0);
        let next = |sum: &mut u64, step: u64| {
            *sum = sum.wrapping_add(step);
            *sum
        };
        let blocks = blocks.into_iter().map(|(gap, steps)| {
            (next(&mut block, gap), steps.map(|step| next(&mut count, step.cast_unsigned())))
        });
        Bins { dropped_bits, counts: blocks.collect() }
    }
}

/// Counts those of `values` that lie in the blocks from `first` on, and adds the others to `far`. Returns a bit for each block that got any.
#[inline(never)]
fn count_near(
    values: &[f64],
    (first, dropped_bits): (u64, u32),
    near: &mut [[u32; BLOCK]; NEAR_BLOCKS],
    far: &mut Vec<f64>,
) -> u64 {
    let (near, mut indexes, mut used) = (near.as_flattened_mut(), [0; 128], 0);
    for values in values.chunks(indexes.len()) {
        // This loop takes a vector at a time.
        for (index, &value) in indexes.iter_mut().zip(values) {
            *index = (place(value) >> dropped_bits).wrapping_sub(first * BLOCK as u64);
        }
        for (&index, &value) in indexes.iter().zip(values) {
            if index < near.len() as u64 {
                near[index as usize] += 1;
                used |= 1 << (index / BLOCK as u64);
            } else {
                far.push(value);
            }
        }
    }
    used
}

#[derive(Debug)]
pub(super) struct Histogram {
    /// It may hold this many blocks, however few its rows are as yet.
    spare_blocks: usize,
    wanted_ranks: u64,
    rows: u64,
    /// Those into which values are counted.
    finest: Bins,
    /// Those of merged histograms, by their dropped bits.
    coarser: BTreeMap<u32, Bins>,
}

impl Histogram {
    pub(super) fn new(spare_blocks: usize, wanted_ranks: usize) -> Histogram {
        let (wanted_ranks, (finest, coarser)) = (wanted_ranks as u64, Default::default());
        Histogram { spare_blocks, wanted_ranks, rows: 0, finest, coarser }
    }

    pub(super) fn rows(&self) -> u64 {
        self.rows
    }

    pub(super) fn add_all(&mut self, values: &[f64]) {
        self.rows += values.len() as u64;
        if values.len() < LEAST_NEAR_VALUES {
            return self.add_each(values);
        }
        let (mut near, mut far) = ([[0_u32; BLOCK]; NEAR_BLOCKS], Vec::new());
        for chunk in values.chunks(values.len().div_ceil(values.len().div_ceil(CHUNK_VALUES))) {
            let middle = self.finest.slot(place(chunk[chunk.len() / 2])).0;
            let (first, dropped_bits) =
                (middle.saturating_sub(NEAR_BLOCKS as u64 / 2), self.finest.dropped_bits);
            let mut used = count_near(chunk, (first, dropped_bits), &mut near, &mut far);
            while used != 0 {
                let block = used.trailing_zeros();
                let counts = std::mem::take(&mut near[block as usize]).map(u64::from);
                self.finest.add_block((first + u64::from(block), dropped_bits), counts);
                used &= used - 1;
            }
            self.fit();
            self.add_each(&far);
            far.clear();
        }
    }

    fn add_each(&mut self, values: &[f64]) {
        for &value in values {
            let (block, index) = self.finest.slot(place(value));
            match self.finest.counts.get_mut(&block) {
                Some(counts) => counts[index] += 1,
                None => self.add_in_new_block(block, index),
            }
        }
    }

    #[inline(never)]
    fn add_in_new_block(&mut self, block: u64, index: usize) {
        self.finest.counts.entry(block).or_default()[index] += 1;
        self.fit();
    }

    fn all_bins(&self) -> impl Iterator<Item = &Bins> {
        [&self.finest].into_iter().chain(self.coarser.values())
    }

    fn blocks(&self) -> usize {
        self.all_bins().map(|bins| bins.counts.len()).sum()
    }

    fn blocks_worth_sending(&self) -> usize {
        let blocks = self.rows.saturating_mul(self.wanted_ranks).isqrt() / ROOT_ROWS_PER_BLOCK;
        LEAST_BLOCKS.max(blocks as usize)
    }

    fn fit(&mut self) {
        if self.blocks() > self.spare_blocks {
            self.shrink_to(self.spare_blocks.max(self.blocks_worth_sending()));
        }
    }

    fn shrink_to(&mut self, most_blocks: usize) {
        while self.blocks() > most_blocks {
            let next = self.coarser.keys().next().copied().into_iter();
            let dropped_bits = next.chain(self.finest.next_dropped_bits()).min();
            let dropped_bits = dropped_bits.expect("there are several blocks");
            let wider = self.coarser.remove(&dropped_bits);
            let wider = wider.unwrap_or(Bins { dropped_bits, ..Bins::default() });
            let finer = std::mem::replace(&mut self.finest, wider);
            self.finest.absorb(finer);
        }
    }

    /// Its bytes for [`Histogram::merge`], once it has no more blocks than are worth sending.
    pub(super) fn encode(&mut self) -> Vec<u8> {
        self.shrink_to(self.blocks_worth_sending());
        let packed = self.all_bins().filter(|bins| !bins.counts.is_empty()).map(Bins::pack);
        postcard::to_stdvec(&Vec::from_iter(packed)).expect("they are plain data")
    }

    pub(super) fn merge(&mut self, encoded: &[u8]) -> Result<()> {
        let packed: Vec<Packed> = postcard::from_bytes(encoded)
            .map_err(|error| internal_datafusion_err!("a histogram is damaged: {error}"))?;
        for mut bins in packed.into_iter().map(Bins::unpack) {
            self.rows += bins.counts.values().flatten().sum::<u64>();
            if bins.dropped_bits < self.finest.dropped_bits {
                std::mem::swap(&mut bins, &mut self.finest);
            }
            let dropped_bits = bins.dropped_bits;
            let empty = Bins { dropped_bits, ..Bins::default() };
            match dropped_bits == self.finest.dropped_bits {
                true => self.finest.absorb(bins),
                false => self.coarser.entry(dropped_bits).or_insert(empty).absorb(bins),
            }
        }
        self.fit();
        Ok(())
    }

    /// For each of some `ranks`, which count from 0, a place that its value is not below.
    pub(super) fn lower_bounds(&self, ranks: impl Iterator<Item = u64>) -> Vec<Place> {
        self.places_of(ranks, |[first, _]| first)
    }

    /// For each of some `ranks`, a place that its value is not above.
    pub(super) fn upper_bounds(&self, ranks: impl Iterator<Item = u64>) -> Vec<Place> {
        self.places_of(ranks, |[_, last]| last)
    }

    /// The places that would have these `ranks`, if every value were moved to one `end` of its bin. A rank
    /// past the last is taken for the last. There must be some rows.
    fn places_of(
        &self,
        ranks: impl Iterator<Item = u64>,
        end: fn([Place; 2]) -> Place,
    ) -> Vec<Place> {
        let bins = self.all_bins().flat_map(Bins::iter);
        let mut bins = Vec::from_iter(bins.map(|(ends, count)| (end(ends), count)));
        bins.sort_unstable();
        let mut rows = 0;
        for (_, count) in &mut bins {
            rows += *count;
            *count = rows;
        }
        let bin_of = |rank: u64| bins.partition_point(|(_, up_to)| *up_to <= rank.min(rows - 1));
        ranks.map(|rank| bins[bin_of(rank)].0).collect()
    }

    pub(super) fn allocated_bytes(&self) -> usize {
        self.all_bins().map(|bins| size_of::<Bins>() + bins.counts.allocation_size()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRAYS: [f64; 4] = [f64::NAN, f64::NEG_INFINITY, -999.0, -0.0];

    fn encoded(values: &[f64]) -> Vec<u8> {
        let mut histogram = Histogram::new(440, 1);
        histogram.add_all(values);
        histogram.encode()
    }

    /// So many values, spread evenly from 3 to 4.
    fn volts(rows: u32) -> Vec<f64> {
        (0..rows).map(|row| 3.0 + (f64::from(row) * 2_f64.sqrt()).fract()).collect()
    }

    #[test]
    fn values_that_are_counted_near_each_other_and_those_far_off_get_the_same_slots() {
        let mut histogram = Histogram::new(440, 1);
        let values = Vec::from_iter((0..50_000).map(|row| match row % 97 {
            0 => STRAYS[row % STRAYS.len()],
            _ => (row / 3_000) as f64 + 20.0 + (row as f64).sin() / 100.0,
        }));
        values.chunks(2_500).for_each(|values| histogram.add_all(values));
        let (mut expected, dropped_bits) =
            (HashMap::<u64, u64>::new(), histogram.finest.dropped_bits);
        values.iter().for_each(|&it| *expected.entry(place(it) >> dropped_bits).or_default() += 1);
        let leads =
            histogram.finest.iter().map(|([first, _], count)| (first >> dropped_bits, count));
        assert!(dropped_bits > 0 && expected == leads.collect());
    }

    #[test]
    fn every_rank_is_within_its_bounds_after_histograms_of_many_widths_were_merged_twice() {
        let (mut whole, mut places) = (Histogram::new(440, 1), Vec::new());
        for relay in 0..6 {
            let mut merged = Histogram::new(440, 1);
            for (part, rows) in (0..).zip([0, 1, 40, 3_000, 20_000, 2]) {
                let scale = (-7_f64).powi(relay * part % 9 - 4);
                let values = volts(rows).into_iter().map(|it| 3.5 + (it - 3.5) * scale);
                let values = Vec::from_iter(values.chain(STRAYS.into_iter().take(part as usize)));
                merged.merge(&encoded(&values)).unwrap();
                places.extend(values.into_iter().map(place));
            }
            whole.merge(&merged.encode()).unwrap();
        }
        places.sort_unstable();
        assert!(whole.rows() == places.len() as u64 && !whole.coarser.is_empty());
        let bounds = whole
            .lower_bounds(0..whole.rows())
            .into_iter()
            .zip(whole.upper_bounds(0..whole.rows()));
        assert!(bounds.zip(places).all(|((low, high), place)| (low..=high).contains(&place)));
    }

    #[test]
    fn a_few_scattered_rows_do_not_blur_the_bins_of_many() {
        let mut whole = Histogram::new(440, 1);
        let scattered =
            Vec::from_iter(volts(2_000).into_iter().map(|it| (50.0 * (it - 3.5)).exp()));
        whole.merge(&encoded(&scattered)).unwrap();
        whole.merge(&encoded(&volts(1_000_000))).unwrap();
        let [low, high] =
            [whole.lower_bounds(500_000..500_001), whole.upper_bounds(500_000..500_001)];
        assert!(value_at(high[0]) - value_at(low[0]) < 0.002);
    }

    #[test]
    fn a_bin_takes_little_over_a_byte_and_more_rows_get_more_bins() {
        let [few, many] = [40_000, 1_000_000].map(|rows| encoded(&volts(rows)).len());
        assert!((512..600).contains(&few) && (2_048..2_400).contains(&many), "{few} and {many}");
    }
}
