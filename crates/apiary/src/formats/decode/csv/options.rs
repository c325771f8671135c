//! What a sender can say about a file. The flags of `apiary load` and the parameters of the rows
//! endpoint are these same options.

use apiary_query::{Strftime, Zone};
use encoding_rs::Encoding;

use super::numbers::Mark;
use super::times::{Epoch, Order, Times};
use crate::formats::decode::{Error, Flaw, excerpt};

/// Each list is searched for every name or value.
const MOST_OPTIONS: usize = 256;

/// How to read a CSV file, where the file itself does not tell.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
#[command(next_help_heading = "Reading CSV")]
pub struct CsvOptions {
    /// What stands between fields: one character, or "tab". [default: as in the header]
    #[arg(long, value_name = "CHARACTER")]
    delimiter: Option<String>,

    /// The decimal mark: point or comma. [default: as the rows show]
    #[arg(long, value_name = "MARK")]
    decimal: Option<String>,

    /// The zone of times that have no offset, such as Europe/Madrid or +01:00. [default: UTC]
    #[arg(long, allow_hyphen_values = true)]
    zone: Option<String>,

    /// Which is meant by a time that the zone's clocks showed twice: earlier or later.
    #[arg(long, value_name = "WHICH")]
    repeated_hour: Option<String>,

    /// How dates are written, as for strftime: "%d/%m/%Y", or with the time, "%y%m%d %H%M".
    #[arg(long, value_name = "FORMAT")]
    date_format: Option<String>,

    /// What comes first in a date such as 01/07/2026: day or month. [default: as the rows show]
    #[arg(long, value_name = "FIRST")]
    date_order: Option<String>,

    /// The unit of times that are counted from 1970: s, ms, us or ns. Or excel, for a spreadsheet's days.
    #[arg(long, value_name = "UNIT")]
    epoch: Option<String>,

    /// The encoding of the text, such as windows-1252 or utf-16. [default: utf-8]
    #[arg(long)]
    encoding: Option<String>,

    /// What stands for a missing value, such as NA or -9999. May be repeated.
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    pub(super) missing: Vec<String>,

    /// How many lines stand above the header. [default: any title]
    #[arg(long, value_name = "LINES")]
    skip: Option<String>,

    /// Put the file's column FROM into the table's column TO. May be repeated.
    #[arg(long, value_name = "FROM=TO")]
    rename: Vec<String>,

    /// Leave out a column of the file. May be repeated.
    #[arg(long, value_name = "COLUMN")]
    ignore: Vec<String>,
}

impl CsvOptions {
    /// Reads the parameters of a URL.
    pub fn from_pairs(pairs: Vec<(String, String)>) -> Result<CsvOptions, Error> {
        let mut options = CsvOptions::default();
        if pairs.len() > MOST_OPTIONS {
            return Err(Flaw::new(format!("there may be {MOST_OPTIONS} options")).into());
        }
        for (name, value) in pairs {
            let (name, (singles, lists)) = (name.replace('_', "-"), options.by_name());
            let names = singles.iter().map(|it| it.0).chain(lists.iter().map(|it| it.0));
            let names = Vec::from_iter(names).join(", ");
            if let Some((_, single)) = singles.into_iter().find(|it| it.0 == name) {
                if single.replace(value).is_some() {
                    return Err(Flaw::new(format!("the option {name} is given twice")).into());
                }
            } else if let Some((_, list)) = lists.into_iter().find(|it| it.0 == name) {
                list.push(value);
            } else {
                let name = excerpt(&name);
                return Err(Flaw::new(format!("{name:?} is none of the options: {names}")).into());
            }
        }
        options.check().map(|()| options)
    }

    /// The reverse of [`CsvOptions::from_pairs`].
    pub fn into_pairs(mut self) -> Vec<(&'static str, String)> {
        let (singles, lists) = self.by_name();
        let singles = singles.into_iter().filter_map(|(name, value)| Some((name, value.take()?)));
        let lists = lists.into_iter().flat_map(|(name, it)| it.drain(..).map(move |it| (name, it)));
        singles.chain(lists).collect()
    }

    fn by_name(&mut self) -> (Named<'_, Option<String>, 9>, Named<'_, Vec<String>, 3>) {
        let singles = [
            ("delimiter", &mut self.delimiter),
            ("decimal", &mut self.decimal),
            ("zone", &mut self.zone),
            ("repeated-hour", &mut self.repeated_hour),
            ("date-format", &mut self.date_format),
            ("date-order", &mut self.date_order),
            ("epoch", &mut self.epoch),
            ("encoding", &mut self.encoding),
            ("skip", &mut self.skip),
        ];
        let lists = [
            ("missing", &mut self.missing),
            ("rename", &mut self.rename),
            ("ignore", &mut self.ignore),
        ];
        (singles, lists)
    }

    /// Fails if an option has a value that means nothing.
    pub fn check(&self) -> Result<(), Error> {
        for rename in &self.rename {
            read("rename", Some(rename), "FROM=TO", |it| it.contains('=').then_some(()))?;
        }
        let _ = (self.delimiter()?, self.decimal()?, self.skip()?, self.times()?, self.encoding()?);
        Ok(())
    }

