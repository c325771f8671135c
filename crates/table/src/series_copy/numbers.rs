//! Making numbers small before they are [packed](super::packing), by a power of ten.
//!
//! A reading of 23.4 is stored as 234, and a time in whole milliseconds without its three zeros. A power is
//! used only if undoing it gives back every bit of every value, so NaN, -0 and unrounded floats stay as they are.

use arrow::datatypes::DataType;

use super::packing::{self, Model, append, ranges, take};
use super::values::bits_of_f32;

const POWERS: [f64; 10] = [1.0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];
/// Adding this to a float of under 2^51 rounds it, and leaves the integer in its low bits. Unlike a
/// conversion, that compiles to vector instructions on every processor.
const ROUNDER: f64 = (3_u64 << 51) as f64;

/// The power of ten of some numbers, if they have one.
pub(crate) type Exponent = Option<u8>;

/// Appends the `numbers` that stand for some values of `data_type`. A series ends at each of `ends`.
pub(super) fn encode(
    numbers: &[i64],
    ends: &[usize],
    (data_type, model): (&DataType, Model),
    out: &mut Vec<u8>,
) {
    let (mut scaled, mut exponents) = (numbers.to_vec(), Vec::<(usize, Exponent)>::new());
    // In a narrow table each series has decimals of its own.
    let all = [numbers.len()];
    for rows in ranges(if data_type.is_floating() { ends } else { &all }) {
        let exponent = scale(&mut scaled[rows.clone()], data_type);
        match exponents.last_mut() {
            Some((count, last)) if *last == exponent => *count += rows.len(),
            _ => exponents.push((rows.len(), exponent)),
        }
    }
    append(&exponents, out);
    packing::pack(&scaled, ends, (model, None), out);
}

pub(super) fn decode(mut input: &[u8], count: usize, data_type: &DataType) -> Option<Vec<i64>> {
    let exponents: Vec<(usize, Exponent)> = take(&mut input)?;
    if let ([(rows, Some(exponent))], false) = (&exponents[..], data_type.is_floating()) {
        let power = *POWERS.get(usize::from(*exponent)).filter(|_| *rows == count)?;
        return packing::unpack(input, count, power as u32);
    }
    let mut numbers = packing::unpack(input, count, 1)?;
    let mut rest = numbers.as_mut_slice();
    for (rows, exponent) in exponents {
        let numbers = rest.split_off_mut(..rows)?;
        let Some(exponent) = exponent else { continue };
        POWERS.get(usize::from(exponent))?;
        match data_type {
            DataType::Float64 => change(numbers, |it| unscale(it, exponent, &DataType::Float64)),
            DataType::Float32 => change(numbers, |it| unscale(it, exponent, &DataType::Float32)),
            _ => return None,
        }
    }
    Some(numbers)
}

/// Undoes [`scale`] for one number.
#[inline(always)]
pub(crate) fn unscale(scaled: i64, exponent: u8, data_type: &DataType) -> i64 {
    let power = POWERS[usize::from(exponent)];
    match data_type {
        DataType::Float64 => fraction(scaled, power).to_bits() as i64,
        DataType::Float32 => bits_of_f32(fraction(scaled, power) as f32),
        _ => scaled.wrapping_mul((power as u32).into()),
    }
}

/// Scales `numbers` by the power that makes them smallest and loses nothing.
pub(crate) fn scale(numbers: &mut [i64], data_type: &DataType) -> Exponent {
    match data_type {
        DataType::Float64 => {
            scale_floats(numbers, |bits| f64::from_bits(bits as u64), |it| it.to_bits() as i64)
        }
        DataType::Float32 => scale_floats(
            numbers,
            |bits| f32::from_bits(bits as u32).into(),
            |it| bits_of_f32(it as f32),
        ),
        _ => {
            let mut exponent = 0;
            while exponent < 6 && numbers.iter().all(|number| number % 1_000 == 0) {
                change(numbers, |number| number / 1_000);
                exponent += 3;
            }
            (exponent > 0).then_some(exponent)
        }
    }
}

fn scale_floats(
    numbers: &mut [i64],
    value_of: impl Fn(i64) -> f64,
    bits_of: impl Fn(f64) -> i64,
) -> Exponent {
    let whole = |bits: i64, power: f64| {
        (value_of(bits) * power + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
    };
    // Processors differ in what arithmetic does to the bits of a NaN, so none may take part in it.
    let is_exact = |bits: i64, power: f64| {
        let whole = whole(bits, power);
        whole.unsigned_abs() < 1 << 51 && bits_of(fraction(whole, power)) == bits
    };
    let exponent =
        POWERS.iter().position(|&power| numbers.iter().all(|&it| is_exact(it, power)))?;
    change(numbers, |bits| whole(bits, POWERS[exponent]));
    Some(exponent as u8)
}

fn fraction(whole: i64, power: f64) -> f64 {
    (f64::from_bits(ROUNDER.to_bits().wrapping_add(whole as u64)) - ROUNDER) / power
}

fn change(numbers: &mut [i64], function: impl Fn(i64) -> i64) {
    numbers.iter_mut().for_each(|number| *number = function(*number));
}
