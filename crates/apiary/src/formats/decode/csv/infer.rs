//! The columns of a table that would hold a file.

use arrow::datatypes::{DataType, Field, TimeUnit};

use super::header::plain_name;
use super::notation::{Evidence, Notation, is_usual_gap};
use super::numbers::{Mark, is_address};
use super::times::Order;
use super::{CsvOptions, Header, placed};
use crate::formats::decode::{Error, Position, Sample};

/// A double holds every whole number of so many digits.
const EXACT_DIGITS: usize = 15;

/// What was understood of a file.
pub struct Inference {
    /// A column for each name in the header. It is nullable if a value was missing, and has no type if all were.
    pub columns: Vec<Field>,
    /// How the file is read, in words.
    pub notation: String,
}

/// What all the values of a column so far could be.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Boolean,
    Integer,
    Double,
    Date,
    Timestamp,
    Text,
}

impl Kind {
    /// A value that needs an option counts as what it will be with one. The reader then asks for the
    /// option, where a column of text would have hidden the problem.
    fn of(text: &str, notation: &Notation) -> Kind {
        let text = text.trim();
        let number = notation.numbers.plain(text).filter(|_| !is_address(text));
        if ["true", "false"].iter().any(|it| it.eq_ignore_ascii_case(text)) {
            Kind::Boolean
        } else if (number.is_none() || notation.times.format.is_some())
            && notation.times.recognises(text)
        {
            let is_date = !text.contains(':')
                && (notation.times.format.is_none() || notation.times.date(text).is_some());
            if is_date { Kind::Date } else { Kind::Timestamp }
        } else if let Some(number) = number {
            match number.trim_start_matches('-').as_bytes() {
                // Serial numbers would lose their zeros, or their last digits.
                [b'0', b'0'..=b'9', ..] => Kind::Text,
                digits if !digits.iter().all(u8::is_ascii_digit) => Kind::Double,
                digits if digits.len() <= EXACT_DIGITS || number.parse::<i64>().is_ok() => {
                    Kind::Integer
                }
                _ => Kind::Text,
            }
        } else {
            Kind::Text
        }
    }

    fn with(self, other: Kind) -> Kind {
        match (self, other) {
            _ if self == other => self,
            (Kind::Integer | Kind::Double, Kind::Integer | Kind::Double) => Kind::Double,
            (Kind::Date | Kind::Timestamp, Kind::Date | Kind::Timestamp) => Kind::Timestamp,
            _ => Kind::Text,
        }
    }
}

/// Looks at every row of `top`, which is the whole of a file or else its beginning. Its numbers join `sample`.
pub fn infer(
    top: &[u8],
    is_whole: bool,
    options: &CsvOptions,
    sample: &mut Sample,
) -> Result<Inference, Error> {
    let header = Header::guess(top, options)?;
    let names = header.names(top).map_err(|flaw| placed(flaw, header.position(top)))?;
    header.check_guess(top, options)?;
    let evidence = Evidence::for_places(header, vec![(true, true); names.len()], options)?;
    let notation = Notation::of(top, header, evidence)?;
    let mut seen = vec![(None, false); names.len()];
    let names = Vec::from_iter(
        names.iter().map(|it| options.name_for(it).map(plain_name).unwrap_or_default()),
    );
    let records = header.syntax.records(&top[header.end..]);
    for record in records.filter(|it| is_whole || header.syntax.record_len(it).is_some()) {
        if header.syntax.readable_fields(record).all(|it| it.trim().is_empty()) {
            continue;
        }
        let fields = header.syntax.readable_fields(record).zip(&names);
        for ((text, name), (kind, has_gaps)) in fields.zip(&mut seen) {
            if text.trim().is_empty()
                || notation.is_missing(&text)
                || notation.is_missing_number(&text)
                || is_usual_gap(&text) && text.parse::<f64>().is_err()
            {
                *has_gaps = true;
            } else if *kind != Some(Kind::Text) {
                let own = Kind::of(&text, &notation);
                *kind = Some(kind.map_or(own, |it: Kind| it.with(own)));
                if let Some(number) = notation.numbers.plain(&text) {
                    sample.add(name, &number, Some(text.trim()));
                }
            }
        }
    }

    let mut awaits_epoch = notation.times.epoch.is_some();
    let column = |(name, (kind, has_gaps)): (String, _)| {
        let is_of_time =
            name == "ts" || ["time", "date", "epoch"].iter().any(|it| name.contains(it));
        let timestamp = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
        let data_type = match kind {
            Some(Kind::Integer | Kind::Double)
                if is_of_time && std::mem::take(&mut awaits_epoch) =>
            {
                timestamp
            }
            Some(Kind::Boolean) => DataType::Boolean,
            // A logger writes 21.0 as 21.
            Some(Kind::Integer) if !header.is_toa5 || name == "record" => DataType::Int64,
            Some(Kind::Integer | Kind::Double) => DataType::Float64,
            None if header.is_toa5 => DataType::Float64,
            Some(Kind::Date) => DataType::Date32,
            Some(Kind::Timestamp) => timestamp,
            Some(Kind::Text) => DataType::Utf8,
            None => DataType::Null,
        };
        (!name.is_empty()).then(|| Field::new(name, data_type, has_gaps))
    };
    let columns = names.into_iter().zip(seen).filter_map(column).collect();
    Ok(Inference { columns, notation: in_words(top, header, &notation, options) })
}

fn in_words(top: &[u8], header: Header, notation: &Notation, options: &CsvOptions) -> String {
    let (Position::Line(line) | Position::Row(line)) = header.position(top);
    let kind = if header.is_toa5 { "TOA5" } else { "CSV" };
    let delimiter = char::from(header.syntax.delimiter);
    let mut words = format!("{kind} with its header on line {line}, {delimiter:?} between fields");
    if notation.numbers.mark == Some(Mark::Comma) {
        words += ", decimal commas";
    }
    words += match notation.times.order {
        Some(Order::DayFirst) => ", days before months",
        Some(Order::MonthFirst | Order::MonthFirstButForDots) => ", months before days",
        None => "",
    };
    format!("{words}, and times in {} unless they have an offset", options.zone_name())
}
