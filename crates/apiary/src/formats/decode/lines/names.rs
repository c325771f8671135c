//! The names of tables and columns, from those of measurements and keys.

use std::borrow::Cow;

use apiary_table::{Alert, TableName, is_banned_in_column_name};

use crate::formats::decode::Flaw;

/// The table that keeps bad lines.
pub const REJECTED_TABLE: &str = "apiary_rejected_lines";

/// A table's definition records the spelling, so it has to be bounded.
const MOST_MEASUREMENT_BYTES: usize = 1_024;
/// The part of a name that is kept if it is too long for a table. A hash of the whole follows it.
const KEPT_BYTES: usize = 55;

/// The table for a measurement. Several spellings may share one, and a column then tells them apart.
pub(super) fn table_name(measurement: &str) -> Result<TableName, Flaw> {
    if measurement.len() > MOST_MEASUREMENT_BYTES {
        let problem = format!("the measurement is longer than {MOST_MEASUREMENT_BYTES} bytes");
        return Err(Flaw::new(problem));
    }
    let plain =
        measurement.replace(|c: char| c.is_ascii_punctuation() && c != '-' || c == ' ', "_");
    let name = TableName::parse(&plain).or_else(|_| TableName::parse(&spelt_out(measurement)));
    match name.map_err(|error| Flaw::new(error.to_string()))? {
        name if name.as_str().eq_ignore_ascii_case(REJECTED_TABLE) => {
            Err(Flaw::new(format!("the name {REJECTED_TABLE} is reserved")))
        }
        name if Alert::name_in(&name).is_some() => {
            Err(Flaw::new(format!("the name {name} is reserved for an alert")))
        }
        name => Ok(name),
    }
}

/// A name that SQL takes without quotes. Home Assistant names measurements after units, so the signs
/// that are common in those become words.
fn spelt_out(measurement: &str) -> String {
    let mut name = String::new();
    for c in measurement.chars() {
        match c {
            '°' => name += "deg",
            '%' => name += "percent",
            '²' | '₂' => name += "2",
            '³' => name += "3",
            '\u{b5}' | '\u{3bc}' => name += "u",
            '\u{3a9}' | '\u{2126}' => name += "ohm",
            _ if c.is_ascii_alphanumeric() => name.push(c.to_ascii_lowercase()),
            _ if c.is_ascii() => name += "_",
            _ => name += &format!("u{:04x}", u32::from(c)),
        }
    }
    if !name.starts_with(|first: char| first.is_ascii_alphabetic()) {
        name.insert_str(0, "m_");
    }
    if TableName::parse(&name).is_err() {
        name.truncate(KEPT_BYTES);
        name += &format!("_{}", &blake3::hash(measurement.as_bytes()).to_hex()[..8]);
    }
    name
}

/// The name of the column that a key would have if it came first.
pub(super) fn column_name(key: &str) -> String {
    key.replace(is_banned_in_column_name, "_")
}

/// What a key has in common with its column's name. No two columns differ only in case.
pub(super) fn folded(key: &str) -> Cow<'_, str> {
    match key.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_')) {
        true => Cow::Borrowed(key),
        false => Cow::Owned(column_name(key).to_lowercase()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored tables have these names, so they may never change.
    #[test]
    fn every_measurement_has_a_table() {
        let name = |measurement: &str| table_name(measurement).unwrap().to_string();
        for (measurement, table) in [
            ("Soil.temp-2", "Soil_temp-2"),
            ("km/h", "km_h"),
            ("°C", "degc"),
            ("%", "percent"),
            ("W/m²", "w_m2"),
            ("µg/m³", "ug_m3"),
            ("1wire", "m_1wire"),
            ("$", "m__"),
            ("温度", "u6e29u5ea6"),
        ] {
            assert_eq!(name(measurement), table);
        }
        let long = "x".repeat(100);
        assert_ne!(name(&format!("{long}a")), name(&format!("{long}b")));
    }
}
