//! The sizes of a slice. Each is a set of defaults, and any flag overrides its own.

use clap::{Arg, ValueEnum};

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(super) enum Size {
    /// The main job, for 16 cores or more: 42 uneven boards with six months of every reading
    Main,
    /// Those boards with eight days of two readings, for scans and a power cut
    Quick,
    /// The same rows on twelve slower boards, for four cores
    Desk,
    /// Four full sheds of seldom-asked boards with the main job's rows and the farm's number of files, for the cost of light questions
    Seldom,
}

const TWO_READINGS: &str = "moisture,conductivity";

/// Each flag's default at each [`Size`], in their order.
///
/// A board of `main` or `quick` has a fifth of the true rows. With a quarter of a core, its tasks take about
/// as long as the farm's did. journal/uneven-boards-on-one-machine.md has the figures.
#[rustfmt::skip]
const DEFAULTS: [(&str, [&str; 4]); 17] = [
    ("sheds",         ["14",   "14",   "4",     "4"]),
    ("boards",        ["3",    "3",    "3",     "17"]),
    ("cores",         ["0.25", "0.25", "0.3",   "1"]),
    ("cache_size",    ["1GiB", "1GiB", "2GiB",  "1GiB"]),
    ("span",          ["183d", "8d",   "8d",    "183d"]),
    ("dense",         ["26h",  "10m",  "10m",   "26h"]),
    ("thinned_to",    ["3m",   "4s",   "4s",    "3m"]),
    ("only_readings", ["",     TWO_READINGS, TWO_READINGS, ""]),
    ("files",         ["0",    "0",    "0",     "17600"]),
    ("acts",          ["scans,peak,power-cut", "scans,power-cut", "scans,power-cut", "probes,corpus"]),
    ("writers",       ["300",  "300",  "30",    "300"]),
    ("users",         ["27",   "27",   "4",     "27"]),
    ("duration",      ["2m",   "1m",   "1m",    "2m"]),
    ("lull",          ["10s",  "3s",   "3s",    "10s"]),
    ("later",         ["30s",  "20s",  "20s",   "30s"]),
    ("limit",         ["90s",  "60s",  "2m",    "30s"]),
    ("time",          ["4m",   "20s",  "20s",   "4m"]),
];

/// Gives `flag` the defaults that go with `--size`.
pub(super) fn with_defaults(flag: Arg) -> Arg {
    let Some((_, values)) = DEFAULTS.iter().find(|(id, _)| flag.get_id() == id) else {
        return flag;
    };
    let sizes = ["main", "quick", "desk", "seldom"].into_iter().zip(*values);
    let flag = sizes.fold(flag, |flag, (size, value)| {
        flag.default_value_if("size", size, (!value.is_empty()).then_some(value))
    });
    // A size that is not named is not matched.
    flag.default_value((!values[0].is_empty()).then_some(values[0]))
}

#[cfg(test)]
mod tests {
    use clap::{CommandFactory, Parser};

    use super::super::Args;
    use super::super::script::Act;
    use super::*;

    #[test]
    fn a_size_sets_the_flags_that_are_not_given() {
        let command = Args::command();
        assert!(DEFAULTS.iter().all(|(id, _)| command.get_arguments().any(|it| it.get_id() == id)));
        let parse =
            |flags: &str| Args::parse_from(format!("farm --data-dir=d {flags}").split_whitespace());

        let (main, desk) = (parse(""), parse("--size=desk --sheds=5"));
        assert_eq!(
            (main.sheds, main.history.only_readings.len(), main.script.acts.len()),
            (14, 0, 3)
        );
        assert_eq!((desk.sheds, desk.script.ingest.writers), (5, 30));
        assert_eq!(desk.history.only_readings, ["moisture", "conductivity"]);
        assert_eq!(desk.script.acts, [Act::Scans, Act::PowerCut]);
    }
}
