//! Taking one line apart, in one pass and with no allocation unless it has escapes.
//!
//! The grammar is that of InfluxDB 3's parser, the `influxdb-line-protocol` crate, and a test holds
//! the two together. That parser tries each kind of value in turn, and was most of a write's cost.
//! Where InfluxDB 1 and 2 differ, this one follows them, since it serves their clients: it takes `.5`, `5.` and a
//! tab in a name, and in a name a backslash does not escape another.

use std::borrow::Cow;
use std::fmt;

use crate::formats::decode::{Flaw, excerpt};

/// A line's tags and fields take some ten bytes of memory for each of its own.
pub(super) const MAX_LINE_BYTES: usize = 1 << 20;

/// The parts of a line. One of these is used for line after line, and keeps its memory.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Line<'a> {
    pub(super) measurement: Cow<'a, str>,
    pub(super) tags: Vec<(Cow<'a, str>, Cow<'a, str>)>,
    pub(super) fields: Vec<(Cow<'a, str>, Value<'a>)>,
    pub(super) timestamp: Option<i64>,
}

/// The value of a field. Numbers are left as text, since their column says how to read them.
#[derive(Debug, PartialEq)]
pub(super) enum Value<'a> {
    Float(&'a str),
    /// It fits an `i64`.
    Signed(&'a str),
    /// It fits a `u64`.
    Unsigned(&'a str),
    Text(Cow<'a, str>),
    Boolean(bool),
}

impl fmt::Display for Value<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Value::Float(digits) => write!(out, "{digits}"),
            Value::Signed(digits) => write!(out, "{digits}i"),
            Value::Unsigned(digits) => write!(out, "{digits}u"),
            Value::Text(text) => write!(out, "the string \"{text}\""),
            Value::Boolean(truth) => write!(out, "{truth}"),
        }
    }
}

/// Where a name or a string ends, and what a backslash within it stands before.
struct Lexeme {
    /// By byte. A backslash is among them.
    stops: [bool; 256],
    escapes: &'static [u8],
}

impl Lexeme {
    const fn new(mut ends: &[u8], escapes: &'static [u8]) -> Lexeme {
        let mut stops = [false; 256];
        stops[b'\\' as usize] = true;
        while let [end, rest @ ..] = ends {
            (stops[*end as usize], ends) = (true, rest);
        }
        Lexeme { stops, escapes }
    }
}

static MEASUREMENT: Lexeme = Lexeme::new(b" \n\0,", b",= \"");
static TAG_KEY: Lexeme = Lexeme::new(b" \n=", b",= ");
static FIELD_KEY: Lexeme = Lexeme::new(b" \n=", b",= \"");
static TAG_VALUE: Lexeme = Lexeme::new(b" \n,", b",= ");
static STRING: Lexeme = Lexeme::new(b"\"", b"\\\"");

/// What should have come next.
type Expected = &'static str;

/// Why a line could not be read. It is put into words only if it will be shown.
#[derive(Debug)]
pub(super) struct SyntaxError {
    /// `None` if the line is too long.
    expected: Option<Expected>,
    at: usize,
    /// The bad line ends at the first line break after so many bytes. Those before are in strings that
    /// were closed properly. A string that was not must not take the next lines with it.
    pub(super) sound_bytes: usize,
}

impl SyntaxError {
    /// What is wrong with `text`, which gave this error.
    pub(super) fn flaw(&self, text: &str) -> Flaw {
        let Some(expected) = self.expected else {
            return Flaw::new(format!("the line is longer than {} MiB", MAX_LINE_BYTES >> 20));
        };
        let found = excerpt(text[self.at..].lines().next().unwrap_or_default());
        Flaw::new(format!("this is not line protocol: expected {expected}, but found '{found}'"))
    }
}

impl<'a> Line<'a> {
    /// Reads the line with which `text` begins, and returns its length without trailing space.
    pub(super) fn read(&mut self, text: &'a str) -> Result<usize, SyntaxError> {
        let start = &text[..text.ceil_char_boundary(MAX_LINE_BYTES + 1)];
        let mut cursor = Cursor { text: start, at: 0, sound_bytes: 0 };
        let expected = match self.read_parts(&mut cursor) {
            _ if cursor.at > MAX_LINE_BYTES => None,
            Ok(()) if is_end_of_line(&text[cursor.at..]) => return Ok(cursor.at),
            Ok(()) => Some("the end of the line"),
            Err(expected) => Some(expected),
        };
        Err(SyntaxError { expected, at: cursor.at, sound_bytes: cursor.sound_bytes })
    }

