use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, BinaryArray, BooleanArray, Decimal128Array, Float32Array, Float64Array,
    Int64Array, StringArray, TimestampMicrosecondArray, UInt32Array,
};
use arrow::compute::{cast, concat, nullif, take};
use arrow::datatypes::DataType;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::pages::Encoder;
use super::values::Strings;
use super::{Page, decode_dictionary, decode_page, series_hashes};

/// Encodes `values` as one share, in pages of six series of `series_rows`. Checks that they decode
/// bit for bit, and returns the bytes that a row took.
fn round_trip(values: &ArrayRef, series_rows: usize) -> f64 {
    let (data_type, mut strings) = (values.data_type(), Strings::default());
    let mut numbers = strings.number(values).unwrap().values().to_vec();
    let is_valid = Vec::from_iter((0..values.len()).map(|row| values.is_valid(row)));
    let (mut encoder, stored) =
        Encoder::new((&mut numbers, &is_valid), data_type, &strings).unwrap();
    let look_up = |keys: Vec<u32>| {
        let dictionary = decode_dictionary(&stored, data_type).unwrap();
        take(&dictionary, &UInt32Array::from(keys), None).unwrap()
    };
    let (mut bytes, mut pages) = (stored.len(), Vec::new());
    for start in (0..values.len()).step_by(6 * series_rows) {
        let rows = (values.len() - start).min(6 * series_rows);
        let ends = (1..=rows.div_ceil(series_rows)).map(|series| rows.min(series * series_rows));
        let page = encoder.next_page(&Vec::from_iter(ends)).unwrap();
        bytes += page.len();
        pages.push(match decode_page(&page, rows, data_type).unwrap() {
            Page::Values(values) => values,
            Page::Keys(keys) => look_up(keys),
            Page::Runs(keys, ends) => look_up(
                (0..rows as u32).map(|row| keys[ends.partition_point(|&it| it <= row)]).collect(),
            ),
        });
    }
    let decoded = concat(&Vec::from_iter(pages.iter().map(|it| it as &dyn Array))).unwrap();
    assert!(decoded.to_data() == values.to_data(), "{data_type}: {values:?} became {decoded:?}");
    bytes as f64 / values.len() as f64
}

#[test]
fn values_of_every_type_and_pattern_come_back_bit_for_bit() {
    const ODD: [f64; 8] = [f64::NAN, -f64::NAN, -0.0, 0.0, f64::INFINITY, f64::MIN, 5e-324, 4.5e15];
    for seed in 0..300 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let rows = [1, 2, 127, 129, 1_000, 5_000][rng.random_range(0..6)];
        let mut some_bits = || rng.random::<i64>() >> rng.random_range(0..64);
        let (start, step, noise) =
            (some_bits(), some_bits() >> (seed % 3 * 31), some_bits() >> (seed % 2 * 50));
        let [odd, null] = [(); 2].map(|()| [0.0, 0.0, 0.003, 0.4, 1.0][rng.random_range(0..5)]);
        let integers = Int64Array::from_iter_values((0..rows).map(|row| {
            match rng.random_bool(odd) {
                true => [i64::MIN, i64::MAX, 0, -1, u32::MAX.into(), -999][rng.random_range(0..6)],
                false => start
                    .wrapping_add(step.wrapping_mul(row))
                    .wrapping_add_unsigned(rng.random_range(0..=noise.unsigned_abs())),
            }
        }));
        let power = 10_f64.powi(rng.random_range(0..12));
        let floats = Float64Array::from_iter_values(integers.values().iter().map(|&it| {
            if rng.random_bool(odd) { ODD[rng.random_range(0..8)] } else { it as f64 / power }
        }));
        let each = || integers.values().iter().copied();
        let narrow = |bits, data_type| {
            cast(&Int64Array::from_iter_values(each().map(|it| it << bits >> bits)), &data_type)
                .unwrap()
        };
        let columns: [ArrayRef; 12] = [
            narrow(56, DataType::Int8),
            narrow(48, DataType::Int16),
            narrow(32, DataType::Int32),
            cast(&narrow(32, DataType::Int32), &DataType::Date32).unwrap(),
            Arc::new(TimestampMicrosecondArray::from_iter_values(
                each().map(|it| it.wrapping_mul(1_000)),
            )),
            Arc::new(BooleanArray::from_unary(&integers, |it| it % 3 == 0)),
            Arc::new(Decimal128Array::from_iter_values(each().map(i128::from))),
            Arc::new(StringArray::from_iter_values(
                each().map(|it| format!("{it}é").replace("0é", "")),
            )),
            Arc::new(BinaryArray::from_iter_values(each().map(i64::to_be_bytes))),
            Arc::new(Float32Array::from_iter_values(floats.values().iter().map(|&it| it as f32))),
            Arc::new(floats),
            Arc::new(integers.clone()),
        ];
        let nulls = BooleanArray::from_iter((0..rows).map(|_| Some(rng.random_bool(null))));
        let series_rows = [1, 7, 600][rng.random_range(0..3)];
        for column in columns {
            round_trip(&nullif(&column, &nulls).unwrap(), series_rows);
        }
    }
}

