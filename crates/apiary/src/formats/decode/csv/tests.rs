use super::super::tests::{as_text, readings};
use super::super::{Decoder, Format, Limits, Sample};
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

/// The types that `--create` would give, or the error.
fn types(body: &str, key: &str) -> String {
    let mut sample = Sample::new([&key.to_owned()].into_iter());
    match infer(body.as_bytes(), true, &CsvOptions::default(), &mut sample) {
        Ok(Inference { columns, .. }) => {
            let column = |it: &Field| {
                format!("{} {}", it.name(), sample.type_for(it.name(), it.data_type()))
            };
            Vec::from_iter(columns.iter().map(column)).join("; ")
        }
        Err(error) => error.to_string(),
    }
}

#[test]
fn a_line_that_could_be_a_row_is_never_taken_for_a_title() {
    for top in [
        "TS,Field\n2026-06-30,1\n",
        "Field,TS\nERR,yesterday\n",
        "TS;Moisture\n30.06.2026;1,5\n",
        "Moisture\n1.5\n",
        "When,Wet\n2026-06-30 10:00,1.5\n",
        "2026-06-30 10:00,1\n",
        "2026-06-30 10:00,ERR,a,\n",
        "2026-06-31 10:00,1,,\n",
        "30/06/26,1,a\n",
    ] {
        let error = read(format!("{top}TS,Field,Sensor,Moisture\n2026-07-01,7,a,0.25\n"), "");
        assert!(error.contains("could be a row"), "{top}: {error}");
    }
}

#[test]
fn a_title_may_have_dates_numbers_and_labels() {
    for top in [
        "2026-07-01\n",
        "Shed 7, July 1, 2026\n",
        "2026-07-01,Shed 7\n",
        "Sensor,A1\nLatitude,52.1,,\nExported,2026-07-01,12:30\n\n",
    ] {
        let rows = read(format!("{top}TS,Field,Sensor,Moisture\n2026-07-01,7,a,0.25\n"), "");
        assert_eq!(rows, "2026-07-01T00:00:00Z,7,a,0.25", "{top}");
    }
}

#[test]
fn a_row_is_never_taken_for_the_header() {
    for body in [
        "Notiz\nnass\ntrocken, windig\nkalt, nass\n",
        "2026-07-01,1.5\n2026-07-02,2.5\n",
        "2026-07-01,ERR\n2026-07-02,2.5\n",
        "a,1\nb,2\n",
        "Title\ns;2025\na;1\n",
    ] {
        assert!(types(body, "").contains("could be a row"), "{body}");
    }
    assert_eq!(types("Regen\n1,5\n2,5\n3,5\n", "").split_once(' ').unwrap().0, "regen");
    assert_eq!(types("Depths\nday,10,20\n2026-07-01,1,2\n", ""), "day Date32; 10 Int64; 20 Int64");
    assert_eq!(types("s,n\na\nb,1\nc,2\nd,3\n", ""), "s Utf8; n Int64");
    assert_eq!(
        read(";;\nts;field;\n2026-07-01;7;checked\n", "ignore="),
        "2026-07-01T00:00:00Z,7,,"
    );
    let without_units = "TOA5,Shed\nTS,Field\n2026-07-01,1\n2026-07-02,2\n";
    assert_eq!(read(without_units, "").lines().count(), 2);
}

#[test]
fn no_part_of_a_line_ending_is_taken_for_text() {
    for [first, later] in
        [["\r\r\n"; 2], ["\n\r"; 2], ["\r", "\r\n"], ["\r", "\n"], ["\n", "\r\r\n"]]
    {
        for lines in [
            ["sensor,ts", "a,2026-07-01", "\"b\nc\",2026-07-01"],
            ["ts,sensor", "2026-07-01,a", "2026-07-01,\"b\nc\""],
        ] {
            let body = [lines[0], first, lines[1], later, lines[2], later].concat();
            let rows = "2026-07-01T00:00:00Z,,a,\n2026-07-01T00:00:00Z,,\"b\nc\",";
            assert_eq!(read(&body, ""), rows, "{body:?}");
        }
    }
}