    /// The encoding of the text, unless that is UTF-8.
    pub fn encoding(&self) -> Result<Option<&'static Encoding>, Error> {
        let named = |label: &str| Encoding::for_label_no_replacement(label.as_bytes());
        let example = "a name such as windows-1252 or utf-16";
        let encoding = read("encoding", self.encoding.as_ref(), example, named)?;
        Ok(encoding.filter(|it| *it != encoding_rs::UTF_8))
    }

    pub(super) fn delimiter(&self) -> Result<Option<u8>, Flaw> {
        read("delimiter", self.delimiter.as_ref(), "one character, or tab", |it| {
            match it.as_bytes() {
                b"tab" | b"\\t" => Some(b'\t'),
                [byte] if !b"\"\r\n".contains(byte) => Some(*byte),
                _ => None,
            }
        })
    }

    pub(super) fn decimal(&self) -> Result<Option<Mark>, Flaw> {
        read("decimal", self.decimal.as_ref(), "point or comma", |it| match it {
            "point" | "." => Some(Mark::Point),
            "comma" | "," => Some(Mark::Comma),
            _ => None,
        })
    }

    /// Whether the decimal mark is given, as a comma.
    pub fn has_decimal_comma(&self) -> bool {
        matches!(self.decimal(), Ok(Some(Mark::Comma)))
    }

    pub(super) fn skip(&self) -> Result<Option<usize>, Flaw> {
        read("skip", self.skip.as_ref(), "a number of lines", |it| it.parse().ok())
    }

    pub(super) fn zone_name(&self) -> &str {
        self.zone.as_deref().unwrap_or("UTC")
    }

    pub(super) fn times(&self) -> Result<Times, Flaw> {
        // Most who call their zone one of these do not mean the one that SQL does.
        let is_misleading = |it: &str| ["AST", "CST", "IST"].contains(&&*it.to_ascii_uppercase());
        let zone = |it: &str| Zone::parse(it).ok().filter(|_| !is_misleading(it));
        let is_later = |it: &str| matches!(it, "earlier" | "later").then_some(it == "later");
        let format = |it: &str| Strftime::for_files(it).filter(|_| it.contains('%'));
        let order = |it: &str| match it {
            "day" => Some(Order::DayFirst),
            "month" => Some(Order::MonthFirst),
            "slashed-month" => Some(Order::MonthFirstButForDots),
            _ => None,
        };
        let epoch = |it: &str| {
            let unit = ["ns", "us", "ms", "s"].iter().position(|unit| *unit == it);
            unit.map(|at| Epoch::Unix(3 * at as i8)).or((it == "excel").then_some(Epoch::Excel))
        };
        let zones = "a name such as Europe/Madrid, or an offset such as +01:00 (%2B01:00 in a URL)";
        Ok(Times {
            zone: read("zone", self.zone.as_ref(), zones, zone)?.filter(|it| !it.is_utc()),
            takes_later: read(
                "repeated-hour",
                self.repeated_hour.as_ref(),
                "earlier or later",
                is_later,
            )?,
            format: read(
                "date-format",
                self.date_format.as_ref(),
                "a pattern such as %d/%m/%Y",
                format,
            )?,
            epoch: read("epoch", self.epoch.as_ref(), "s, ms, us, ns or excel", epoch)?,
            order: read("date-order", self.date_order.as_ref(), "day or month", order)?,
        })
    }

    /// These options, with a `mark` and an `order` where they give none.
    pub(super) fn or(mut self, mark: Option<Mark>, order: Option<Order>) -> CsvOptions {
        let mark = mark.map(|it| if it == Mark::Point { "point" } else { "comma" });
        let order = order.map(|it| if it == Order::DayFirst { "day" } else { "slashed-month" });
        self.decimal = self.decimal.or(mark.map(str::to_owned));
        self.date_order = self.date_order.or(order.map(str::to_owned));
        self
    }

    /// The name that a column of the file goes by, unless it is to be left out.
    pub(super) fn name_for<'a>(&'a self, written: &'a str) -> Option<&'a str> {
        let is_it = |name: &str| name.trim().eq_ignore_ascii_case(written.trim());
        let mut renames = self.rename.iter().filter_map(|it| it.rsplit_once('='));
        let name = renames.find(|(from, _)| is_it(from)).map_or(written, |(_, to)| to);
        (!self.ignore.iter().any(|it| is_it(it))).then_some(name)
    }
}

type Named<'a, T, const COUNT: usize> = [(&'static str, &'a mut T); COUNT];

fn read<T>(
    name: &str,
    value: Option<&String>,
    expected: &str,
    parse: impl Fn(&str) -> Option<T>,
) -> Result<Option<T>, Flaw> {
    let wrong =
        |it| Flaw::new(format!("the option {name} takes {expected}, not {:?}", excerpt(it)));
    value.map(|it| parse(it).ok_or_else(|| wrong(it))).transpose()
}
