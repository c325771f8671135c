//! How the values of a file are written: what its options say, and for the rest what its rows show.

use arrow::datatypes::{DataType, Date32Type, Field, Schema, TimestampMicrosecondType};

use super::header::Target;
use super::numbers::{Mark, Numbers, is_ambiguous};
use super::syntax::Syntax;
use super::times::{Order, Times};
use super::{CsvOptions, Header};
use crate::formats::decode::column::{self, Column};
use crate::formats::decode::{Error, Flaw, Position, excerpt, scalar};

/// If so many rows need no order of dates, none is looked for. If more have numbers like 1.234, one
/// with a comma is as likely to be a slip as to explain them.
const TELLING_ROWS: usize = 1000;
/// What other programs write for a missing value.
const USUAL_GAPS: [&str; 12] =
    ["na", "n/a", "#n/a", "#div/0!", "#value!", "nan", "null", "none", "\\n", "-", "--", "?"];

/// What the rows of a file have shown so far. The first to show something settles it for the whole file.
#[derive(Clone)]
pub struct Evidence {
    syntax: Syntax,
    /// For each field of a record, whether it may be a number, and whether a time.
    places: Vec<(bool, bool)>,
    options: CsvOptions,
    mark: Option<Mark>,
    order: Option<Order>,
    needs_order: bool,
    /// How many rows have had a number like 1.234, for want of a mark read with a point.
    doubtful_rows: usize,
    /// Whether some of those have been stored.
    pub has_used_point: bool,
}

impl Evidence {
    /// For the rows under `header`, which is in `top`. A header that does not fit `table` has no rows to look at.
    pub fn new(
        top: &[u8],
        header: Header,
        table: &Schema,
        options: &CsvOptions,
    ) -> Result<Evidence, Error> {
        let targets = header.targets(top, table, options).unwrap_or_default();
        Ok(Evidence::for_targets(header, &targets, table, options)?)
    }

    pub(super) fn for_targets(
        header: Header,
        targets: &[Target],
        table: &Schema,
        options: &CsvOptions,
    ) -> Result<Evidence, Flaw> {
        let types =
            targets.iter().map(|it| it.field(table).map_or(&DataType::Null, Field::data_type));
        Evidence::for_places(
            header,
            types.map(|it| (it.is_numeric(), it.is_temporal())).collect(),
            options,
        )
    }

    pub(super) fn for_places(
        header: Header,
        places: Vec<(bool, bool)>,
        options: &CsvOptions,
    ) -> Result<Evidence, Flaw> {
        Ok(Evidence {
            syntax: header.syntax,
            places,
            options: options.clone(),
            mark: options.decimal()?,
            order: options.times()?.order,
            needs_order: false,
            doubtful_rows: 0,
            has_used_point: false,
        })
    }

    /// Whether more rows could show more.
    pub fn is_open(&self) -> bool {
        self.lacks_mark() || self.needs_order && self.order.is_none()
    }

    fn lacks_mark(&self) -> bool {
        self.mark.is_none() && self.places.iter().any(|(is_number, _)| *is_number)
    }

    /// Looks at `rows`, which begin on `line`.
    pub fn gather(&mut self, rows: &[u8], line: u64) -> Result<(), Error> {
        let (syntax, mut offset) = (self.syntax, 0);
        let sign_of_comma = if syntax.delimiter == b',' { b'"' } else { b',' };
        let had_no_mark = self.lacks_mark();
        for (number, record) in syntax.records(rows).enumerate() {
            let lacks_mark = had_no_mark && self.mark.is_none();
            let lacks_order = self.order.is_none() && (self.needs_order || number < TELLING_ROWS);
            if !lacks_mark && !lacks_order {
                break;
            } else if lacks_order || memchr::memchr2(b'.', sign_of_comma, record).is_some() {
                let line = || Position::Line(line + syntax.lines_in(&rows[..offset]));
                self.look_at(record, lacks_order).map_err(|flaw| flaw.at(line()))?;
            }
            offset += record.len();
        }
        Ok(())
    }