#[test]
fn a_time_is_the_one_that_was_written_or_is_refused() {
    for (options, text, time) in [
        ("date-format=%d/%m/%Y %T.%f", "01/07/2026 12:00:00.25", Some("2026-07-01T12:00:00.250Z")),
        ("date-format=%d/%m/%Y %R %Z", "01/07/2026 12:00 CEST", Some("2026-07-01T10:00:00Z")),
        ("date-format=%d/%m/%Y %R %Z", "01/07/2026 12:00 CET", Some("2026-07-01T11:00:00Z")),
        ("date-format=%d/%m/%Y %I:%M %p", "1/7/2026 12:05 am", Some("2026-07-01T00:05:00Z")),
        ("date-format=%Y%m%d %H%M", "20260701 0130", Some("2026-07-01T01:30:00Z")),
        ("date-format=%Y%m%d %H%M", "20260701 130", None),
        ("date-format=%Y%m%d", "2026111", None),
        ("date-format=%d/%m/%Y", "01/07/26", None),
        ("date-format=%d/%m/%y %H", "01/07/2012", None),
        ("date-format=%d/%m %R", "01/07 12:00", None),
        ("date-format=%F %R%z", "2026-07-01 09:00-10:00", Some("2026-07-01T19:00:00Z")),
        ("", "2026-07-01 09:00-10:00", None),
        ("", "2026-07-01T09:00-10:00", Some("2026-07-01T19:00:00Z")),
        ("", "2026-07-01 12:00:00 CET", Some("2026-07-01T11:00:00Z")),
        ("", "2026-07-01 12:00:00 IST", None),
        ("zone=Asia/Kolkata", "2026-07-01 12:00:00 IST", Some("2026-07-01T06:30:00Z")),
        ("", "2026-03-29 02:30:00 Europe/Madrid", None),
        ("", "2026-10-25 02:30:00 Europe/Madrid", None),
        (
            "repeated-hour=earlier",
            "2026-10-25 02:30:00 Europe/Madrid",
            Some("2026-10-25T00:30:00Z"),
        ),
    ] {
        let rows = read(format!("ts\n{text}"), options);
        assert_eq!(rows.strip_suffix(",,,"), time, "{options} {text}: {rows}");
    }
    assert!(read("ts\n", "zone=IST").contains("option zone"));
}

#[test]
fn a_missing_number_is_known_in_any_spelling() {
    let body = "ts;sensor;moisture\n2026-07-01;-9999,0;-9999,0";
    assert_eq!(read(body, "missing=-9999"), "2026-07-01T00:00:00Z,,\"-9999,0\",");
    assert_eq!(
        read("ts,sensor,field\n2026-07-01,\"\",\"\"", "missing="),
        "2026-07-01T00:00:00Z,,,"
    );
}

#[test]
fn a_late_comma_explains_no_great_number_of_points() {
    let body = |first: &str| {
        format!("ts\tmoisture\n{}2026-07-01\t0,5", format!("2026-07-01\t{first}\n").repeat(1000))
    };
    assert!(read(body("1"), "").ends_with(",0.5"));
    assert!(read(body("1.234"), "").starts_with("line 1002: '0,5' has a decimal comma"));
}

#[test]
fn a_type_that_is_chosen_loses_no_digit() {
    for (values, key, chosen) in [
        ("0.30000000000000004\n1.000000000000000056e-01\n3", "", "Float64"),
        ("1.5\n9007199254740993", "", "Decimal128(38, 1)"),
        ("1782907200.123456789", "", "Decimal128(38, 9)"),
        ("1.1\n1.10", "", "Float64"),
        ("1.1\n1.10", "x", "Utf8"),
        ("1E2\n10E1", "x", "Utf8"),
    ] {
        assert_eq!(types(&format!("x\n{values}"), key), format!("x {chosen}"), "{values}");
    }
}

#[test]
fn a_missing_number_shows_no_decimal_mark() {
    for (gap, reading) in [("-9999.0", "1,234"), ("-9999,0", "1.234")] {
        let body = format!("ts;moisture\n2026-07-01;{gap}\n2026-07-01;{reading}");
        assert!(read(body, "missing=-9999").contains("option decimal"));
    }
}

#[test]
fn the_month_comes_first_between_dots_only_if_the_sender_says_so() {
    assert_eq!(read("ts\n07.01.2026", "date-order=month"), "2026-07-01T00:00:00Z,,,");
    assert!(read("ts\n07/13/2026\n01.07.2026", "").ends_with("2026-07-01T00:00:00Z,,,"));
}