    fn read_parts(&mut self, cursor: &mut Cursor<'a>) -> Result<(), Expected> {
        self.tags.clear();
        self.fields.clear();
        self.measurement = cursor.name(&MEASUREMENT, "a measurement")?;
        while cursor.skip(b',') {
            self.tags.push((
                cursor.key(&TAG_KEY, "a tag")?,
                cursor.name(&TAG_VALUE, "the value of a tag")?,
            ));
        }
        if cursor.skip_while(|byte| byte == b' ') == 0 {
            return Err("a space and some fields");
        }
        cursor.skip_while(|byte| matches!(byte, b' ' | b'\t'));
        loop {
            self.fields.push((cursor.key(&FIELD_KEY, "a field")?, cursor.value()?));
            if !cursor.skip(b',') {
                break;
            }
            // InfluxDB's parser lets a comma follow a lone field, and an agent drops what is refused.
            if self.fields.len() == 1
                && (cursor.peek() == Some(b' ') || is_end_of_line(cursor.rest()))
            {
                break;
            }
        }
        let has_more = !is_end_of_line(cursor.rest()) && cursor.skip_while(|byte| byte == b' ') > 0;
        self.timestamp = has_more.then(|| cursor.timestamp()).transpose()?;
        Ok(())
    }
}

fn is_end_of_line(rest: &str) -> bool {
    rest.bytes().take_while(|&byte| byte != b'\n').all(|byte| byte.is_ascii_whitespace())
}

/// It moves only over whole characters.
struct Cursor<'a> {
    text: &'a str,
    at: usize,
    /// The end of the last string that was closed properly.
    sound_bytes: usize,
}

impl<'a> Cursor<'a> {
    fn peek(&self) -> Option<u8> {
        self.text.as_bytes().get(self.at).copied()
    }

