//! Sizes as people write them.

/// Bytes, from text such as `512MiB`, `1.5GB` or `1G`. A unit of one letter is a binary one.
pub(crate) fn parse(text: &str) -> Result<usize, String> {
    let digits = text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len());
    let (number, unit) = text.split_at(digits);
    let unit_bytes: Option<u64> = match unit.trim().to_ascii_lowercase().as_str() {
        "" | "b" => Some(1),
        "k" | "kib" => Some(1 << 10),
        "m" | "mib" => Some(1 << 20),
        "g" | "gib" => Some(1 << 30),
        "t" | "tib" => Some(1 << 40),
        "kb" => Some(1_000),
        "mb" => Some(1_000_000),
        "gb" => Some(1_000_000_000),
        "tb" => Some(1_000_000_000_000),
        _ => None,
    };
    match (number.parse::<f64>(), unit_bytes) {
        (Ok(number), Some(unit_bytes)) => Ok((number * unit_bytes as f64) as usize),
        _ => Err("expected a size such as 512MiB or 1GiB".to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::parse;

    #[test]
    fn sizes_take_binary_and_decimal_units() {
        assert_eq!(parse("1.5GiB"), Ok(3 << 29));
        assert_eq!(parse("256m"), Ok(256 << 20));
        assert_eq!(parse("2 MB"), Ok(2_000_000));
        assert_eq!(parse("0"), Ok(0));
        assert!(["", "GiB", "-1", "1 pint"].iter().all(|text| parse(text).is_err()));
    }
}
