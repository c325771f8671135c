//! Loops between values and bits, written so that the compiler makes vector code of them on any processor.

use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use arrow::util::bit_chunk_iterator::BitChunks;

const WORD: usize = u64::BITS as usize;

/// If a word has no more unset bits than this, it is quicker to copy the values between them than to pick each.
const MOST_GAPS: u32 = 5;

/// A bit for each of `values`, which says whether it passes `test`.
#[inline]
pub(super) fn test_each<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> BooleanBuffer {
    test_pairs(values, values, |value, _| test(value))
}

/// A bit for each pair of `left` and `right`, which are equally many, that says whether it passes `test`.
#[inline]
pub(super) fn test_pairs<T: Copy>(
    left: &[T],
    right: &[T],
    test: impl Fn(T, T) -> bool,
) -> BooleanBuffer {
    // Comparisons into bytes take a whole vector at a time, where shifts into a word would not.
    let word = |left: &[T], right: &[T]| {
        let mut bytes = [0; WORD];
        for ((byte, &left), &right) in bytes.iter_mut().zip(left).zip(right) {
            *byte = u8::from(test(left, right));
        }
        // The product has the low bit of each of the eight bytes in its top byte.
        let packed = |bytes| u64::from_le_bytes(bytes).wrapping_mul(0x0102_0408_1020_4080) >> 56;
        bytes.as_chunks().0.iter().rfold(0, |word, &bytes| word << 8 | packed(bytes))
    };
    let ((lefts, left_rest), (rights, right_rest)) =
        (left.as_chunks::<WORD>(), right.as_chunks::<WORD>());
    let mut words: Vec<u64> = Vec::with_capacity(lefts.len() + 1);
    words.extend(lefts.iter().zip(rights).map(|(left, right)| word(left, right)));
    words.push(word(left_rest, right_rest));
    BooleanBuffer::new(words.into(), 0, left.len())
}

/// Overwrites those of `values` whose `bits` are set with the same rows of `others`.
pub(super) fn overwrite(values: &mut [u64], others: &[u64], bits: &BooleanBuffer) {
    let words = bits.bit_chunks();
    for ((values, others), word) in
        values.chunks_mut(WORD).zip(others.chunks(WORD)).zip(words.iter_padded())
    {
        if word == u64::MAX {
            values.copy_from_slice(others);
            continue;
        }
        let mut left = word;
        while left != 0 {
            let row = left.trailing_zeros() as usize;
            values[row] = others[row];
            left &= left - 1;
        }
    }
}

/// Those of `values` whose `bits` are set, of which there are `count`.
pub(super) fn select<T: Copy>(values: &[T], bits: &BooleanBuffer, count: usize) -> Vec<T> {
    let mut selected = Vec::with_capacity(count);
    // All values from here to the word at hand are selected, and have yet to be copied.
    let mut start = 0;
    for (first, mut word) in (0..values.len()).step_by(WORD).zip(bits.bit_chunks().iter_padded()) {
        // A reading changes slowly, so most words of a condition on it are empty, or full but for NULLs.
        if word == u64::MAX || word.count_zeros() <= MOST_GAPS && first + WORD <= values.len() {
            for_each_unset_in(word, |bit| {
                selected.extend_from_slice(&values[start..first + bit]);
                start = first + bit + 1;
            });
            continue;
        }
        if start < first {
            selected.extend_from_slice(&values[start..first]);
        }
        start = values.len().min(first + WORD);
        let values = &values[first..];
        selected.extend((0..word.count_ones()).map(|_| {
            let value = values[word.trailing_zeros() as usize];
            word &= word - 1;
            value
        }));
    }
    selected.extend_from_slice(&values[start..]);
    selected
}

/// Visits each of `rows` whose bit is not set, counted from the first of them.
pub(super) fn for_each_unset(
    bits: &BooleanBuffer,
    rows: Range<usize>,
    mut visit: impl FnMut(usize),
) {
    let words = BitChunks::new(bits.values(), bits.offset() + rows.start, rows.len());
    let last = words.remainder_bits() | u64::MAX << words.remainder_len();
    for (index, word) in words.iter().chain([last]).enumerate() {
        for_each_unset_in(word, |bit| visit(index * WORD + bit));
    }
}

#[inline]
fn for_each_unset_in(mut word: u64, mut visit: impl FnMut(usize)) {
    while word != u64::MAX {
        visit(word.trailing_ones() as usize);
        word |= word + 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_tested_and_selected_at_any_length_and_offset() {
        let passes = |value: u32| value > 100 || value % 7 < 3;
        for count in [0, 1, 63, 64, 65, 300] {
            let values = Vec::from_iter(0..count + 3);
            let bits = test_each(&values, passes).slice(3, count as usize);
            let expected = Vec::from_iter((3..count + 3).filter(|&it| passes(it)));
            assert_eq!(select(&values[3..], &bits, expected.len()), expected);
        }
    }

    #[test]
    fn values_are_selected_around_few_gaps_and_many() {
        for (count, period) in (0..330).flat_map(|count| [1, 9, 13, 64, 150].map(|it| (count, it)))
        {
            let passes = |value: &u32| !value.is_multiple_of(period) && !(140..170).contains(value);
            let values = Vec::from_iter(1..=count);
            let expected = Vec::from_iter((1..=count).filter(passes));
            let bits = values.iter().map(passes).collect();
            assert_eq!(select(&values, &bits, expected.len()), expected);
        }
    }
}