    fn rest(&self) -> &'a str {
        &self.text[self.at..]
    }

    fn skip(&mut self, byte: u8) -> bool {
        let is_there = self.peek() == Some(byte);
        self.at += usize::from(is_there);
        is_there
    }

    #[inline(always)]
    fn skip_while(&mut self, test: impl Fn(u8) -> bool) -> usize {
        let count = self.text.as_bytes()[self.at..].iter().take_while(|&&byte| test(byte)).count();
        self.at += count;
        count
    }

    fn digits(&mut self) -> Result<usize, Expected> {
        Some(self.skip_while(|byte| byte.is_ascii_digit())).filter(|&it| it > 0).ok_or("a digit")
    }

    /// Up to the next stop that is not a backslash, or follows none.
    #[inline(always)]
    fn lexeme(&mut self, kind: &Lexeme) -> Cow<'a, str> {
        let plain = self.up_to_a_stop(kind);
        match self.peek() {
            Some(b'\\') => Cow::Owned(self.rest_of_lexeme(plain.to_owned(), kind)),
            _ => Cow::Borrowed(plain),
        }
    }

    #[inline(always)]
    fn up_to_a_stop(&mut self, kind: &Lexeme) -> &'a str {
        let start = self.at;
        self.skip_while(|byte| !kind.stops[usize::from(byte)]);
        &self.text[start..self.at]
    }

    /// A backslash that escapes nothing is kept.
    #[cold]
    fn rest_of_lexeme(&mut self, mut so_far: String, kind: &Lexeme) -> String {
        while self.skip(b'\\') {
            let escaped = self.peek().filter(|next| kind.escapes.contains(next));
            so_far.push(escaped.map_or('\\', char::from));
            self.at += usize::from(escaped.is_some());
            so_far.push_str(self.up_to_a_stop(kind));
        }
        so_far
    }

    #[inline(always)]
    fn name(&mut self, kind: &Lexeme, what: Expected) -> Result<Cow<'a, str>, Expected> {
        let name = self.lexeme(kind);
        match name.as_bytes().last() {
            None => Err(what),
            Some(b'\\') => Err("no backslash at the end of a name"),
            Some(_) => Ok(name),
        }
    }

    #[inline(always)]
    fn key(&mut self, kind: &Lexeme, what: Expected) -> Result<Cow<'a, str>, Expected> {
        let key = self.name(kind, what)?;
        if self.skip(b'=') { Ok(key) } else { Err("'='") }
    }

    fn value(&mut self) -> Result<Value<'a>, Expected> {
        if matches!(self.peek(), Some(b'-' | b'.' | b'0'..=b'9')) {
            return self.number();
        }
        let start = self.at;
        if self.skip(b'"') {
            let text = self.lexeme(&STRING);
            if self.skip(b'"')
                && (matches!(self.peek(), Some(b',' | b' ')) || is_end_of_line(self.rest()))
            {
                self.sound_bytes = self.at;
                return Ok(Value::Text(text));
            }
            // A line that is too long by itself is reported as such.
            if self.at <= MAX_LINE_BYTES || text.contains('\n') {
                self.at = start;
            }
            return Err("a string that ends with a quote");
        }
        self.skip_while(|byte| byte.is_ascii_alphabetic());
        match &self.text[start..self.at] {
            "t" | "T" | "true" | "True" | "TRUE" => Ok(Value::Boolean(true)),
            "f" | "F" | "false" | "False" | "FALSE" => Ok(Value::Boolean(false)),
            _ => {
                self.at = start;
                Err("a number, a string in quotes, true or false")
            }
        }
    }

    fn number(&mut self) -> Result<Value<'a>, Expected> {
        const DIGITS_THAT_ALWAYS_FIT: usize = 18;
        let (start, is_negative) = (self.at, self.skip(b'-'));
        let digits = if self.peek() == Some(b'.') { 0 } else { self.digits()? };
        let is_short = digits <= DIGITS_THAT_ALWAYS_FIT;
        let whole = &self.text[start..self.at];
        let integer = match self.peek() {
            Some(b'i') => {
                (is_short || whole.parse::<i64>().is_ok()).then_some(Value::Signed(whole))
            }
            Some(b'u') if !is_negative => {
                whole.parse::<u64>().ok().and(Some(Value::Unsigned(whole)))
            }
            _ => {
                if self.skip(b'.') && digits + self.skip_while(|byte| byte.is_ascii_digit()) == 0 {
                    return Err("a digit");
                }
                if self.skip(b'e') || self.skip(b'E') {
                    self.at += usize::from(matches!(self.peek(), Some(b'+' | b'-')));
                    self.digits()?;
                }
                return Ok(Value::Float(&self.text[start..self.at]));
            }
        };
        self.at = if integer.is_some() { self.at + 1 } else { start };
        integer.ok_or("an integer that fits 64 bits")
    }

    fn timestamp(&mut self) -> Result<i64, Expected> {
        let start = self.at;
        self.skip(b'-');
        self.skip_while(|byte| byte.is_ascii_digit());
        self.text[start..self.at].parse().map_err(|_| {
            self.at = start;
            "a timestamp that fits 64 bits"
        })
    }
}

#[cfg(test)]
mod tests {
    use influxdb_line_protocol::{FieldValue, ParsedLine, parse_lines, split_lines};
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const LINES: [&str; 5] = [
        "m a=1",
        "soil,field=7,sensor=a moisture=-0.25,n=7i,u=8u,on=t 1782907200",
        r#"a\ b\,c,k\=1=v\ 2,é=\é f\ g="say \"é\", \\ \n",e=1.5e-3  -5"#,
        "m,t=a=b s=\"two\nlines\",off=FALSE,s2=\"\" 1",
        "m i=-9223372036854775808i,u=18446744073709551615u,f=1E5 9223372036854775807",
    ];
    const PIECES: [&str; 22] = [
        "", " ", ",", "=", "\"", "\\", "\n", "\t", "\r", "\0", "-", "+", ".", "e", "i", "u", "0",
        "9", "t", "rue", "é", "x=1",
    ];

