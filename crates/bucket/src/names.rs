//! Telling Apiary's keys from other people's.
//!
//! A prefix may hold a farm's own files, or another swarm. Whatever is found by a listing is therefore
//! acted on only if its whole key has a form that Apiary writes, down to the number of digits.

/// Whether `text` is a number of so many hex `digits`, as Apiary would write it.
pub fn is_hex(text: &str, digits: usize) -> bool {
    text.len() == digits && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

/// Whether `text` is a decimal number of any length.
pub fn is_decimal(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// The name of `key` in `folder`, if it lies directly there.
pub fn name_in<'a>(folder: &str, key: &'a str) -> Option<&'a str> {
    key.strip_prefix(folder)?.strip_prefix('/').filter(|name| !name.contains('/'))
}
