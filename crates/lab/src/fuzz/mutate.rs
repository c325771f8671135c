//! Damage that leaves most of the structure in place, so that it gets past the first checks.

use crate::dice::Dice;

/// What parsers of text stumble over.
const ODD_TEXT: &[&str] = &[
    "",
    "0",
    "-0",
    "-1",
    "255",
    "2147483648",
    "-9223372036854775808",
    "18446744073709551616",
    "1e308",
    "1e-999",
    "1e4294967296",
    "0.00000000000000000000000000000000000000001",
    "NaN",
    "-inf",
    "null",
    "true",
    "\"",
    "'",
    "\\",
    "\\u0000",
    "\\ud800",
    "%",
    "%00",
    "%ff",
    "%2f..",
    "\0",
    "\r",
    "\n",
    " ",
    ",",
    "=",
    "[",
    "{\"a\":",
    "é",
    "\u{202e}",
    "𝄞",
    "İ",
    "+262143",
    "-99999",
    "24",
    "60",
];

/// Lengths, counts and offsets that decoders of binary formats trust at their peril.
const ODD_NUMBERS: &[i64] =
    &[0, 1, -1, -8, 127, 255, 65_536, 1 << 30, i32::MAX as i64, i32::MIN as i64, 1 << 40, i64::MAX];

/// Damages `text` a word at a time, with its own words, [`ODD_TEXT`] and those of `dictionary`.
pub(super) fn words(dice: &Dice, text: &str, dictionary: &[&str]) -> String {
    let is_word = |letter: char| letter.is_alphanumeric() || letter == '_';
    let mut words: Vec<String> = Vec::new();
    for letter in text.chars() {
        match words.last_mut() {
            Some(word) if is_word(letter) && word.starts_with(is_word) => word.push(letter),
            _ => words.push(letter.to_string()),
        }
    }
    for _ in 0..dice.pick(&[1, 1, 1, 2, 4]) {
        let is_number = |at: &usize| words[*at].starts_with(|it: char| it.is_ascii_digit());
        let numbers: Vec<_> = (0..words.len()).filter(is_number).collect();
        let Some(last) = words.len().checked_sub(1) else { break };
        let (at, other) = (dice.up_to(last), dice.up_to(last));
        let phrase = at..words.len().min(at + dice.up_to(12));
        match dice.roll(0..=9) {
            0..=2 if !numbers.is_empty() => words[dice.pick(&numbers)] = dice.pick(ODD_TEXT).into(),
            0..=3 => words[at] = dice.pick(ODD_TEXT).into(),
            4 | 5 if !dictionary.is_empty() => words[at] = dice.pick(dictionary).into(),
            4..=6 => words[at] = words[other].clone(),
            7 => drop(words.drain(phrase)),
            8 => words.insert(other, words[phrase].concat()),
            _ => words.insert(at, words[phrase].concat().repeat(dice.pick(&[2, 60, 3_000]))),
        }
    }
    words.concat()
}

/// Damages `bytes`, mostly without moving any, since binary formats are full of offsets.
pub(super) fn bytes(dice: &Dice, mut bytes: Vec<u8>) -> Vec<u8> {
    for _ in 0..dice.pick(&[1, 1, 1, 2, 6]) {
        let Some(last) = bytes.len().checked_sub(1) else { break };
        let (at, other) = (dice.up_to(last), dice.up_to(last));
        let stretch = at..bytes.len().min(at + dice.up_to(40));
        let number = dice.pick(ODD_NUMBERS).to_le_bytes();
        let mut overwrite = |at: usize, with: &[u8]| {
            bytes[at..].iter_mut().zip(with).for_each(|(byte, new)| *byte = *new);
        };
        match dice.roll(0..=11) {
            0 | 1 => overwrite(at / 4 * 4, &number[..4]),
            2 | 3 => overwrite(at / 8 * 8, &number),
            // A varint of two thousand million.
            4 => overwrite(at, &[0xfe, 0xff, 0xff, 0xff, 0x0f]),
            5 | 6 => bytes[at] ^= 1 << dice.roll(0..=7),
            7 | 8 => bytes[at] = bytes[at].wrapping_add_signed(dice.pick(&[1, -1, 2, -2, 8])),
            9 => bytes.truncate(at),
            10 => drop(bytes.drain(stretch)),
            _ => drop(bytes.splice(other..other, bytes[stretch].to_vec())),
        }
    }
    bytes
}
