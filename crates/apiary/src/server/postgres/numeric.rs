//! A decimal as Postgres sends it. arrow-pg stops at 28 digits, which a product of a few constants has.

use std::error::Error;

use bytes::{BufMut, BytesMut};
use pgwire::api::Type;
use pgwire::types::ToSqlText;
use pgwire::types::format::FormatOptions;
use postgres_types::{IsNull, ToSql, accepts, to_sql_checked};

type Written = Result<IsNull, Box<dyn Error + Sync + Send>>;

/// Its text, which has no exponent.
#[derive(Debug)]
pub(super) struct Numeric<'a>(pub(super) &'a str);

impl ToSql for Numeric<'_> {
    /// The digits are in base 10,000, and the weight is the power of the first.
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Written {
        let (sign, unsigned) = self.0.strip_prefix('-').map_or((0, self.0), |it| (0x4000, it));
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let (before, after) = (whole.len().next_multiple_of(4), fraction.len().next_multiple_of(4));
        let padded = format!("{whole:0>before$}{fraction:0<after$}");
        let digits = (0..padded.len()).step_by(4).map(|at| padded[at..at + 4].parse());
        let digits: Vec<i16> = digits.collect::<Result<_, _>>()?;
        let first = digits.iter().position(|it| *it != 0).unwrap_or(0);
        let digits = &digits[first..digits.iter().rposition(|it| *it != 0).map_or(0, |at| at + 1)];
        let weight = (before / 4) as i16 - 1 - first as i16;
        let header = [digits.len() as i16, weight, sign, fraction.len() as i16];
        header.iter().chain(digits).for_each(|it| out.put_i16(*it));
        Ok(IsNull::No)
    }

    accepts!(NUMERIC);
    to_sql_checked!();
}

impl ToSqlText for Numeric<'_> {
    fn to_sql_text(&self, _: &Type, out: &mut BytesMut, _: &FormatOptions) -> Written {
        out.put_slice(self.0.as_bytes());
        Ok(IsNull::No)
    }
}
