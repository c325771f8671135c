//! Compact headers: what a writer needs of a JSON object, packed into its first bytes.
//!
//! Each of 300 writers reads the head hint and about three versions for every write. That is 20 KB, of
//! which it needs a few numbers, and it was most of what an idle farm downloaded. So those objects open with
//! a field `compact_header`, and a writer asks for that much of them. Other readers ignore the field.
//!
//! The object's checksum cannot vouch for a part of it, so a compact header has one of its own. One that is
//! absent, cut off or damaged costs a second request, for the whole object.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The name says how the compact header is packed. If that changes, so must the name.
const FIELD: &[u8] = br#""brief":""#;
/// The field comes after the object's checksum, and in a version after its time.
const FIELD_WITHIN_BYTES: usize = 96;

/// The value of the field, for the object at `key`.
pub(crate) fn encode<T: Serialize>(key: &str, compact_header: &T) -> String {
    let mut bytes = postcard::to_stdvec(compact_header).expect("a compact header is plain data");
    bytes.extend(checksum(key, &bytes));
    STANDARD_NO_PAD.encode(bytes)
}

/// The compact header in the `opening` of the object at `key`, if all of it is there and sound.
pub(crate) fn decode<T: DeserializeOwned>(key: &str, opening: &[u8]) -> Option<T> {
    let mut places = opening.windows(FIELD.len()).take(FIELD_WITHIN_BYTES);
    let text = &opening[places.position(|place| place == FIELD)? + FIELD.len()..];
    let bytes = STANDARD_NO_PAD.decode(&text[..text.iter().position(|&it| it == b'"')?]).ok()?;
    let (packed, stated) = bytes.split_last_chunk()?;
    (*stated == checksum(key, packed)).then(|| postcard::from_bytes(packed).ok())?
}

fn checksum(key: &str, packed: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(key.as_bytes());
    crc.update(packed);
    crc.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compact_header_that_is_cut_off_flipped_or_misplaced_is_none() {
        let numbers = vec![1_u64, 300, 1 << 60];
        let opening = format!(r#"{{"brief":"{}""#, encode("key", &numbers)).into_bytes();
        assert_eq!(decode("key", &opening), Some(numbers));
        assert_eq!(decode::<Vec<u64>>("another", &opening), None);
        for bit in 8..opening.len() * 8 {
            let mut flipped = opening.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode::<Vec<u64>>("key", &flipped), None, "bit {bit}");
            assert_eq!(decode::<Vec<u64>>("key", &opening[..bit / 8]), None);
        }
    }
}
