"""Files as spreadsheets and loggers save them, through `apiary load` and the rows endpoint."""

import subprocess
import unittest
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urlencode

import pandas as pd
import polars as pl

from cluster import CLUSTER, URLS, call, sql

FOLDER = Path(CLUSTER["dir"])
EXCEL = "Regen, Juli\r\n\r\nTS;Sensor;Rain (mm)\r\n01.07.2026 14:00;Süd;1,5\r\n;;\r\n01.07.2026 24:00:00;Süd;-9999\r\n"
OPTIONS = {"encoding": "windows-1252", "zone": "Europe/Berlin", "missing": "-9999"}
ROWS = [("2026-07-01T12:00:00Z", "Süd", 1.5), ("2026-07-01T22:00:00Z", "Süd", None)]
TOA5 = """"TOA5","Shed7","CR1000X"
"TIMESTAMP","RECORD","AirTC"
"TS","RN","Deg C"
"","","Avg"
"2026-07-01 12:00:00",1,21
"""


def load(name: str, contents: bytes | None, *flags: str) -> tuple[bool, str]:
    """Whether the load succeeded, and what it printed."""
    if contents is not None:
        (FOLDER / name).write_bytes(contents)
    command = [CLUSTER["program"], "load", "--url", URLS[0], FOLDER / name, *flags]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    return done.returncode == 0, done.stdout + done.stderr


