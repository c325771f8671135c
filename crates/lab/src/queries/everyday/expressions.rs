//! Expressions over one row of the readings, by their type.
//!
//! Each method takes the `depth` to which it may nest. At zero it gives a column or a constant.

use super::farm::{Farm, date, timestamp, utc};
use crate::dice::Dice;

const INTERVALS: [&str; 12] = [
    "1 day",
    "1 day",
    "24 hours",
    "6 hours",
    "30 hours",
    "90 minutes",
    "7 seconds",
    "0.5 seconds",
    "1 week",
    "1 month",
    "1 year",
    "1 day 2 hours",
];

pub(super) struct Grammar<'a> {
    pub(super) farm: &'a Farm,
    pub(super) dice: Dice,
}

impl Grammar<'_> {
    /// Simple expressions are the commonest, which keeps findings short.
    pub(super) fn depth(&self) -> u8 {
        self.dice.pick(&[0, 1, 1, 1, 2, 2, 3])
    }

    fn below(&self, depth: u8) -> u8 {
        self.dice.roll(0..=i64::from(depth) - 1) as u8
    }

    pub(super) fn word(&self, words: &[&str]) -> String {
        self.dice.pick(words).to_owned()
    }

    pub(super) fn comparison(&self) -> String {
        self.word(&["=", "=", "<>", "<", "<=", ">", ">=", ">="])
    }

    pub(super) fn sign(&self) -> String {
        self.word(&["+", "-"])
    }

    pub(super) fn interval(&self) -> String {
        format!("INTERVAL '{}'", self.word(&INTERVALS))
    }

    pub(super) fn zone(&self) -> String {
        format!("'{}'", self.farm.zone(&self.dice))
    }

    /// A constant time, in one of the ways in which people write it.
    pub(super) fn instant(&self) -> String {
        let moment = self.farm.moment(&self.dice);
        match self.dice.roll(0..=13) {
            0 | 1 => date(moment),
            2 => format!("({} {} {})", date(moment), self.sign(), self.interval()),
            3 => format!("({} {} {})", timestamp(moment), self.sign(), self.interval()),
            4 => format!("({} AT TIME ZONE {})", timestamp(moment), self.zone()),
            5 => format!("TIMESTAMPTZ '{}{}'", utc(moment), self.word(&["Z", "+02", "-03:30"])),
            _ => timestamp(moment),
        }
    }

    /// An instant, or a reading of some wall clock.
    pub(super) fn time(&self, depth: u8) -> String {
        if depth == 0 {
            return "ts".to_owned();
        }
        let (dice, below) = (&self.dice, self.below(depth));
        match dice.roll(0..=19) {
            0..=2 => format!("({} {} {})", self.clock(below), self.sign(), self.interval()),
            3 | 4 => format!("({} AT TIME ZONE {})", self.time(below), self.zone()),
            5..=10 => {
                let units =
                    ["minute", "hour", "hour", "day", "day", "day", "week", "month", "year"];
                format!("date_trunc('{}', {})", self.word(&units), self.clock(below))
            }
            11 => {
                let width = self.word(&["15 minutes", "1 hour", "100 minutes", "1 day"]);
                let origin = timestamp(self.farm.moment(dice));
                format!("date_bin(INTERVAL '{width}', {}, {origin})", self.clock(below))
            }
            12 => format!("time_bucket('{}', ts)", self.word(&["5 minutes", "6 hours", "1 day"])),
            13 => {
                format!("time_bucket('{}', ts, {})", self.word(&["1 day", "1 week"]), self.zone())
            }
            14 | 15 => {
                let kinds =
                    ["TIMESTAMP", "TIMESTAMP(0)", "TIMESTAMP(0)", "TIMESTAMP(3)", "TIMESTAMPTZ"];
                format!("CAST({} AS {})", self.time(below), self.word(&kinds))
            }
            16 | 17 => format!("({} {} {})", self.date(below), self.sign(), self.interval()),
            18 => format!("({} + TIME '06:30:00')", self.date(below)),
            _ => format!(
                "{}({}, {})",
                self.word(&["least", "greatest"]),
                self.time(below),
                self.instant()
            ),
        }
    }

    /// A time, which is often the farm's local time.
    fn clock(&self, depth: u8) -> String {
        match self.dice.one_in(3) {
            true => format!("(ts AT TIME ZONE {})", self.zone()),
            false => self.time(depth),
        }
    }

    pub(super) fn date(&self, depth: u8) -> String {
        let date = format!("CAST({} AS DATE)", self.clock(depth.saturating_sub(1)));
        match self.dice.one_in(5) {
            true => format!("({date} {} {})", self.sign(), self.dice.pick(&[1, 7, 31])),
            false => date,
        }
    }

    /// A length of time.
    pub(super) fn span(&self, depth: u8) -> String {
        let below = depth.saturating_sub(1);
        match self.dice.roll(0..=9) {
            0 => format!("(ts - {})", self.time(depth.max(1))),
            1 => format!("({} - {})", self.instant(), self.time(below)),
            2 | 3 => format!("({} - TIMESTAMP '2024-01-01')", self.time(below)),
            4 if depth > 0 => format!("({} {} {})", self.span(below), self.sign(), self.interval()),
            5 if depth > 0 => format!("({} * {})", self.interval(), self.word(&["field", "2"])),
            _ => format!("({} - {})", self.time(below), self.instant()),
        }
    }

    /// A whole number with few values, so that it can be a key.
    pub(super) fn part(&self, depth: u8) -> String {
        let (dice, below) = (&self.dice, depth.saturating_sub(1));
        let parts = [
            "year", "quarter", "month", "week", "day", "day", "doy", "dow", "isodow", "hour",
            "hour", "hour", "minute", "isoyear",
        ];
        match dice.roll(0..=11) {
            0 | 1 => format!(
                "extract({} FROM {})",
                self.word(&["day", "hour", "minute"]),
                self.span(below)
            ),
            2 => format!("({} - {})", self.date(below), date(self.farm.moment(dice))),
            3 => format!(
                "floor(extract(epoch FROM {}) / {})",
                self.time(below),
                dice.pick(&[900, 86_400])
            ),
            4 => format!("date_part('{}', {})", self.word(&parts), self.clock(below)),
            5 => format!("extract({} FROM {})", self.word(&parts[..9]), self.date(below)),
            _ => format!("extract({} FROM {})", self.word(&parts), self.clock(below)),
        }
    }

    pub(super) fn integer(&self, depth: u8) -> String {
        if depth == 0 {
            return self.word(&["pulses", "pulses", "field", "meter"]);
        }
        let below = self.below(depth);
        match self.dice.roll(0..=6) {
            0 | 1 => {
                let operator = self.word(&["+", "-", "*", "%"]);
                format!("({} {operator} {})", self.integer(below), self.dice.pick(&[2, 7, -3]))
            }
            2 => format!("CAST({} AS INT)", self.word(&["air", "sun", "cost", "moisture"])),
            3 => format!("abs({})", self.integer(below)),
            4 => format!("length({})", self.text(below)),
            5 => format!("CAST({} AS INT)", self.condition(below)),
            _ => format!("CASE WHEN {} THEN 1 ELSE 0 END", self.condition(below)),
        }
    }

    pub(super) fn measure(&self) -> String {
        self.word(&[
            "moisture", "moisture", "air", "air", "sun", "sun", "spike", "glitch", "drift",
            "volts", "pulses", "meter", "cost",
        ])
    }

    fn constant(&self) -> String {
        self.word(&["0", "0", "1", "2", "-3", "20", "0.5", "1.8", "3.25", "21.37"])
    }

    pub(super) fn number(&self, depth: u8) -> String {
        if depth == 0 {
            return self.measure();
        }
        let below = self.below(depth);
        let inner = self.number(below);
        match self.dice.roll(0..=17) {
            0..=2 => format!("({inner} {} {})", self.word(&["+", "-", "*"]), self.constant()),
            3 => format!("({inner} / {})", self.word(&["4.0", "2.5"])),
            4 => {
                format!("({inner} {} {})", self.word(&["+", "*"]), self.word(&["moisture", "sun"]))
            }
            5 => format!("({inner} ^ 2)"),
            6 => format!("{}({inner})", self.word(&["abs", "floor", "ceil", "round", "trunc"])),
            7 => self.word(&["sqrt(abs(#))", "power(#, 2)", "ln(abs(#) + 1)"]).replace('#', &inner),
            8 => format!(
                "{}({inner}, {})",
                self.word(&["coalesce", "nullif", "least", "greatest"]),
                self.constant()
            ),
            9 => format!(
                "CASE WHEN {} THEN {inner}{} END",
                self.condition(below),
                self.word(&["", " ELSE 0"])
            ),
            10 => format!("CAST({inner} AS DOUBLE)"),
            11 | 12 => format!("extract(epoch FROM {})", self.time(below)),
            13 => format!("extract(epoch FROM {})", self.span(below)),
            14 => self.part(below),
            _ => self.integer(depth),
        }
    }

    pub(super) fn text(&self, depth: u8) -> String {
        if depth == 0 {
            return self.word(&["sensor", "sensor", "note"]);
        }
        let below = self.below(depth);
        match self.dice.roll(0..=7) {
            0..=2 => {
                let patterns = ["YYYY-MM", "YYYY-MM-DD", "DD/MM HH24", "HH24:MI", "Dy"];
                format!("to_char({}, '{}')", self.clock(below), self.word(&patterns))
            }
            3 => format!("CAST({} AS VARCHAR)", self.date(below)),
            4 => format!("({} || '-' || {})", self.text(below), self.word(&["field", "sensor"])),
            5 => format!("{}({})", self.word(&["upper", "lower", "trim"]), self.text(below)),
            6 => format!("substr({}, {})", self.text(below), self.word(&["2", "1, 7", "0, 3"])),
            _ => format!("coalesce({}, 'none')", self.text(below)),
        }
    }

    /// Any value.
    pub(super) fn value(&self, depth: u8) -> String {
        match self.dice.roll(0..=11) {
            0..=3 => self.time(depth),
            4 => self.date(depth),
            5 => self.span(depth),
            6 => self.text(depth),
            7 => self.condition(depth),
            _ => self.number(depth),
        }
    }

    /// A condition on time.
    pub(super) fn when(&self, depth: u8) -> String {
        let (dice, is) = (&self.dice, self.comparison());
        let moment = self.farm.moment(dice);
        match dice.roll(0..=11) {
            0..=2 => format!("{} {is} {}", self.time(depth), self.instant()),
            3 => format!("{} {is} {}", self.time(depth), date(moment)),
            4 => format!("{} {is} '{}'", self.time(depth), utc(moment)),
            5 => {
                let (not, from) = (self.word(&["", "", "NOT "]), self.instant());
                format!("{} {not}BETWEEN {from} AND {from} + {}", self.time(depth), self.interval())
            }
            6 => format!("{} {is} {}", self.date(depth), date(moment)),
            7 => format!("{} {is} {}", self.span(depth), self.interval()),
            8 => format!("{} {is} {}", self.part(depth), dice.pick(&[0, 1, 2, 6, 10, 23, 2026])),
            9 => format!("extract(year FROM {}) {is} {}", self.clock(0), utc(moment).format("%Y")),
            10 => format!("CAST(ts AT TIME ZONE {} AS TIME) {is} TIME '01:30:00'", self.zone()),
            _ => format!("{} {is} {}", self.time(depth), self.looked_up_time()),
        }
    }

    /// A time that a subquery finds.
    pub(super) fn looked_up_time(&self) -> String {
        let (Farm { readings, events, .. }, end) = (self.farm, self.word(&["max", "max", "min"]));
        let found = match self.dice.roll(0..=3) {
            0 => format!("(SELECT {end}(began) FROM {events} WHERE kind = 'rain')"),
            1 => format!("(SELECT {end}(ts) FROM {readings} WHERE {})", self.which()),
            _ => format!("(SELECT {end}(ts) FROM {readings})"),
        };
        if self.dice.one_in(3) { format!("{found} - {}", self.interval()) } else { found }
    }

    /// A condition on the columns that seldom change.
    pub(super) fn which(&self) -> String {
        let (is, number) = (self.comparison(), self.dice.roll(0..=self.farm.sensors - 1));
        let not = self.word(&["", "", "NOT "]);
        match self.dice.roll(0..=9) {
            0..=2 => format!("sensor {is} 's{number}'"),
            3 | 4 => format!("field {is} {}", number % 3),
            5 => format!("field {not}IN ({number}, {})", self.word(&["0", "1", "NULL"])),
            6 => format!("field IS {not}{}", self.word(&["NULL", "DISTINCT FROM 1"])),
            7 => format!("{not}ok"),
            _ => format!("ok IS {not}{}", self.word(&["TRUE", "TRUE", "FALSE", "NULL", "UNKNOWN"])),
        }
    }

    pub(super) fn condition(&self, depth: u8) -> String {
        let (below, not) = (depth.saturating_sub(1), self.word(&["", "NOT "]));
        let condition = match self.dice.roll(0..=15) {
            0..=5 => self.when(depth),
            6..=9 => self.which(),
            10 => format!("{} IS {not}NULL", self.measure()),
            11 if depth > 0 => {
                let (first, second) = (self.condition(below), self.condition(below));
                format!("{not}({first} {} {second})", self.word(&["AND", "OR"]))
            }
            12 => format!("{} {not}LIKE '{}'", self.text(below), self.word(&["s1%", "%e%", "_"])),
            13 if depth > 0 => format!("{} IS {not}TRUE", self.condition(below)),
            _ => format!("{} {} {}", self.number(below), self.comparison(), self.constant()),
        };
        format!("({condition})")
    }

    /// Something to group by.
    pub(super) fn key(&self) -> String {
        let depth = self.depth().max(1);
        match self.dice.roll(0..=15) {
            0..=4 => self.word(&["sensor", "sensor", "field", "ok"]),
            5..=9 => self.bucket(depth),
            10 => self.date(depth),
            11 | 12 => self.part(depth),
            13 | 14 => self.text(depth),
            _ => self.condition(depth - 1),
        }
    }

    /// A time that many readings share.
    pub(super) fn bucket(&self, depth: u8) -> String {
        let is_coarse =
            |time: &String| ["date_", "time_bucket", "DATE)"].iter().any(|it| time.contains(it));
        std::iter::repeat_with(|| self.time(depth.max(1))).find(is_coarse).expect("it never ends")
    }
}