#[test]
fn untidy_readings_take_little_more_than_their_noise() {
    let (rng, rows) = (&mut ChaCha8Rng::seed_from_u64(0), 0..96_000_i64);
    // One time in 500 is repeated. The jitter needs five bits.
    let times = rows.clone().map(|row| (row % 1_200 - row / 500) * 1_037 + rng.random_range(0..30));
    let times =
        TimestampMicrosecondArray::from_iter_values(times.map(|ms| (ms + (1 << 40)) * 1_000));
    let bytes = round_trip(&(Arc::new(times) as _), 1_200);
    assert!(bytes < 0.72, "a time takes {bytes} bytes");

    // The noise needs four bits.
    let readings = Float64Array::from_iter(rows.map(|row| match rng.random_range(0..2_000) {
        0 => Some(-999.0),
        1..=20 => None,
        _ => Some((row / 1_200 * 37 % 300 + rng.random_range(0..11)) as f64 / 10.0),
    }));
    let bytes = round_trip(&(Arc::new(readings) as _), 1_200);
    assert!(bytes < 0.54, "a reading takes {bytes} bytes");
}

#[test]
fn hashes_are_those_that_stored_copies_were_sorted_by() {
    let texts: ArrayRef = Arc::new(StringArray::from(vec![Some(""), Some("a"), None]));
    for data_type in [DataType::Utf8, DataType::LargeUtf8, DataType::Utf8View] {
        assert_eq!(
            series_hashes(&cast(&texts, &data_type).unwrap()),
            [0xef46_db37, 0xd24e_c4f1, 0]
        );
    }
    for data_type in [DataType::Int8, DataType::Int32, DataType::Int64] {
        let zero = cast(&Int64Array::from(vec![0]), &data_type).unwrap();
        assert_eq!(series_hashes(&zero), [0x34c9_6acd]);
    }
}

#[test]
fn whole_milliseconds_with_gaps_and_strays_come_back_under_every_model() {
    use super::{numbers, packing};
    for gap in [0, 400, 1 << 40] {
        let stray = |row: i64| if row % 97 == 50 { 400 } else { row * row % 3 };
        let millis = (0..3_000).map(|row| row * 1_000 + stray(row) + row / 700 * gap);
        let (micros, data_type) =
            (Vec::from_iter(millis.map(|it| it * 1_000)), arrow::datatypes::DataType::Int64);
        for model in packing::Model::ALL {
            let mut packed = Vec::new();
            numbers::encode(&micros, &[1_000, 3_000], (&data_type, model), &mut packed);
            assert_eq!(numbers::decode(&packed, micros.len(), &data_type).unwrap(), micros);
        }
    }
}