    fn look_at(&mut self, record: &[u8], lacks_order: bool) -> Result<(), Flaw> {
        let mut is_doubtful = false;
        for (text, &(is_number, is_time)) in self.syntax.readable_fields(record).zip(&self.places) {
            if self.options.missing.iter().any(|it| it == text.trim()) {
                continue;
            }
            if is_time && lacks_order && Order::is_needed_for(&text) {
                (self.needs_order, self.order) = (true, self.order.or(Order::shown_by(&text)));
            }
            if !is_number || self.mark.is_some() || !text.contains(['.', ',']) {
                continue;
            }
            // A logger writes its gaps, such as -9999.0, in a way of its own.
            let value = |it: &str| Numbers::default().value(it);
            if self
                .options
                .missing
                .iter()
                .any(|it| value(it).is_some() && value(it) == value(&text))
            {
                continue;
            }
            self.mark = Mark::shown_by(&text);
            is_doubtful |=
                self.syntax.delimiter != b';' && text.contains('.') && is_ambiguous(&text);
            if self.mark == Some(Mark::Comma)
                && (self.has_used_point || self.doubtful_rows >= TELLING_ROWS)
            {
                let earlier = if self.has_used_point { "were stored" } else { "would be read" };
                return Err(Flaw::new(format!(
                    "'{}' has a decimal comma, but earlier numbers like 1.234 {earlier} with a decimal point; \
                     set the option decimal to point or comma",
                    excerpt(&text)
                )));
            }
        }
        self.doubtful_rows += usize::from(is_doubtful);
        Ok(())
    }

    /// Looks at `rows`, and gives the options with which they are to be stored.
    pub fn options_for(&mut self, rows: &[u8], line: u64) -> Result<CsvOptions, Error> {
        self.doubtful_rows = 0;
        self.gather(rows, line)?;
        self.has_used_point |= self.mark.is_none() && self.doubtful_rows > 0;
        Ok(self.options())
    }

    /// The sender's options, with all that the rows have shown.
    pub fn options(&self) -> CsvOptions {
        self.options.clone().or(self.mark, self.order)
    }
}

pub(super) struct Notation {
    pub(super) numbers: Numbers,
    pub(super) times: Times,
    missing: Vec<String>,
    /// Those of `missing` that are numbers. A logger that is set to -9999 writes -9999.0.
    missing_numbers: Vec<f64>,
}

impl Notation {
    /// That of the rows of `body`.
    pub(super) fn of(
        body: &[u8],
        header: Header,
        mut evidence: Evidence,
    ) -> Result<Notation, Error> {
        /// Beyond this, different whole numbers can be one double.
        const EXACT: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;
        evidence.gather(&body[header.end..], 1 + header.syntax.lines_in(&body[..header.end]))?;
        let Evidence { options, mark, order, .. } = evidence;
        let numbers = Numbers { mark, has_semicolons: header.syntax.delimiter == b';' };
        let missing_numbers = options.missing.iter().filter_map(|it| numbers.value(it));
        let missing_numbers = missing_numbers.filter(|it| it.abs() < EXACT).collect();
        let (times, mut missing) = (Times { order, ..options.times()? }, options.missing);
        missing.extend(header.is_toa5.then(|| "NAN".to_owned()));
        Ok(Notation { numbers, times, missing, missing_numbers })
    }

    /// Whether the sender has said that `text` stands for NULL.
    pub(super) fn is_missing(&self, text: &str) -> bool {
        self.missing.iter().any(|it| it == text.trim())
    }

    /// The same, in a column of numbers.
    pub(super) fn is_missing_number(&self, text: &str) -> bool {
        !self.missing_numbers.is_empty()
            && self.numbers.value(text).is_some_and(|it| self.missing_numbers.contains(&it))
    }

    pub(super) fn column(&self, field: &Field) -> Box<dyn Column> {
        let times = || self.times.clone();
        match field.data_type() {
            DataType::Timestamp(..) => {
                let times = times();
                column::primitive::<TimestampMicrosecondType>(field, move |it| times.timestamp(it))
            }
            DataType::Date32 => {
                let times = times();
                column::primitive::<Date32Type>(field, move |it| times.date(it))
            }
            DataType::Boolean => column::booleans(scalar::typed_boolean),
            number if number.is_numeric() => self.numbers.around(column::for_field(field)),
            _ => column::for_field(field),
        }
    }

    pub(super) fn advice(&self, field: &Field, text: &str) -> Option<&'static str> {
        match field.data_type() {
            _ if is_usual_gap(text) => {
                Some("if that stands for a missing value, set the option missing to it")
            }
            time if time.is_temporal() => self.times.advice(text),
            number if number.is_numeric() => self.numbers.advice(text),
            _ => None,
        }
    }
}

pub(super) fn is_usual_gap(text: &str) -> bool {
    USUAL_GAPS.iter().any(|it| it.eq_ignore_ascii_case(text.trim()))
}
