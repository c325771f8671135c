//! What the numbers in a sample of some files need of their columns, so that `--create` loses none of their digits.

use std::collections::HashMap;

use apiary_table::digits::Digits;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};

/// The numbers that have been seen, by the name of their column.
pub struct Sample(HashMap<String, Needs>);

#[derive(Default)]
struct Needs {
    whole: u64,
    places: u64,
    is_beyond_double: bool,
    has_long_integer: bool,
    /// Whether there is a NaN or an infinity.
    is_beyond_decimal: bool,
    /// How each was written, in a column that tells rows apart.
    spellings: Option<HashMap<Digits, String>>,
    /// Whether two of those differ only as `1.1` and `1.10` do.
    needs_text: bool,
}

impl Sample {
    /// The values of the `identifying` columns tell rows or sensors apart.
    pub fn new<'a>(identifying: impl Iterator<Item = &'a String>) -> Sample {
        let needs = || Needs { spellings: Some(HashMap::new()), ..Needs::default() };
        Sample(identifying.map(|name| (name.clone(), needs())).collect())
    }

    /// Counts a `number`, as programs write it. `text` is how it stands in a file that could mean text by it.
    pub(super) fn add(&mut self, column: &str, number: &str, text: Option<&str>) {
        let needs = self.0.entry(column.to_owned()).or_default();
        let Some(digits) = Digits::of(number) else {
            needs.is_beyond_decimal = true;
            return;
        };
        (needs.whole, needs.places) =
            (needs.whole.max(digits.whole()), needs.places.max(digits.places()));
        // A double may happen to hold one long identifier, but not the next.
        let is_long = digits.whole() > f64::DIGITS.into() && !number.contains(['.', 'e', 'E']);
        needs.has_long_integer |= is_long;
        needs.is_beyond_double |= !number.parse().is_ok_and(|it| digits.are_those_of(it));
        if let Some((spellings, text)) = needs.spellings.as_mut().zip(text) {
            needs.needs_text |= spellings.entry(digits).or_insert_with(|| text.to_owned()) != text;
        }
    }

    /// The type for `column`, which is the `usual` one if that holds all that was seen.
    pub fn type_for(&self, column: &str, usual: &DataType) -> DataType {
        match self.0.get(column) {
            Some(needs) if needs.needs_text && usual.is_numeric() => DataType::Utf8,
            Some(needs)
                if (needs.is_beyond_double || needs.has_long_integer) && usual.is_floating() =>
            {
                match needs.is_beyond_decimal
                    || needs.whole + needs.places > DECIMAL128_MAX_PRECISION.into()
                {
                    true if needs.is_beyond_double => DataType::Utf8,
                    true => usual.clone(),
                    false => DataType::Decimal128(DECIMAL128_MAX_PRECISION, needs.places as i8),
                }
            }
            _ => usual.clone(),
        }
    }
}