    fn is_same(ours: &Line, theirs: &ParsedLine) -> bool {
        let tags = theirs.series.tag_set.iter().flatten().map(|it| (&*it.0, &*it.1));
        let fields = theirs.field_set.iter().map(|(key, value)| (&**key, value.clone()));
        fn theirs_of<'a>(value: &'a Value) -> FieldValue<'a> {
            match value {
                Value::Float(digits) => FieldValue::F64(digits.parse().unwrap()),
                Value::Signed(digits) => FieldValue::I64(digits.parse().unwrap()),
                Value::Unsigned(digits) => FieldValue::U64(digits.parse().unwrap()),
                Value::Text(text) => FieldValue::String((&**text).into()),
                Value::Boolean(truth) => FieldValue::Boolean(*truth),
            }
        }
        (&*ours.measurement, ours.timestamp) == (&*theirs.series.measurement, theirs.timestamp)
            && ours.tags.iter().map(|it| (&*it.0, &*it.1)).eq(tags)
            && ours.fields.iter().map(|it| (&*it.0, theirs_of(&it.1))).eq(fields)
    }

    fn has_a_bare_point(value: &Value) -> bool {
        let Value::Float(digits) = value else { return false };
        let is_digit = |c: char| c.is_ascii_digit();
        digits
            .split_once('.')
            .is_some_and(|it| !it.0.ends_with(is_digit) || !it.1.starts_with(is_digit))
    }

    fn is_read_otherwise_by_influxdb_1(text: &str) -> bool {
        let text = text.replace(LINES[2], "");
        ["\t", "\\\\", "\\\n", "\\\0", "\\\""].iter().any(|it| text.contains(it))
            || text.split(',').next().is_some_and(|it| it.contains("\\="))
    }

    /// These are what InfluxDB 1.8 stores.
    #[test]
    fn a_name_keeps_its_tabs_and_the_backslashes_that_escape_nothing() {
        for (text, expected) in [
            (r"m,p=\\nas\share v=1", ["m", "p", r"\\nas\share", "v"]),
            (r"m,p=a\\ b\\,c v=1", ["m", "p", r"a\ b\,c", "v"]),
            (r"m\\n,p\\q=a v\\\ w=1", [r"m\\n", r"p\\q", "a", r"v\\ w"]),
            (r#"m\=n\"o,p\"=a\" v\"w=1"#, [r#"m=n"o"#, r#"p\""#, r#"a\""#, r#"v"w"#]),
            ("m\tn,p\tq=a\tb v\tw=1", ["m\tn", "p\tq", "a\tb", "v\tw"]),
        ] {
            let mut line = Line::default();
            line.read(text).unwrap();
            let (tag, field) = (&line.tags[0], &line.fields[0]);
            assert_eq!([&line.measurement, &tag.0, &tag.1, &field.0], expected);
        }
    }

    /// The length matters too, since a request's key is made from the text of its lines.
    #[test]
    fn lines_are_read_as_influxdb_reads_them() {
        let (mut random, mut accepted) = (ChaCha8Rng::seed_from_u64(0), 0);
        for _ in 0..200_000 {
            let mut text = format!("{}\nnext x=1\n", LINES.choose(&mut random).unwrap());
            for _ in 0..random.random_range(0..4) {
                let start = text.floor_char_boundary(random.random_range(0..text.len()));
                let end = text.ceil_char_boundary(start + random.random_range(0..2));
                text.replace_range(start..end, PIECES.choose(&mut random).unwrap());
            }
            let (text, mut ours) = (text.trim_ascii_start(), Line::default());
            let first = split_lines(text).next().unwrap().trim_ascii_end();
            match (ours.read(text), parse_lines(first).next().unwrap()) {
                _ if is_read_otherwise_by_influxdb_1(text) => {}
                (Ok(length), Ok(theirs)) => {
                    assert!(length == first.len() && is_same(&ours, &theirs), "{text:?}: {ours:?}");
                    accepted += 1;
                }
                (Err(_), Err(_)) => {}
                (Ok(_), Err(_)) if ours.fields.iter().any(|it| has_a_bare_point(&it.1)) => {}
                // InfluxDB finds a line's end by counting commas and quotes, even those in keys.
                (Ok(length), Err(_)) if length != first.len() => {}
                (ours, theirs) => panic!("{text:?}: {ours:?}, but {theirs:?}"),
            }
        }
        assert!((50_000..150_000).contains(&accepted), "{accepted}");
    }

    #[test]
    fn a_line_may_have_a_mebibyte() {
        let line = |bytes: usize| format!("m s=\"{}\"\nm s=1", "x".repeat(bytes - 6));
        assert_eq!(Line::default().read(&line(MAX_LINE_BYTES)).unwrap(), MAX_LINE_BYTES);
        for bytes in [MAX_LINE_BYTES + 1, 2 * MAX_LINE_BYTES] {
            let text = line(bytes);
            assert!(
                Line::default().read(&text).unwrap_err().flaw(&text).problem.contains("longer")
            );
        }
    }
}
