use super::super::tests::{as_text, readings};
use super::super::{Decoder, Format, Limits};
use super::*;

const CLEAN: &str = "2026-07-01T12:00:00Z,7,a,0.25\n2026-07-14T00:00:00Z,8,b,1200.5";

/// The rows or the error. `options` are written as in a URL.
fn read(body: impl AsRef<[u8]>, options: &str) -> String {
    let pairs = options.split('&').filter_map(|it| it.split_once('='));
    let options = CsvOptions::from_pairs(pairs.map(|(a, b)| (a.into(), b.into())).collect());
    let limits = Limits { working_bytes: 1 << 20, total_bytes: 1 << 20 };
    let body = Bytes::copy_from_slice(body.as_ref());
    as_text(options.and_then(|it| {
        Decoder::with_options(Format::Csv, &it, body, readings(), limits)?.collect()
    }))
}

#[test]
fn a_file_as_people_save_it_gives_the_rows_of_a_clean_one() {
    for body in [
        "TS;Field; Sensor ;MOISTURE\r\n01.07.2026 12:00;7;a;0,25\r\n;;;\r\n13.07.2026 24:00:00; 8 ;b;1.200,5\r\n",
        "ts\tfield\tsensor\tmoisture\t\n7/1/2026 12:00 PM\t7\ta\t0.25\t\n\n7/14/2026 12:00 AM\t8\tb\t1,200.5\t\n",
        "\u{feff}Shed 7, July\n,,,\nts,field,sensor,moisture\n1 Jul 2026 12:00,7,a,\"0,25\"\n\"July 14, 2026\",8,b,\"1 200,5\"\n,,,",
        "sep=|\rts|field|sensor|moisture\r2026/7/1 14:00+02|7|\"a\"|.25\r14/07/2026|8|b|1200.5\r",
        "ts, field, sensor, moisture\n2026-07-01 12:00, 7, a, 0.25\n, , , \n2026-07-14, 8, \"b\", 1200.5",
        "Sensor\nts;field;sensor;moisture\n01/07/2026 12:00;7;a;0.250\n14/07/2026;8;b;1200.500",
    ] {
        assert_eq!(read(body, ""), CLEAN, "{body}");
    }
}

#[test]
fn what_is_ambiguous_names_the_option_that_settles_it() {
    for (body, before, option, row) in [
        ("ts;moisture\n2026-07-01;1.234", "", "decimal=comma", "2026-07-01T00:00:00Z,,,1234.0"),
        ("ts,moisture\n2026-07-01,\"1,234\"", "", "decimal=comma", "2026-07-01T00:00:00Z,,,1.234"),
        ("ts,field\n2026-07-01,\"1,000\"", "", "decimal=point", "2026-07-01T00:00:00Z,1000,,"),
        ("ts\n01/07/2026 9:05", "", "date-format=%d/%m/%Y", "2026-07-01T09:05:00Z,,,"),
        ("ts\n01/07/26", "", "date-format=%m/%d/%y %H:%M", "2026-01-07T00:00:00Z,,,"),
        ("ts\n46204.5", "", "epoch=excel", "2026-07-01T12:00:00Z,,,"),
        ("ts\n1782907200500", "", "epoch=ms", "2026-07-01T12:00:00.500Z,,,"),
        ("ts,field\n2026-07-01,NA", "", "missing=NA", "2026-07-01T00:00:00Z,,,"),
        ("when,field\n2026-07-01,1", "", "rename=When=ts", "2026-07-01T00:00:00Z,1,,"),
        (",ts\n0,2026-07-01", "", "ignore=", "2026-07-01T00:00:00Z,,,"),
        ("2026-06-30,\nts,field\n2026-07-01,1", "", "skip=1", "2026-07-01T00:00:00Z,1,,"),
        (
            "ts\n2026-10-25 02:30",
            "zone=Europe/Madrid",
            "repeated-hour=earlier",
            "2026-10-25T00:30:00Z,,,",
        ),
    ] {
        let (error, name) = (read(body, before), option.split('=').next().unwrap());
        assert!(error.starts_with("line ") && error.contains(name), "{body}: {error}");
        assert_eq!(read(body, &format!("{before}&{option}")), row, "{body}");
    }
    assert!(read("PAR1\0\nx,y\n1,2", "").starts_with("line 1: the line is not UTF-8"));
    assert!(read(b"ts,sensor\n2026-07-01,S\xfcd", "").contains("option encoding"));
}

#[test]
fn a_file_keeps_to_one_notation() {
    assert!(read("ts;moisture\n2026-07-01;0,5\n2026-07-01;0.5", "").contains("decimal comma"));
    assert!(read("ts\n13/07/2026\n07/14/2026", "").contains("the other way round"));
}

#[test]
fn a_zone_is_only_for_times_without_an_offset() {
    let body = "ts\n2026-07-01 14:00\n2026-07-01T12:00:00Z\n2026-07-01 04:00:00-0800";
    assert_eq!(read(body, "zone=Europe/Madrid"), ["2026-07-01T12:00:00Z,,,"; 3].join("\n"));
    assert!(read("ts\n2026-03-29 02:30", "zone=Europe/Madrid").contains("skipped that time"));
}

#[test]
fn a_toa5_file_has_three_more_lines_of_header_and_its_own_missing_value() {
    let body = "\"TOA5\",\"Shed\",\"CR300\"\n\"TIMESTAMP\",\"RECORD\",\"Moisture\"\n\"TS\",\"RN\",\"\"\n\
        \"\",\"\",\"Avg\"\n\"2026-07-01 24:00:00\",1,\"NAN\"\n";
    let options = "rename=TIMESTAMP=ts&ignore=RECORD";
    assert_eq!(read(body, options), "2026-07-02T00:00:00Z,,,");
    assert!(read(format!("{body}x,2,1"), options).starts_with("line 6, column \"ts\""));
}

#[test]
fn an_option_that_means_nothing_is_refused() {
    for option in [
        "zone=Mars",
        "epoch=days",
        "delimiter=ab",
        "date-format=%Q",
        "encoding=x",
        "rename=a",
        "tz=UTC",
    ] {
        assert!(read("ts\n", option).contains("option"), "{option}");
    }
}
