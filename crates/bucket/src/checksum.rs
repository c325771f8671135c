//! The checksum of every JSON object in the bucket.
//!
//! An object begins with 32 blanks, which spell the CRC-32 of its key and of the rest of its bytes:
//! a space is 0 and a tab is 1. Blanks are used because every JSON parser skips them. One rule thus
//! serves arrays, maps and bare numbers, which have no place for another field, and both Delta
//! readers and nodes from before there were checksums read the object as they always did.
//!
//! Those older nodes write no checksum, and their objects are accepted without one. Their JSON
//! never has a tab in it, so a checksum is recognised by any of its tabs, and there is no name or
//! flag whose damage would switch the check off. Since the checksum comes first, it also survives,
//! and exposes, the loss of the object's end.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

/// How many bytes the checksum takes at the start of an object.
pub const BYTES: usize = u32::BITS as usize;

/// `body`, which begins with JSON, as it is to be stored under `key`.
pub fn prepend(key: &str, body: &[u8]) -> Bytes {
    [&blanks(key, body), body].concat().into()
}

/// Whether the writer of `object` gave it a checksum.
pub fn is_present(object: &[u8]) -> bool {
    object.starts_with(b" ") || object.iter().take(BYTES).any(|&byte| byte == b'\t')
}

/// Whether `object` has a checksum, and matches it.
pub fn is_sound(key: &str, object: &[u8]) -> bool {
    object.split_first_chunk().is_some_and(|(stored, body)| *stored == blanks(key, body))
}

/// Whether `object` begins much like one with a checksum, as no binary format does, and fails it.
pub(crate) fn is_broken(key: &str, object: &[u8]) -> bool {
    let blanks = object.iter().take(BYTES).filter(|byte| matches!(byte, b' ' | b'\t')).count();
    blanks >= BYTES / 2 && !is_sound(key, object)
}

/// Fails if `object` is empty, or has a checksum that it does not match.
pub fn verify(key: &str, object: &[u8]) -> Result<()> {
    if object.is_empty() {
        return Err(Error::damaged(key, "it is empty"));
    }
    if is_present(object) && !is_sound(key, object) {
        return Err(Error::damaged(key, "it does not match its checksum"));
    }
    Ok(())
}

/// `value` as it is to be stored under `key`.
pub fn encode<T: Serialize + ?Sized>(key: &str, value: &T) -> Bytes {
    prepend(key, &serde_json::to_vec(value).expect("what is stored is plain data"))
}

/// The value in `object`, which was read from `key`.
pub fn decode<T: DeserializeOwned>(key: &str, object: &[u8]) -> Result<T> {
    verify(key, object)?;
    serde_json::from_slice(object).map_err(|error| Error::damaged(key, error))
}

/// The bytes that were written, if `object` differs from them in one bit, or in one byte of its
/// checksum. Other damage passes for that about once in 2^32 / bits times, so parse the result too.
pub fn correct(key: &str, object: &[u8]) -> Option<Bytes> {
    const POLYNOMIAL: u32 = 0xedb8_8320;
    let (stored, body) = object.split_first_chunk::<BYTES>()?;
    let pairs = stored.iter().zip(blanks(key, body));
    let wrong: Vec<_> = pairs.map(|(&stored, computed)| stored != computed).collect();
    if wrong.iter().filter(|&&wrong| wrong).count() == 1 {
        return Some(prepend(key, body));
    }
    // A CRC is linear: a flipped bit changes it by an amount that depends only on how far from the
    // end that bit is.
    let difference = wrong.iter().fold(0, |bits, &wrong| bits << 1 | u32::from(wrong));
    let step = |effect: &u32| Some(effect >> 1 ^ if effect & 1 == 1 { POLYNOMIAL } else { 0 });
    let effects = std::iter::successors(Some(POLYNOMIAL), step);
    let (bit, _) = (0..body.len() * 8).rev().zip(effects).find(|&(_, it)| it == difference)?;
    let mut corrected = object.to_vec();
    corrected[BYTES + bit / 8] ^= 1 << (bit % 8);
    verify(key, &corrected).ok().filter(|()| is_present(object)).map(|()| corrected.into())
}

fn blanks(key: &str, body: &[u8]) -> [u8; BYTES] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(key.as_bytes());
    crc.update(body);
    let crc = crc.finalize();
    std::array::from_fn(|bit| if (crc << bit) >> (BYTES - 1) == 0 { b' ' } else { b'\t' })
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn samples() -> impl Iterator<Item = Value> {
        // Enough that both kinds of blank come first, and that every shape of JSON follows them.
        (0..16).flat_map(|n| [json!(n * 77), json!(format!("{n}")), json!([n]), json!({"n": n})])
    }

    #[test]
    fn a_parser_that_knows_nothing_of_checksums_reads_the_same_value() {
        for value in samples() {
            assert_eq!(serde_json::from_slice::<Value>(&encode("key", &value)).unwrap(), value);
        }
    }

    #[test]
    fn an_object_without_a_checksum_is_accepted() {
        for value in samples() {
            assert_eq!(decode("key", value.to_string().as_bytes()), Ok(value));
        }
    }

    #[test]
    fn every_flipped_bit_and_every_lost_end_is_damage() {
        for object in samples().map(|value| encode("key", &value)) {
            for bit in 0..object.len() * 8 {
                let mut flipped = object.to_vec();
                flipped[bit / 8] ^= 1 << (bit % 8);
                assert!(decode::<Value>("key", &flipped).is_err(), "bit {bit} of {object:?}");
                assert!(decode::<Value>("key", &object[..bit / 8]).is_err());
            }
        }
    }

    #[test]
    fn damage_to_the_checksum_lets_no_other_damage_through() {
        for object in samples().map(|value| encode("key", &value)) {
            for (first, other) in (0..8).flat_map(|it| (8..object.len() * 8).map(move |o| (it, o)))
            {
                let mut flipped = object.to_vec();
                flipped[0] ^= 1 << first;
                flipped[other / 8] ^= 1 << (other % 8);
                assert!(decode::<Value>("key", &flipped).is_err(), "{flipped:?}");
            }
        }
    }

    #[test]
    fn any_one_flipped_bit_is_put_back() {
        for object in samples().map(|value| encode("key", &value)) {
            for bit in 0..object.len() * 8 {
                let mut flipped = object.to_vec();
                flipped[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(correct("key", &flipped), Some(object.clone()), "bit {bit}");
            }
            assert_eq!(correct("key", &object[..object.len() - 1]), None);
        }
    }

    #[test]
    fn the_right_bytes_under_the_wrong_key_are_damage() {
        assert!(decode::<u64>("other", &encode("key", &7)).is_err());
    }
}
