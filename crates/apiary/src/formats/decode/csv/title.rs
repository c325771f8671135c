//! Tells the lines that may be passed over, or taken for names, from those that could be rows.
//!
//! A title is prose, or has labels with their values, as in `Latitude,52.1`. A row may have a bad value, or
//! stand under an earlier header with other columns, so it is known by its look as well as by being read.

use arrow::datatypes::{DataType, SchemaRef};

use super::header::{DELIMITERS, Target};
use super::notation::is_usual_gap;
use super::numbers::Numbers;
use super::syntax::{Syntax, record_text};
use super::times::Times;
use super::{CsvOptions, Header, Shape, placed};
use crate::formats::decode::{BOM, Flaw, Position};

/// What a field is, by its look alone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Look {
    Empty,
    /// What programs write for a missing value.
    Gap,
    Number,
    Time,
    Word,
}

impl Look {
    pub(super) fn of(text: &str, times: &Times) -> Look {
        let text = text.trim();
        // Such as 12:30 or 1/7/26, which only an option could make a time of.
        let has_parts = || {
            text.starts_with(|it: char| it.is_ascii_digit())
                && !text.contains(char::is_alphabetic)
                && (text.contains(':') || text.matches(['/', '.', '-']).count() > 1)
        };
        match Numbers::default().plain(text) {
            _ if text.is_empty() => Look::Empty,
            _ if is_usual_gap(text) => Look::Gap,
            Some(number) if number.contains(|it: char| it.is_ascii_digit()) => Look::Number,
            _ if has_parts() || times.recognises(text) => Look::Time,
            _ => Look::Word,
        }
    }

    pub(super) fn is_value(self) -> bool {
        matches!(self, Look::Number | Look::Time)
    }
}

pub(super) fn could_be_a_row(line: u64) -> Flaw {
    let problem = "this line is above the header, but could be a row; \
        to pass over it, set the option skip to the number of lines above the header";
    Flaw::new(problem).at(Position::Line(line))
}

impl Shape {
    /// Fails if a line above the `header` might be a row, which must not be passed over.
    pub(super) fn check_title(
        &self,
        body: &[u8],
        header: Header,
        table: &SchemaRef,
        options: &CsvOptions,
    ) -> Result<(), Flaw> {
        let mut start = if body.starts_with(BOM) { BOM.len() } else { 0 };
        // The width of each line so far that would have done for a header.
        let mut headers: Vec<(Syntax, usize)> = Vec::new();
        for (number, line) in (1..).zip(self.syntax.lines(&body[start..header.start])) {
            let text = record_text(line).map_err(|flaw| placed(flaw, Position::Line(number)))?;
            let is_under = |&(syntax, width): &(Syntax, usize)| {
                syntax.readable_fields(line).count() == width
                    && syntax.readable_fields(line).any(|it| {
                        match Look::of(&it, &self.notation.times) {
                            Look::Empty => false,
                            look => width > 1 || look.is_value(),
                        }
                    })
            };
            if self.could_hold(text, table) || headers.iter().any(is_under) {
                return Err(could_be_a_row(number));
            }
            for syntax in self.syntaxes() {
                let names = Header { syntax, start, ..header }.only_names(body, table, options);
                headers.extend(names.map(|width| (syntax, width)));
            }
            start += line.len();
        }
        Ok(())
    }

    /// The file's own, and those that an earlier part of it could have.
    fn syntaxes(&self) -> impl Iterator<Item = Syntax> {
        let others = DELIMITERS.into_iter().filter(|it| *it != self.syntax.delimiter);
        [self.syntax].into_iter().chain(others.map(|delimiter| Syntax { delimiter, ..self.syntax }))
    }

    fn could_hold(&self, line: &str, table: &SchemaRef) -> bool {
        let looks = |syntax: Syntax| {
            let fields = syntax.readable_fields(line.as_bytes());
            Vec::from_iter(fields.map(|it| Look::of(&it, &self.notation.times)))
        };
        let own = looks(self.syntax);
        let filled = own.iter().filter(|it| **it != Look::Empty).count();
        let is_read = || self.read_row(line, &mut self.rows(table.clone())).is_ok();
        if filled >= self.targets.len().max(2) || filled > 0 && is_read() {
            return true;
        }
        let wanted = |it: &Target| match it.field(table).map(|it| it.data_type()) {
            Some(DataType::Timestamp(..) | DataType::Date32) => Look::Time,
            Some(number) if number.is_numeric() => Look::Number,
            _ => Look::Word,
        };
        let wanted = Vec::from_iter(self.targets.iter().map(wanted));
        let first = self.syntax.readable_fields(line.as_bytes()).next().unwrap_or_default();
        let has_label = |looks: &[Look]| {
            let is_marked = first.trim_end().ends_with([':', '=']) || first.starts_with('#');
            looks.first() == Some(&Look::Word) && (wanted[0].is_value() || is_marked)
        };
        let is_reading = |looks: Vec<Look>| {
            let values = looks.iter().filter(|it| it.is_value()).count();
            values > 1 && looks.contains(&Look::Number) && !has_label(&looks)
        };
        let pairs = || own.iter().zip(&wanted);
        let has_fit = pairs().any(|(look, wanted)| look.is_value() && look == wanted);
        let has_misfit = pairs().any(|(look, wanted)| *look == Look::Word && wanted.is_value());
        let is_whole = own.len() >= wanted.len();
        filled > 1 && has_fit && (is_whole || !has_misfit) && !has_label(&own)
            || self.syntaxes().map(looks).any(is_reading)
    }
}
