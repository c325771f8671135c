//! Numbers as spreadsheets write them: with a decimal comma, or with their thousands set apart.

use arrow::array::ArrayRef;

use crate::formats::decode::column::Column;

/// What stands before the fraction. The other of the two may then stand between thousands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mark {
    Point,
    Comma,
}

impl Mark {
    /// The mark of `text`, if it is a number with that mark and not with the other.
    pub(super) fn shown_by(text: &str) -> Option<Mark> {
        match [Mark::Point, Mark::Comma].map(|mark| mark.plain(text).is_some()) {
            [false, true] if is_address(text) => None,
            [true, false] => Some(Mark::Point),
            [false, true] => Some(Mark::Comma),
            _ => None,
        }
    }

    /// `text` as a program would write it, if it is a number with this mark.
    pub(super) fn plain(self, text: &str) -> Option<String> {
        let (mark, other) = if self == Mark::Point { ('.', ',') } else { (',', '.') };
        let text = text.trim();
        let unsigned = text.strip_prefix(['+', '-', '−']).unwrap_or(text);
        let (whole, fraction) = unsigned.split_at(unsigned.find(mark).unwrap_or(unsigned.len()));
        let mut groups = whole.split([other, ' ', '\u{a0}', '\u{202f}', '\'', '’']);
        let first = groups.next()?;
        let mut plain = String::with_capacity(text.len());
        plain.extend([if text.starts_with(['-', '−']) { "-" } else { "" }, first]);
        let are_digits = |it: &str| it.bytes().all(|it| it.is_ascii_digit());
        for group in groups {
            let leads =
                matches!(first.len(), 1..=3) && are_digits(first) && !first.starts_with('0');
            plain += Some(group).filter(|it| leads && it.len() == 3 && are_digits(it))?;
        }
        if let Some(fraction) = fraction.get(1..) {
            plain.extend([".", fraction]);
        }
        (!unsigned.starts_with(['+', '-']) && plain.parse::<f64>().is_ok()).then_some(plain)
    }
}

/// How the numbers of one file are written.
#[derive(Clone, Copy, Default)]
pub(super) struct Numbers {
    /// `None` if neither the sender nor the rows tell.
    pub(super) mark: Option<Mark>,
    /// Semicolons come from countries where 1.234 can be over a thousand.
    pub(super) has_semicolons: bool,
}

impl Numbers {
    /// `column`, taking its values in this notation.
    pub(super) fn around(self, column: Box<dyn Column>) -> Box<dyn Column> {
        Box::new(Respelling { numbers: self, column })
    }

    /// `text` as a program would write it, if it is a number with either mark.
    pub(super) fn plain(self, text: &str) -> Option<String> {
        self.mark.into_iter().chain([Mark::Point, Mark::Comma]).find_map(|it| it.plain(text))
    }

    pub(super) fn value(self, text: &str) -> Option<f64> {
        self.plain(text)?.parse().ok()
    }

    /// What the sender can do about `text`, which has been refused.
    pub(super) fn advice(self, text: &str) -> Option<&'static str> {
        match (self.mark, Mark::shown_by(text)) {
            (None, shown) if is_ambiguous(text) || shown == Some(Mark::Comma) => Some(
                "the rows do not show the decimal mark, so set the option decimal to point or comma",
            ),
            (Some(Mark::Point), Some(Mark::Comma)) => {
                Some("the file is read with a decimal point (see the option decimal)")
            }
            (Some(Mark::Comma), Some(Mark::Point)) => {
                Some("the file is read with a decimal comma (see the option decimal)")
            }
            _ => None,
        }
    }
}

/// Whether `text` is like 192.168.100.101, which is hardly a number with its thousands set apart.
pub(super) fn is_address(text: &str) -> bool {
    text.trim().parse::<std::net::Ipv4Addr>().is_ok()
}

/// Whether `text` is like 1,234, which is one number with each mark.
pub(super) fn is_ambiguous(text: &str) -> bool {
    text.contains(['.', ','])
        && Mark::Point.plain(text).is_some()
        && Mark::Comma.plain(text).is_some()
}

struct Respelling {
    numbers: Numbers,
    column: Box<dyn Column>,
}

impl Column for Respelling {
    fn push(&mut self, text: &str) -> Option<()> {
        let Numbers { mark, has_semicolons } = self.numbers;
        let doubts_points = mark.map_or(has_semicolons, |it| it == Mark::Comma);
        if !(doubts_points && text.contains('.')) && self.column.push(text).is_some() {
            return Some(());
        }
        if mark.is_none() && (has_semicolons || text.contains(',')) && is_ambiguous(text) {
            return None;
        }
        self.column.push(&mark.unwrap_or(Mark::Point).plain(text)?)
    }

    fn push_null(&mut self) {
        self.column.push_null();
    }

    fn finish(&mut self) -> ArrayRef {
        self.column.finish()
    }
}