class Files(unittest.TestCase):
    def loads(self, name: str, contents: bytes | None, *flags: str) -> str:
        has_loaded, output = load(name, contents, *flags)
        self.assertTrue(has_loaded, output)
        return output

    def test_the_endpoint_takes_a_spreadsheet_with_its_options(self) -> None:
        sql("CREATE TABLE posted (ts TIMESTAMP, sensor VARCHAR, rain_mm DOUBLE)")
        url, kind = f"{URLS[0]}/v1/tables/posted/rows?", {"Content-Type": "text/csv"}
        for options, words in [({}, b"option encoding"), ({"zone": "Mars"}, b"option zone"), ({"tz": ""}, b"options")]:
            status, answer = call(url + urlencode(options), EXCEL.encode("cp1252"), headers=kind)
            self.assertEqual((status, words in answer), (400, True), answer)
        self.assertEqual(call(url + urlencode(OPTIONS), EXCEL.encode("cp1252"), headers=kind)[0], 200)
        self.assertEqual(sql("SELECT * FROM posted ORDER BY ts"), ROWS)

    def test_a_note_with_commas_does_not_hide_the_semicolons(self) -> None:
        note = "wet, cold, windy, dark, late"
        for number, notes in enumerate([["", "", note], [note, "", ""], ["ok", note, "ok"], [note] * 3, ["", note, note], [note]]):
            for table, first in [(f"noted_{number}", "Süd"), (f"timed_{number}", "01.07.2026 14:00")]:
                text = "where;mm;note\n" + "".join(f"{first};{at};{it}\n" for at, it in enumerate(notes))
                self.loads(f"{table}.csv", text.encode(), "--create")
                self.assertEqual(sql(f"SELECT mm, coalesce(note, '') FROM {table} ORDER BY 1"), list(enumerate(notes)))

    def test_an_index_that_pandas_has_left_out_is_not_stored_as_null(self) -> None:
        frame = pd.DataFrame({"depth": [1.5, 2.5]}, index=pd.RangeIndex(1, 3, name="sensor"))
        frame.to_parquet(FOLDER / "wells.parquet")
        self.assertIn("reset_index", load("wells.parquet", None, "--create")[1])
        sql("CREATE TABLE wells (sensor INT, depth DOUBLE)")
        self.assertIn("reset_index", load("wells.parquet", None)[1])
        kind = {"Content-Type": "application/vnd.apache.parquet"}
        self.assertIn(b"reset_index", call(f"{URLS[0]}/v1/tables/wells/rows", frame.to_parquet(), headers=kind)[1])
        self.loads("wells.parquet", frame.reset_index().to_parquet())
        self.assertEqual(sql("SELECT * FROM wells ORDER BY 1"), [(1, 1.5), (2, 2.5)])
        sql("CREATE TABLE depths (depth DOUBLE)")
        self.loads("depths.parquet", frame.to_parquet())

    def test_a_load_makes_the_table_and_shows_what_it_understood(self) -> None:
        flags = [f"--{name}={value}" for name, value in (OPTIONS | {"encoding": "utf-16"}).items()]
        self.assertIn("--create", load("rain.csv", EXCEL.encode("utf-16"), *flags)[1])
        shown = self.loads("rain.csv", None, *flags, "--dry-run")
        for words in ("header on line 3, ';' between fields, decimal commas", '"rain_mm" DOUBLE', "12:00:00Z,Süd,1.5"):
            self.assertIn(words, shown)
        self.assertEqual(call(f"{URLS[0]}/v1/tables/rain")[0], 404)
        self.loads("rain.csv", None, *flags, "--create", "--series=sensor", "--batch-size=1")
        self.assertEqual(sql("SELECT * FROM rain ORDER BY ts"), ROWS)
        self.assertIn("time_column = 'ts', series = 'sensor'", sql("SHOW CREATE TABLE rain")[0][-1])

    def test_a_file_that_needs_an_option_makes_no_table(self) -> None:
        for contents, option in [(b"day,n\n01/07/2026,1\n", "date-format"), (b"a,n\nx,1\ny,NA\n", "missing")]:
            has_loaded, output = load("vague.csv", contents, "--create")
            self.assertEqual((has_loaded, f"option {option}" in output), (False, True), output)
        self.assertEqual(call(f"{URLS[0]}/v1/tables/vague")[0], 404)

    def test_a_loggers_files_overlap_and_double_nothing_under_a_key(self) -> None:
        for contents in (TOA5, TOA5 + '"2026-07-01 13:00:00",2,"NAN"\n"2026-07-01 14:00:00",3,21.5\n'):
            self.loads("hourly.dat", contents.encode(), "--create", "--key=timestamp")
        self.assertEqual(sql("SELECT record, airtc FROM hourly ORDER BY 1"), [(1, 21), (2, None), (3, 21.5)])

    def test_tables_are_made_from_every_format_and_serial_numbers_keep_their_zeros(self) -> None:
        frame = pl.DataFrame({"ts": [datetime(2026, 7, 1, tzinfo=UTC)], "serial": ["007"], "n": [1], "ok": [True]})
        for kind in ("csv", "ndjson", "parquet", "ipc"):
            getattr(frame, f"write_{kind}")(FOLDER / f"from_{kind}.{kind}")
            self.loads(f"from_{kind}.{kind}", None, "--create")
            stored = sql(f"SELECT ts + INTERVAL '1 day', serial, n + 1, NOT ok FROM from_{kind}")
            self.assertEqual(stored, [("2026-07-02T00:00:00Z", "007", 2, False)])

    def test_a_file_has_one_notation_however_it_is_cut_or_grows(self) -> None:
        top, more = b"day\tlitres\n01/07/2026\t1.100\n13/07/2026\t999,5\n", b"01/08/2026\t1.234\n"
        rows = [("2026-07-01", 1100), ("2026-07-13", 999.5), ("2026-08-01", 1234)]
        for table, loads, flags in [("cut", [top + more], ["--batch-size=1"]), ("grows", [top, top + more], [])]:
            sql(f"CREATE TABLE {table} (day DATE, litres DOUBLE)")
            for contents in loads:
                self.loads(f"{table}.tsv", contents, *flags)
            self.assertEqual(sql(f"SELECT * FROM {table} ORDER BY day"), rows)

    def test_long_identifiers_stay_apart_in_a_table_that_is_made_for_them(self) -> None:
        rows = "".join(f'{{"sim": {89441000301234567800 + n}, "volts": 3.{n}}}\n' for n in range(10))
        self.loads("modems.ndjson", rows.encode(), "--create", "--key=sim")
        self.assertEqual(sql("SELECT count(*), max(sim)::text FROM modems"), [(10, "89441000301234567809")])

    def test_the_lines_that_are_passed_over_are_counted(self) -> None:
        contents = b"Shed 7\n\nday,n\n2026-07-01,1\n"
        self.assertIn("passing over 2 lines", self.loads("titled.csv", contents, "--create"))
