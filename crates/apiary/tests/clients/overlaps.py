"""No load succeeds having dropped or doubled a row that was in doubt, and a file that has no such row needs no option."""

import itertools
import json
import random
import unittest
from datetime import datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq

from cluster import URLS, call, eventually, sql
from values import WithFiles, column, post

SERIES = "WITH (time_column = 'ts', series = 's')"


def export(hours, sensors=(0, 1, 2), by_sensor=False, year=2026):
    rows = sorted(itertools.product(hours, sensors), key=lambda it: it[::-1] if by_sensor else it)
    return "ts,s,v\n" + "".join(f"{datetime(year, 1, 1) + timedelta(hours=at)},{s},{(at * 7919 + s * 131) % 10007}\n" for at, s in rows)


def upload(name, text):
    return call(f"{URLS[0]}/v1/tables/t/rows?unless-loaded={name}", text.encode(), headers={"Content-Type": "text/csv"})[0]


class Overlaps(WithFiles):
    def setUp(self):
        super().setUp()
        self.create()

    def create(self, sensor="INT", options=""):
        sql("DROP TABLE IF EXISTS t")
        sql(f"CREATE TABLE t (ts TIMESTAMP, s {sensor}, v INT) {options}")

    def write(self, text, name="t.csv"):
        (self.folder / name).parent.mkdir(exist_ok=True)
        (self.folder / name).write_text(text)
        return name

    def load(self, text, name="t.csv", *options):
        self.succeed("load", self.write(text, name), *options)

    def is_in_doubt(self, text, name="t.csv"):
        """Neither door stores any of it."""
        before = column("SELECT count(*) FROM t")
        self.assertEqual(upload(name.split("/")[-1], text), 409)
        self.fail_with("--keep-equal", "load", self.write(text, name))
        self.assertEqual(column("SELECT count(*) FROM t"), before)

    def has_once(self, rows):
        self.assertEqual(sql("SELECT count(*) AS a, count(DISTINCT (ts, s)) AS b FROM t"), [(rows, rows)])

    def test_a_short_overlap_beside_other_sensors_and_corrections(self):
        others = {
            "another sensor": lambda: post("t", export([it for it in range(80) if it != 38], [9]).encode(), "text/csv"),
            "corrections": lambda: sql("UPDATE t SET v = v + 1 WHERE s <> '0'"),
        }
        for case in itertools.product(["INT", "TEXT"], [False, True], others, ["t.csv", "t.next.csv"]):
            with self.subTest(case):
                sensor, by_sensor, other, name = case
                self.create(sensor)
                self.load(export(range(40), by_sensor=by_sensor))
                others[other]()
                text = export(range(34, 80), range(7), by_sensor)
                self.assertEqual(upload(name, text), 409)
                self.fail_with("from row 1.", "load", self.write(text, name))
                self.succeed("load", name, "--only-new")
                self.has_once(3 * 80 + 4 * 46 + 79 * (other == "another sensor"))

    def test_other_sensors_and_other_times_need_no_option(self):
        self.create(options=SERIES)
        self.load(export(range(40)))
        sql("DELETE FROM t WHERE v < 3000")
        [left] = column("SELECT count(*) FROM t")
        for hours, sensors in [(range(40), [3, 4]), (range(40, 50), range(5)), (range(-10, 0), [1])]:
            self.load(export(hours, sensors))
        self.has_once(left + 80 + 50 + 10)

    def test_without_a_series_so_do_other_names_and_later_times(self):
        for day in range(3):
            for sensor in (1, 2):
                self.load(export(range(24 * day, 24 * day + 24), [sensor]), f"t.{sensor}.csv")
            self.assertEqual(upload("t.3.csv", export(range(24 * day, 24 * day + 24), [3])), 200)
        self.has_once(3 * 72)

    def test_an_earlier_export_that_is_saved_again_after_later_ones(self):
        for hours in (range(5, 9), range(9, 12), range(5)):
            self.load(export(hours, [1]))
        self.is_in_doubt(export(range(9, 12), [1]).replace(",1,", ",1,-"))

    def test_a_file_without_times_that_is_saved_again_with_other_values_stores_nothing(self) -> None:
        def text(first: int) -> str:
            return "ts,s,v\n" + "".join(f"{hour},1,{first + hour}\n" for hour in range(5))

        for options in "", "WITH (series = 's')":
            sql("DROP TABLE t")
            sql(f"CREATE TABLE t (ts BIGINT, s INT, v INT) {options}")
            self.load(text(100))
            self.assertEqual(upload("t.csv", text(200)), 409)
            self.fail_with("Give --keep-equal", "load", self.write(text(200), "t.csv"))
            self.fail_with("--lost-rows", "load", "t.csv", "--only-new")
            self.assertEqual(column("SELECT count(*) FROM t"), [5])
            self.succeed("load", "t.csv", "--keep-equal")
            self.load(text(200) + "5,1,205\n")
            self.load(text(300), "t.other.csv")
            self.assertEqual(sql("SELECT count(*), count(DISTINCT v) FROM t"), [(16, 16)])

    def test_other_values_for_a_series_are_in_doubt_under_any_name(self):
        self.create(options=SERIES)
        self.load(export(range(5), [1]))
        self.is_in_doubt(export(range(5), [1]).replace(",1,", ",1,-"), "t.recalibrated.csv")

    def test_only_new_leaves_out_corrected_rows_and_adds_late_ones(self):
        for name, corrected in itertools.product(["t.csv", "t.next.csv"], ["ts = '2026-01-01 15:00'", "true"]):
            with self.subTest((name, corrected)):
                self.create()
                self.load(export([it for it in range(20) if it != 12]))
                sql(f"UPDATE t SET v = -1 WHERE {corrected}")
                self.load(export(range(10, 30)), name, "--only-new")
                self.has_once(90)

    def test_only_new_asks_about_deleted_rows(self):
        for choice, rows in [("leave", 87), ("send", 90)]:
            self.create()
            self.load(export(range(20)))
            sql("DELETE FROM t WHERE ts = '2026-01-01 15:00'")
            load = ["load", self.write(export(range(10, 30)), "t.next.csv"), "--only-new"]
            self.fail_with("lacks 3 rows of it that it may have had, from row 16 to row 18", *load)
            self.has_once(57)
            self.succeed(*load, "--lost-rows", choice)
            self.has_once(rows)

    def test_only_new_asks_about_rows_that_the_history_does_not_explain(self):
        self.load(export(range(20)))
        sql("CREATE OR REPLACE TABLE t AS SELECT ts, s, CASE WHEN ts < '2026-01-01 18:00' THEN v END AS v FROM t WHERE v <> 7617")
        self.has_once(59)
        load = ["load", self.write(export(range(5, 30)), "t.next.csv"), "--only-new"]
        self.fail_with("lacks 7 rows", *load)
        self.succeed(*load, "--lost-rows=leave")
        self.has_once(89)

    def test_expired_rows_count_once_in_a_view(self):
        sql("CREATE TABLE rain (ts TIMESTAMP, s INT, v INT) WITH (time_column = 'ts')")
        sql("CREATE MATERIALIZED VIEW rain_total AS SELECT count(*) FROM rain")
        self.load(export(range(10), year=2020), "rain.csv")
        sql("ALTER TABLE rain SET (retention = '1s')")
        eventually(lambda: column("SELECT count(*) FROM rain") == [0])
        sql("ALTER TABLE rain SET (retention = '36500 days')")
        self.fail_with("row 15 ended an earlier file", "load", self.write(export(range(5, 30), year=2020), "rain.csv"))
        self.load(export(range(20), year=2020), "rain.csv")
        load = ["load", self.write(export(range(5, 30), year=2020), "rain.csv"), "--only-new"]
        self.fail_with("lacks 15 rows", *load)
        self.succeed(*load, "--lost-rows=leave")
        self.assertEqual(column("SELECT * FROM rain_total"), [90])

    def test_a_corrected_file_of_format_2_is_not_added_again(self):
        post("t", export(range(10)).encode(), "text/csv")
        # The bookmark that such a load left under the opening and the name of t.csv.
        record = {"file": "t.csv", "key_prefix": "load-old-0", "batch_bytes": 1 << 24, "batches": 1, "rows": 30, "is_complete": True}
        record["version"] = column("SELECT max(version) FROM t$history")[0]
        url = f"{URLS[0]}/v1/tables/t/loads/44a89360a8a42bbd8bbfad1e0babdced7f9af99d586f25dd6c6bc22284300af5"
        self.assertEqual(call(url, json.dumps(record).encode(), headers={"Content-Type": "application/json"})[0], 200)
        sql("UPDATE t SET v = v + 1")
        self.fail_with("the time of row 1.", "load", self.write(export(range(20)).replace("\n", "\r\n")))
        self.succeed("load", "t.csv", "--only-new")
        self.has_once(60)

    def test_a_file_of_the_same_name_with_other_values_for_its_readings(self):
        def noted(hours, blank):
            return export(hours).replace("\n", f".1,{blank}\n").replace(f"v.1,{blank}", "v,note")

        for change, text in [("", noted(range(12), '""')), ("ALTER TABLE t ALTER COLUMN v TYPE DOUBLE", noted(range(5, 12), ""))]:
            sql("DROP TABLE t")
            sql("CREATE TABLE t (ts TIMESTAMP, s INT, v REAL, note TEXT)")
            self.load(noted(range(10), ""))
            if change:
                sql(change)
            self.assertEqual(upload("t.csv", text), 409)
            self.fail_with("the time of row 1.", "load", self.write(text))
            self.fail_with("--lost-rows", "load", "t.csv", "--only-new")
            self.succeed("load", "t.csv", "--only-new", "--lost-rows=leave")
            self.has_once(36)

    @unittest.expectedFailure
    def test_half_of_a_first_line_is_taken_back(self):
        for name in ("t.csv", "t.1.csv"):
            self.create("TEXT")
            self.load("ts,s,v\n2026-07-01 01:00,a,1")
            self.load("ts,s,v\n2026-07-01 01:00,b,7\n", "t.csv", "--keep-equal")
            self.load("ts,s,v\n2026-07-01 01:00,a,165\n2026-07-01 02:00,a,17\n", name, "--keep-equal", "--replace-half-line")
            self.assertEqual(column("SELECT v FROM t ORDER BY v"), [7, 17, 165])

    def test_half_of_a_line_is_replaced_unasked_only_in_the_same_file(self):
        header, row, last = "ts,v,s\n", "2026-07-01,5,7\n", "2026-07-02,0,1"
        for top, name in [("", "t.csv"), (row, "copy/t.csv"), (row, "t.1.csv")]:
            for option, sensors in [("--replace-half-line", [10]), ("--again", [1, 10])]:
                with self.subTest((top, name, option)):
                    self.create()
                    self.load(header + top + last)
                    load = ["load", self.write(header + top + last + "0\n", name)]
                    # Under another name, --keep-equal says that it is another sensor's file.
                    for others in [[], ["--only-new"]] + [["--keep-equal"]] * (name != "t.1.csv"):
                        self.fail_with("--replace-half-line", *load, *others)
                    self.assertEqual(column("SELECT s FROM t WHERE v = 0"), [1])
                    self.succeed(*load, option)
                    self.succeed(*load)
                    self.assertEqual(column("SELECT s FROM t WHERE v = 0 ORDER BY s"), sensors)

    def test_half_of_a_value_gives_way_under_its_key_whichever_file_has_the_whole(self):
        sql("ALTER TABLE t ADD PRIMARY KEY (s)")
        for text, name in [("1,2", "t.csv"), ("1,25\n2,3", "t.csv"), ("1,25\n2,35\n", "copy/t.csv")]:
            self.load("s,v\n" + text, name)
        self.assertEqual(column("SELECT v FROM t ORDER BY s"), [25, 35])

    def test_a_first_row_that_is_set_back_under_its_key(self):
        sql("DROP TABLE t")
        sql("CREATE TABLE t (s TEXT PRIMARY KEY, v INT)")
        for rows in ("a,5\n", "a,7\n", "a,5\nb,1\n"):
            self.load("s,v\n" + rows)
        self.assertEqual(column("SELECT v FROM t ORDER BY s"), [5, 1])
        # Another folder's file of that name does not make it undo a correction.
        sql("UPDATE t SET v = 6 WHERE s = 'a'")
        for rows in ("x,9\n", "a,5\nb,1\nc,2\n"):
            self.load("s,v\n" + rows)
        self.assertEqual(column("SELECT v FROM t ORDER BY s"), [6, 1, 2, 9])

    @unittest.expectedFailure
    def test_an_uploaded_first_row_that_is_set_back_under_its_key(self):
        sql("DROP TABLE t")
        sql("CREATE TABLE t (s TEXT PRIMARY KEY, v INT)")
        for rows in ("a,5\n", "a,7\n", "a,5\nb,1\n"):
            upload("t.csv", "s,v\n" + rows)
        self.assertEqual(column("SELECT v FROM t ORDER BY s"), [5, 1])

    def test_an_upload_without_rows_adds_none(self):
        self.assertEqual([upload("t.csv", export(range(hours))) for hours in (0, 2, 0, 3)], [200] * 4)
        self.has_once(9)

    def test_a_grown_copy_may_repeat_its_own_lines(self):
        dice = random.Random(1)
        lines = ["ts,s,v\n", *(f"2026-01-{1 + it // 40:02},{dice.randrange(5)},{dice.randrange(3)}\n" for it in range(300))]
        self.load("".join(lines[:101]), "t.monday.csv")
        self.load("".join(lines[:181]), "t.tuesday.csv")
        self.assertEqual(upload("t.wednesday.csv", "".join(lines)), 200)
        self.load("".join(lines + lines[-1:]), "t.wednesday.csv")
        self.assertEqual(column("SELECT count(*) FROM t"), [301])

    def test_a_file_that_grows_over_anothers_rows(self):
        for option, rows in [("--only-new", 90), ("--keep-equal", 120)]:
            self.create()
            self.load(export(range(10)))
            self.load(export(range(10, 20)), "t.february.csv")
            self.assertEqual(upload("t.csv", export(range(30))), 409)
            self.fail_with("the first 30, and more from row 31", "load", self.write(export(range(30))))
            self.succeed("load", "t.csv", option)
            self.load(export(range(31)))
            self.assertEqual(column("SELECT count(*) FROM t"), [rows + 3])

    def test_two_idle_gauges_go_on_growing_with_keep_equal(self):
        for hours in (3, 6, 9):
            north, south = ("ts,v\n" + "".join(f"2026-07-01 0{at}:00,{first * (at == 0)}\n" for at in range(hours)) for first in (1, 2))
            self.load(north, "t.north.csv")
            self.is_in_doubt(south, "t.south.csv")
            self.load(south, "t.south.csv", "--keep-equal")
            self.assertEqual(column("SELECT count(*) FROM t"), [2 * hours])

    def test_files_without_a_sensors_name_that_match_by_chance_all_count_with_keep_equal(self):
        def hourly(header, rows):
            return f"ts,{header}\n" + "".join(f"2026-07-01 {at:02}:00,{it}\n" for at, it in rows)

        for files, rows in [
            ([("t.a.csv", hourly("s,v", enumerate(["0,1", "3,1", "0,1"]))), ("t.b.csv", hourly("s,v", enumerate(["0,1"] * 3)))], 6),
            ([("t.csv", hourly("v", enumerate(rain))) for rain in ([2, 1, 0], [4, 3, 0], [5, 6, 7])], 9),
            ([(f"t.{a}.csv", hourly("v", [(at, 1) for at in (a, 5)[:end]])) for end in (1, 2) for a in (1, 2)], 4),
            ([("t.a.csv", "s,v\n1,30\n2,31\n"), ("t.b.csv", "s,v\n1,29\n2,31\n")], 4),
        ]:
            self.create()
            for number, (name, text) in enumerate(files, 1):
                if number == len(files):
                    self.is_in_doubt(text, name)
                self.load(text, name, "--keep-equal")
            self.assertEqual(column("SELECT count(*) FROM t"), [rows])

    def test_a_long_log_without_times_may_repeat_its_own_early_lines(self):
        lines = ["v\n", "-1\n", *(f"{it}\n" for it in range(1_500_000))]
        self.load("".join(lines))
        self.load("".join(lines) + "-1\n")
        self.assertEqual(column("SELECT count(*) FROM t"), [len(lines)])

    def grow_over_corrected_rows(self, name):
        self.load(export(range(10)))
        self.load(export(range(10, 20)), "t.february.csv")
        sql("UPDATE t SET v = v + 1")
        for hours in (30, 31):
            self.load(export(range(hours)), name, "--only-new")
            self.has_once(3 * hours)

    def test_only_new_compares_the_rest_of_a_grown_copy(self):
        self.grow_over_corrected_rows("t.quarter.csv")

    def test_only_new_compares_the_rest_of_a_grown_file(self):
        self.grow_over_corrected_rows("t.csv")

    def test_a_file_that_grows_over_corrected_rows_of_its_series_is_in_doubt(self) -> None:
        self.create(options=SERIES)
        self.load(export(range(10)))
        self.load(export(range(10, 20)), "t.february.csv")
        sql("UPDATE t SET v = v + 1")
        self.is_in_doubt(export(range(30)))
        self.load(export(range(30)), "t.csv", "--only-new")
        self.has_once(90)
        # Neither another series nor the file's own reading of the same time is a reason to ask.
        self.load(export(range(40), [9]), "t.other.csv")
        self.load(export(range(30)) + "2026-01-02 05:00:00,2,-1\n" + export([30]).removeprefix("ts,s,v\n"))
        self.assertEqual(column("SELECT count(*) FROM t"), [90 + 40 + 1 + 3])

    def test_only_new_drops_no_dry_hours_of_two_gauges_that_grow(self):
        def rain(gauge, hours):
            return "ts,v\n" + "".join(f"2026-07-01 {at:02}:00,{gauge * (at == 3)}\n" for at in range(hours)), f"t.{gauge}.csv"

        for gauge in (1, 2):
            self.load(*rain(gauge, 10), "--keep-equal")
        self.load(*rain(1, 12), "--only-new")
        self.fail_with("--keep-equal in place of --only-new", "load", self.write(*rain(2, 12)), "--only-new")
        self.load(*rain(2, 12), "--keep-equal")
        self.assertEqual(column("SELECT count(*) FROM t"), [24])

    def test_a_row_without_a_line_ending_is_not_half_of_a_later_stations(self):
        self.create(options=SERIES)
        for station in (1, 2, 10):
            self.load(f"ts,v,s\n2026-07-01,0,{station}")
        self.load("ts,v,s\n2026-07-01,0,20\n2026-07-02,0,20")
        self.assertEqual(column("SELECT s FROM t ORDER BY s"), [1, 2, 10, 20, 20])

    def test_nor_is_it_half_of_the_next_stations(self):
        first, second = ((f"ts,v,s\n2026-07-01,0,{station}", f"{station}/t.csv") for station in (1, 10))
        for table, is_asked in [(("INT", SERIES), False), (("INT PRIMARY KEY",), False), ((), True)]:
            self.create(*table)
            self.load(*first)
            if is_asked:
                self.is_in_doubt(*second)
            self.load(*second, *["--keep-equal"] * is_asked)
            self.assertEqual(column("SELECT s FROM t ORDER BY s"), [1, 10])

    def test_two_folders_files_of_one_name_and_the_same_times_are_in_doubt(self):
        self.create("TEXT")
        first, second = ("ts,s,v\n" + "".join(f"2026-07-01 {at:02}:00,mm,{base + at}\n" for at in range(24)) for base in (100, 200))
        self.load(first, "north/t.csv")
        self.is_in_doubt(second, "south/t.csv")
        self.load(second, "south/t.csv", "--keep-equal")
        self.assertEqual(column("SELECT count(DISTINCT v) FROM t"), [48])

    def test_a_short_corrected_overlap_of_one_numbered_sensor(self):
        self.load(export(range(10), [1]))
        sql("UPDATE t SET v = -1 WHERE ts = '2026-01-01 08:00'")
        self.is_in_doubt(export(range(7, 20), [1]))
        self.succeed("load", "t.csv", "--only-new")
        self.has_once(20)

    def test_only_new_asks_about_a_second_gauge_after_the_first_was_labelled(self):
        self.load("ts,v\n2026-07-01,1\n2026-07-02,0\n", "t.north.csv")
        sql("UPDATE t SET s = 1")
        load = ["load", self.write("ts,v\n2026-07-01,2\n2026-07-02,0\n", "t.south.csv"), "--only-new"]
        self.fail_with("lacks 2 rows", *load)
        self.succeed(*load, "--lost-rows=send")
        self.assertEqual(column("SELECT v FROM t ORDER BY v"), [0, 0, 1, 2])

    def test_a_file_without_a_sensors_name_that_is_saved_with_other_values(self):
        self.load("ts,v\n2026-07-01,1\n2026-07-02,2\n")
        for text in ("ts,v,s\n2026-07-01,1,12\n2026-07-02,2,11\n", "ts,v\n2026-07-01,3\n2026-07-02,4\n"):
            self.is_in_doubt(text)

    def test_a_file_that_grows_over_a_few_of_anothers_rows(self):
        self.load(export(range(3), [1]))
        self.load(export(range(3, 5), [1]), "t.other.csv")
        self.is_in_doubt(export(range(9), [1]))
        self.succeed("load", "t.csv", "--only-new")
        self.has_once(9)

    def test_one_row_among_millions_is_found(self):
        sql("INSERT INTO t (ts, v) SELECT to_timestamp(2 * value), 0 FROM range(4300000)")
        seconds = sorted([1000, *range(1, 8_600_000, 50_000)])
        text = "ts,v\n" + "".join(f"{datetime(1970, 1, 1) + timedelta(seconds=it)},0\n" for it in seconds)
        self.fail_with("has 1 row of it already", "load", self.write(text))

    def test_large_parquet_files_of_one_command_are_compared(self):
        sql("ALTER TABLE t ADD COLUMN x DOUBLE")
        dice = random.Random(1)
        rows = pa.table({"v": pa.array(range(2_200_000), pa.int32()), "x": [dice.random() for _ in range(2_200_000)]})
        for name, part in [("t.a.parquet", rows), ("t.b.parquet", rows.slice(1000))]:
            pq.write_table(part, self.folder / name)
        self.fail_with("has 2,199,000 rows of it already", "load", "t.a.parquet", "t.b.parquet")
        self.assertEqual(column("SELECT count(*) FROM t"), [len(rows)])
