"""`apiary load` adds each row once, whatever has become of its file or its table."""

import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq

from cluster import CLUSTER, URLS, call, eventually, sql
from values import ARROW, WithFiles, arrow_stream, column, post


def log(start: int, end: int, title: str = "") -> str:
    return title + "ts,n\n" + "".join(f"2026-07-01 {n // 60:02}:{n % 60:02}:00,{n}\n" for n in range(start, end))


def rain(start: int, *amounts: int, title: str = "") -> str:
    return title + "ts,n\n" + "".join(f"2026-07-01 {hour:02}:00,{n}\n" for hour, n in enumerate(amounts, start))


def version() -> int:
    return column("SELECT max(version) FROM t$history")[0]


class Reloads(WithFiles):
    def setUp(self) -> None:
        super().setUp()
        sql("DROP TABLE IF EXISTS t")
        sql("CREATE TABLE t (ts TIMESTAMP, n INT)")

    def write(self, text: str, name: str = "t.csv") -> str:
        (self.folder / name).write_bytes(text.encode())
        return name

    def load(self, text: str, name: str = "t.csv") -> None:
        self.succeed("load", self.write(text, name), "--batch-size=200")

    def load_beside_equal_rows(self, text: str, name: str) -> None:
        before = column("SELECT count(*) FROM t")
        self.fail_with("--keep-equal", "load", self.write(text, name))
        self.assertEqual(column("SELECT count(*) FROM t"), before)
        self.succeed("load", name, "--keep-equal")

    def has(self, *numbers: int) -> None:
        self.assertEqual(column("SELECT n FROM t ORDER BY n"), sorted(numbers))

    def test_a_file_that_is_saved_anew(self) -> None:
        self.load(log(0, 10, "Exported 1 July\n"))
        self.load(log(0, 15, "Exported 2 July\n"))
        self.load("\ufeff" + log(0, 20).replace("\n", "\r\n"))
        self.load(log(0, 25).replace(",", ";").replace("2026-07-01", "01.07.2026"))
        self.has(*range(25))

    def test_a_log_that_rolls_over_could_be_another_sensors(self) -> None:
        self.load(log(0, 20))
        for start, name in [(5, "t.csv"), (19, "t.csv"), (17, "t.week.csv")] * 2:
            self.fail_with("of it already", "load", self.write(log(start, 25), name))
        self.has(*range(20))
        for start, end in [(5, 25), (24, 30), (24, 30), (24, 32)]:
            self.succeed("load", self.write(log(start, end)), "--only-new")
            self.has(*range(end))

    def test_a_file_that_is_in_doubt_is_refused(self) -> None:
        self.load(log(5, 10))
        for _ in range(2):
            self.fail_with("has 5 rows of it already", "load", self.write(log(0, 10)))
        self.fail_with("has 5 rows of it already", "load", "-", "-t", "t", "-f", "csv", stdin=log(5, 10).encode())
        self.has(*range(5, 10))

    def test_rows_that_are_equal_by_chance_all_count(self) -> None:
        self.load(log(0, 3))
        self.load(log(0, 3) + log(2, 4).removeprefix("ts,n\n"))
        self.load("n\n6\n7\n7\n6\n7\n", "t.dice.csv")
        for throws in ("7\n6\n6\n", "8\n7\n"):
            self.load_beside_equal_rows("n\n" + throws, "t.dice.csv")
        self.has(0, 1, 2, 2, 3, *[6] * 4, *[7] * 5, 8)

    def test_a_file_that_came_by_another_door(self) -> None:
        self.assertEqual(post("t", log(0, 5).encode(), "text/csv")[0], 200)
        self.fail_with("has 5 rows of it already", "load", self.write(log(0, 10)))
        sql("DELETE FROM t")
        self.load(log(0, 10))
        for name, end, status in [("copy.csv", 10, 409), ("t.csv", 12, 200), ("t.csv", 12, 409)]:
            url = f"{URLS[0]}/v1/tables/t/rows?unless-loaded={name}"
            self.assertEqual(call(url, log(0, end).encode(), headers={"Content-Type": "text/csv"})[0], status)
            self.has(*range(end))

    def test_half_a_line_gives_way_to_the_whole(self) -> None:
        self.load(log(0, 13)[:-2])
        self.load(log(0, 20))
        self.has(*range(20))

    def test_half_a_line_gives_way_though_its_row_still_stores_a_dropped_column(self) -> None:
        self.load(log(0, 13)[:-2])
        sql("ALTER TABLE t SET (column_mapping = 'true')")
        sql("ALTER TABLE t ADD COLUMN note VARCHAR")
        sql("UPDATE t SET note = 'seen'")
        sql("ALTER TABLE t DROP COLUMN note")
        self.load(log(0, 20))
        self.has(*range(20))

    def test_what_was_loaded_follows_a_restore_and_a_replacement(self) -> None:
        self.load(log(0, 10))
        [good] = column("SELECT max(version) FROM t$history")
        restore = f"RESTORE TABLE t TO VERSION {good}"
        for statement in ("DELETE FROM t", restore):
            sql(statement)
            self.load(log(0, 15))
            self.load(log(15, 20), "t.july.csv")
            self.has(*range(20))
        sql("CREATE OR REPLACE TABLE t AS SELECT * FROM t")
        self.load(log(0, 15))
        self.load(log(15, 22), "t.july.csv")
        self.has(*range(22))

    def test_half_a_line_whose_row_has_been_changed_is_not_added_beside_it(self) -> None:
        self.load(log(0, 13)[:-2])
        sql("UPDATE t SET n = n + 100")
        self.fail_with("has been edited", "load", self.write(log(0, 20)))

    def test_rows_that_were_deleted_on_purpose_stay_away(self) -> None:
        self.load(log(0, 10))
        sql("DELETE FROM t WHERE n < 5")
        self.load(log(0, 12))
        self.has(*range(5, 12))

    def test_an_id_does_not_pass_off_rows_that_are_gone_as_loaded(self) -> None:
        load = ["load", self.write(log(0, 5)), "--id", "emptied"]
        self.succeed(*load)
        sql("TRUNCATE t")
        for _ in range(2):
            self.succeed(*load)
            self.has(*range(5))

    def test_loads_of_a_growing_file_at_once(self) -> None:
        self.load("n\n0\n")
        loads = []
        for end in (20, 30, 40):
            (self.folder / str(end)).mkdir()
            path = self.folder / self.write("n\n" + "".join(f"{n}\n" for n in range(end)), f"{end}/t.csv")
            loads.append(subprocess.Popen([CLUSTER["program"], "load", "--url", URLS[0], path]))
        for load in loads:
            load.wait()
        self.succeed("load", "40/t.csv")
        self.has(*range(40))

    def test_rows_of_every_type_are_found_in_their_table(self) -> None:
        sql("DROP TABLE t")
        values = "to_timestamp(value), DATE '2026-07-01', value > 1, (value / 10.0)::REAL, 'NaN'::DOUBLE, value * 1.25"
        values += r", nullif('it''s \' || value, 'it''s \1'), '\x00ff'::BYTEA, value::TINYINT"
        sql(f"CREATE TABLE t AS SELECT * FROM (SELECT {values} FROM range(50)) AS v(a, b, c, d, e, f, g, h, i)")
        for name in ("t.csv", "t.parquet"):
            self.succeed("sql", "SELECT * FROM t", "--output", name)
            self.fail_with("has 50 rows of it already", "load", name)
        pq.write_table(pa.table({"i": [1]}), self.folder / "t.new.parquet")
        self.succeed("load", "t.new.parquet")
        self.assertEqual(column("SELECT count(*) FROM t"), [51])

    def test_a_file_that_shows_its_decimal_comma_too_late_is_refused(self) -> None:
        sql("ALTER TABLE t ADD COLUMN litres DOUBLE")
        self.load("n\tlitres\n1\t1.234\n")
        self.fail_with("stored with a decimal point", "load", self.write("n\tlitres\n1\t1.234\n2\t999,5\n"))

    def test_a_file_that_is_saved_anew_after_its_rows_were_updated(self) -> None:
        self.load(log(0, 5))
        sql("UPDATE t SET n = n + 100")
        self.load(log(0, 5).replace("\n", "\r\n"))
        sql("ALTER TABLE t ADD COLUMN note VARCHAR")
        self.succeed("load", self.write(log(0, 7, "Exported 2 July\n")), "--id", "resaved")
        sql("UPDATE t SET n = n + 100 WHERE n < 100")
        for text, name in [(log(0, 9, "A copy\n"), "t.copy.csv"), (log(3, 9), "t.csv")]:
            self.fail_with("of it already", "load", self.write(text, name))
        self.succeed("load", "t.csv", "--only-new")
        self.has(7, 8, *range(100, 107))

    def test_a_short_overlap_of_rows_without_a_time(self) -> None:
        self.load("n\n1\n2\n3\n")
        self.fail_with("--only-new", "load", self.write("n\n3\n4\n"))
        self.succeed("load", "t.csv", "--only-new")
        self.has(1, 2, 3, 4)

    def test_daily_files_that_both_have_midnight(self) -> None:
        self.load(log(0, 5), "t.monday.csv")
        self.fail_with("has 1 row of it already", "load", self.write(log(4, 9), "t.tuesday.csv"))
        self.has(*range(5))

    def test_gauges_that_agree_in_dry_hours_all_count(self) -> None:
        dry = [0] * 6
        for other in [rain(0, *dry, 2, 0), rain(2, *dry), rain(0, *dry, 3, title="South\n"), rain(0, 5, *dry, 0)]:
            sql("DELETE FROM t")
            self.load(rain(0, *dry, 1, 0), "t.north.csv")
            self.load_beside_equal_rows(other, "t.south.csv")
            self.assertEqual(column("SELECT count(*) FROM t"), [8 + other.count(":00")])

    def test_a_short_overlap_with_rows_from_another_door(self) -> None:
        post("t", log(10, 15).encode(), "text/csv")
        for start, end in [(13, 19), (14, 19), (5, 12), (11, 13)]:
            self.fail_with("of it already", "load", self.write(log(start, end)))
        self.succeed("load", self.write(log(13, 19)), "--only-new")
        self.has(*range(10, 19))

    def test_a_short_overlap_without_times_with_rows_from_another_door(self) -> None:
        post("t", b"n\n1\n2\n3\n", "text/csv")
        self.fail_with("--only-new", "load", self.write("n\n3\n4\n"))
        self.succeed("load", "t.csv", "--only-new")
        self.has(1, 2, 3, 4)

    def test_gauges_that_part_ways_in_words_too_both_count(self) -> None:
        sql("ALTER TABLE t ADD COLUMN sky VARCHAR")
        for load, name, wet in [(self.load, "t.a.csv", "1,rain"), (self.load_beside_equal_rows, "t.b.csv", "3,storm")]:
            hours = enumerate([wet, "0,dry", "0,dry", "0,dry", wet])
            load("ts,n,sky\n" + "".join(f"2026-07-01 0{hour}:00,{it}\n" for hour, it in hours), name)
        self.has(*[0] * 6, 1, 1, 3, 3)

    def test_a_short_overlap_among_other_sensors_rows_from_another_door(self) -> None:
        sql("DROP TABLE t")
        sql("CREATE TABLE t (ts TIMESTAMP, n INT, sensor INT) WITH (time_column = 'ts', series = 'sensor')")
        post("t", log(0, 9).replace("ts,n\n", "sensor,ts,n\n").replace("2026", "1,2026").encode(), "text/csv")
        second = log(0, 9).replace("ts,n\n", "sensor,ts,n\n").replace("2026", "2,2026").splitlines(keepends=True)
        post("t", "".join(second[:5]).encode(), "text/csv")
        self.fail_with("of it already", "load", self.write("".join(second[:1] + second[4:])))

    def test_an_overlap_is_found_anywhere_in_a_file(self) -> None:
        def minutes(*spans: range) -> str:
            return "ts,n\n" + "".join(f"{datetime(2026, 1, 1) + timedelta(minutes=n)},{n}\n" for span in spans for n in span)

        for earlier in ([range(2000, 2010)], [range(299_000, 299_010)], [range(10), range(5000, 5010)]):
            sql("DELETE FROM t")
            self.succeed("load", self.write(minutes(*earlier), "t.some.csv"))
            self.fail_with("of it already", "load", self.write(minutes(range(300_000)), "t.all.csv"))
            for _ in range(2):
                self.succeed("load", "t.all.csv", "--only-new")
                self.assertEqual(sql("SELECT count(*) AS a, count(DISTINCT n) AS b FROM t"), [(300_000, 300_000)])

    def test_only_new_adds_every_row_that_the_table_never_had(self) -> None:
        def export(**spans: range) -> str:
            return "ts,sensor,n\n" + "".join(f"2026-07-01 00:{n:02},{name},{n}\n" for name, span in spans.items() for n in span)

        def minutes() -> list[tuple[str, int, int]]:
            return sql("SELECT sensor, count(*) AS a, count(DISTINCT ts) AS b FROM t GROUP BY 1 ORDER BY 1")

        sql("ALTER TABLE t ADD COLUMN sensor VARCHAR")
        self.load(export(a=range(10), b=range(11)))
        self.fail_with("has 1 row of it already", "load", self.write(export(a=range(10, 20), b=range(10, 20))))
        before = version()
        self.succeed("load", "t.csv", "--only-new")
        sql(f"RESTORE TABLE t TO VERSION {before}")
        self.succeed("load", "t.csv", "--only-new")
        self.assertEqual(minutes(), [("a", 20, 20), ("b", 20, 20)])
        sql("UPDATE t SET n = n + 100 WHERE sensor = 'b'")
        self.succeed("load", self.write(export(a=range(17, 30), b=range(17, 30))), "--only-new")
        self.assertEqual(minutes(), [("a", 30, 30), ("b", 30, 30)])

    def test_only_new_adds_a_numbered_sensor_and_older_rows(self) -> None:
        def export(minutes: range, *sensors: int) -> str:
            return "ts,n\n" + "".join(f"2026-07-01 00:{at:02},{sensor * 100 + at}\n" for at in minutes for sensor in sensors)

        for minutes, sensors, added in [(range(25, 35), (1, 2, 3), 20), (range(15, 32), (3,), 7)]:
            sql("DELETE FROM t")
            self.load(export(range(20, 30), 1, 3))
            self.succeed("load", self.write(export(minutes, *sensors)), "--only-new")
            self.assertEqual(sql("SELECT count(*) AS a, count(DISTINCT n) AS b FROM t"), [(20 + added,) * 2])

    def test_stations_that_match_by_chance_all_count(self) -> None:
        dice = random.Random(1)
        north, south = ("".join(f"{datetime(2026, 1, 1) + timedelta(hours=at)},{at % 24 + dice.randrange(3)}\n" for at in range(2000)) for _ in range(2))
        self.succeed("load", self.write("ts,n\n" + north, "t.a.csv"))
        self.load_beside_equal_rows("ts,n\n" + south, "t.b.csv")
        self.assertEqual(column("SELECT count(*) FROM t"), [4000])

    def test_a_quarter_after_two_of_its_months(self) -> None:
        self.load(log(0, 10), "t.january.csv")
        self.load(log(10, 20), "t.february.csv")
        url = f"{URLS[0]}/v1/tables/t/rows?unless-loaded=quarter.csv"
        self.assertEqual(call(url, log(0, 30).encode(), headers={"Content-Type": "text/csv"})[0], 409)
        self.fail_with("has 20 rows of it already", "load", self.write(log(0, 30)))
        self.succeed("load", "t.csv", "--only-new")
        self.has(*range(30))

    def test_an_overlap_of_numbered_gauges_in_dry_hours(self) -> None:
        sql("ALTER TABLE t ADD COLUMN gauge INT")
        for name, minutes, gauges in [("t.other.csv", range(50), [9]), ("t.a.csv", range(20), [1, 2]), ("t.b.csv", range(10, 40), [1, 2])]:
            self.write("ts,gauge,n\n" + "".join(f"2026-07-01 00:{at:02},{it},0\n" for it in gauges for at in minutes), name)
        self.succeed("load", "t.other.csv", "t.a.csv")
        self.fail_with("has 20 rows of it already", "load", "t.b.csv")
        self.succeed("load", "t.b.csv", "--only-new")
        self.assertEqual(sql("SELECT ts, gauge FROM t GROUP BY ALL HAVING count(*) > 1"), [])
        self.has(*[0] * 130)

    def test_a_negative_nan_hides_no_overlap(self) -> None:
        sql("ALTER TABLE t ALTER COLUMN n TYPE DOUBLE")
        self.load(log(10, 20), "t.some.csv")
        self.fail_with("of it already", "load", self.write(log(0, 50).replace(",3\n", ",-nan\n")))

    def test_only_new_of_a_columnar_file(self) -> None:
        self.load("n\n3\n4\n5\n6\n")
        pq.write_table(pa.table({"n": list(range(9))}), self.folder / "t.parquet")
        for _ in range(2):
            self.succeed("load", "t.parquet", "--only-new")
            self.has(*range(9))

    def test_an_upload_that_overlaps_is_refused(self) -> None:
        def upload(query: str, text: str) -> int:
            return call(f"{URLS[0]}/v1/tables/t/rows?{query}", text.encode(), headers={"Content-Type": "text/csv"})[0]

        self.assertEqual(upload("unless-loaded=t.csv", log(0, 20)), 200)
        edits = [("t.csv", log(0, 20).replace(",0\n", ",90\n")), ("copy.csv", log(0, 20).replace(",9\n", ",90\n"))]
        for name, text in [*edits, ("t.csv", log(5, 25)), ("older.csv", log(0, 9))]:
            self.assertEqual(upload(f"unless-loaded={name}", text), 409)
        sql("ALTER TABLE t ALTER COLUMN n TYPE DOUBLE")
        self.assertEqual(upload("unless-loaded=copy.csv", log(0, 25)), 409)
        self.assertEqual([upload("unless-loaded=t.csv", log(20, 25)), upload("again=t.csv", log(0, 2))], [200, 200])
        self.has(0, 1, *range(25))

    def test_half_of_a_key_gives_back_the_row_that_it_replaced(self) -> None:
        for first, correction, stored in [("", "", 7), ("t.csv", "", 7), ("t.csv", "n + 1", 8), ("t.other.csv", "", 7)]:
            sql("DROP TABLE t")
            sql("CREATE TABLE t (n INT, sensor VARCHAR PRIMARY KEY)")
            if first:
                self.load("n,sensor\n7,g1\n", first)
            if correction:
                sql(f"UPDATE t SET n = {correction}")
            top = "n,sensor\n" + "7,g1\n" * (first != "t.other.csv") + "2,g2\n"
            for text in ("4,g1", "4,g12\n", "4,g12\n"):
                self.load(top + text)
            self.assertEqual(sql("SELECT sensor, n FROM t ORDER BY 1"), [("g1", stored), ("g12", 4), ("g2", 2)])

    def test_half_a_line_is_taken_back_after_its_log_was_renamed(self) -> None:
        self.load(log(0, 13)[:-2])
        self.fail_with("--replace-half-line", "load", self.write(log(0, 15), "t.1.csv"))
        self.succeed("load", "t.1.csv", "--replace-half-line")
        self.has(*range(15))

    def test_a_file_whose_rows_have_all_expired_into_a_view_is_remembered(self) -> None:
        sql("CREATE TABLE rain (ts TIMESTAMP, n INT) WITH (time_column = 'ts')")
        sql("CREATE MATERIALIZED VIEW rain_total AS SELECT count(*) FROM rain")
        self.load(log(0, 5).replace("2026", "2020"), "rain.csv")
        sql("ALTER TABLE rain SET (retention = '1s')")
        eventually(lambda: column("SELECT count(*) FROM rain") == [0])
        self.load(log(0, 7).replace("2026", "2020"), "rain.csv")
        self.assertEqual(column("SELECT * FROM rain_total"), [7])

    def test_a_large_parquet_file_that_format_1_began_is_finished_with_its_id(self) -> None:
        sql("ALTER TABLE t ADD COLUMN x DOUBLE")
        dice = random.Random(1)
        rows = pa.table({"x": [dice.random() for _ in range(2_200_000)]})
        pq.write_table(rows, self.folder / "t.parquet")
        headers = {"Content-Type": ARROW, "Idempotency-Key": "load-large-0-0"}
        self.assertEqual(call(f"{URLS[0]}/v1/tables/t/rows", arrow_stream(rows), headers=headers)[0], 200)
        self.succeed("load", "t.parquet", "--id=large")
        self.assertEqual(column("SELECT count(*) FROM t"), [len(rows)])

    def test_addresses_are_text_and_show_no_decimal_mark(self) -> None:
        self.succeed("load", self.write("host,v\n192.168.100.101,1.234\n", "hosts.csv"), "--create")
        self.assertEqual(sql("SELECT * FROM hosts"), [("192.168.100.101", 1.234)])

    def test_a_file_that_grows_faster_than_it_is_sent(self) -> None:
        def grow() -> None:
            with (self.folder / "t.csv").open("ab", buffering=0) as file:
                while not loaded.is_set():
                    file.write(b"456\n123")
                    time.sleep(0.002)

        self.write("n\n" + "123456\n" * 20 + "123")
        loaded = threading.Event()
        with ThreadPoolExecutor() as pool:
            pool.submit(grow)
            try:
                for _ in range(2):
                    load = [CLUSTER["program"], "load", "--url", URLS[0], "--batch-size=1000", self.folder / "t.csv"]
                    subprocess.run(load, check=True, capture_output=True, timeout=100)
                    self.assertEqual(column("SELECT DISTINCT n FROM t"), [123456])
            finally:
                loaded.set()
        self.succeed("load", "t.csv")
        self.assertEqual(column("SELECT count(*) FROM t"), [(self.folder / "t.csv").read_text().count("\n")])

    def test_a_line_that_is_still_growing_at_the_next_load_undoes_no_correction(self) -> None:
        sql("DROP TABLE t")
        sql("CREATE TABLE t (k INT PRIMARY KEY, n INT, note VARCHAR)")
        self.load("k,n,note\n1,1,a\n2,2,b")
        sql("UPDATE t SET n = 10 WHERE k = 1")
        with ThreadPoolExecutor() as pool, (self.folder / "t.csv").open("ab", buffering=0) as file:
            file.write(b"b")
            load = pool.submit(self.apiary, "load", "t.csv")
            while not load.done():
                file.write(b"b")
                time.sleep(0.01)
            file.write(b"\n")
        self.succeed("load", "t.csv")
        self.has(2, 10)

    def test_half_a_line_that_was_taken_back_before_a_column_was_added(self) -> None:
        self.load(log(0, 13)[:-2])
        self.fail_with("bad", "load", self.write(log(0, 14) + "bad,1\n"))
        sql("ALTER TABLE t ADD COLUMN note VARCHAR")
        for _ in range(2):
            self.load(log(0, 20))
            self.has(*range(20))

    def test_a_pipe_that_format_2_began_is_finished_with_its_id(self) -> None:
        # That release sent the first batch under this key, and kept no record of a pipe.
        headers = {"Content-Type": "text/csv", "Idempotency-Key": "load-piped-0-0"}
        self.assertEqual(call(f"{URLS[0]}/v1/tables/t/rows", log(0, 9).encode(), headers=headers)[0], 200)
        for _ in range(2):
            self.succeed("load", "-", "-t", "t", "-f", "csv", "--batch-size=200", "--id=piped", stdin=log(0, 30).encode())
            self.has(*range(30))

    def test_a_table_that_is_replaced_by_none_of_its_rows_has_had_no_file(self) -> None:
        self.load(log(0, 5))
        sql("CREATE OR REPLACE TABLE t AS SELECT * FROM t WHERE false")
        self.load(log(0, 5))
        self.has(*range(5))

    def test_a_table_that_is_emptied_and_filled_from_a_copy_remembers_its_files(self) -> None:
        self.load(log(0, 5))
        for statement in ("CREATE TABLE aside AS SELECT ts, n + 100 AS n FROM t", "TRUNCATE t", "INSERT INTO t SELECT * FROM aside"):
            sql(statement)
        self.load(log(0, 7))
        self.has(5, 6, *range(100, 105))

    def test_a_mended_copy_under_a_new_name_is_refused(self) -> None:
        self.load(log(0, 20))
        self.fail_with("of it already", "load", self.write(log(0, 25).replace(",9\n", ",90\n"), "t.mended.csv"))

    def test_a_rolled_log_is_seen_though_times_are_rounded_or_its_last_rows_corrected(self) -> None:
        sql("DROP TABLE t")
        sql("CREATE TABLE t (ts TIMESTAMP(0), n INT)")
        self.load(log(0, 20).replace(":00,", ":00.25,"))
        rolled = log(10, 30).replace(":00,", ":00.25,")
        self.fail_with("of it already", "load", self.write(rolled, "t.week.csv"))
        sql("UPDATE t SET ts = NULL WHERE n > 11")
        self.succeed("load", self.write(rolled), "--only-new")
        self.has(*range(30))

    def test_half_a_line_is_taken_back_again_after_a_restore(self) -> None:
        self.load(log(0, 13)[:-2])
        torn = version()
        self.load(log(0, 15))
        sql(f"RESTORE TABLE t TO VERSION {torn}")
        self.load(log(0, 20))
        self.has(*range(20))

    def test_a_gauge_that_was_declared_another_stays_apart(self) -> None:
        self.load(log(0, 3), "t.north.csv")
        self.succeed("load", self.write(log(0, 3), "t.south.csv"), "--again")
        self.load(log(0, 5), "t.north.csv")
        self.load_beside_equal_rows(log(0, 6), "t.south.csv")
        self.has(*range(5), *range(6))

    def test_half_a_line_without_a_time(self) -> None:
        self.load("n\n1\n2")
        self.load("n\n1\n25\n")
        self.has(1, 25)

    def test_half_a_line_takes_back_only_its_own_row(self) -> None:
        for text in ("n\n1\n1\n1", "n\n1\n1\n12", "n\n1\n1\n123\n0", "n\n1\n1\n123\n00\n"):
            self.load(text)
        self.has(1, 1, 123, 0)

    def test_a_restore_undoes_only_the_later_loads_of_a_file(self) -> None:
        self.load(log(0, 10))
        sql("UPDATE t SET n = n + 100")
        good = version()
        for mistake in ("DELETE FROM t", "DROP TABLE t", "CREATE OR REPLACE TABLE t AS SELECT 1 AS n"):
            self.load(log(0, 50))
            self.succeed("load", "t.csv", "--again")
            sql(mistake)
            sql(f"RESTORE TABLE t TO VERSION {good}")
            self.load(log(0, 40))
            self.has(*range(100, 110), *range(10, 40))

    def test_batches_that_are_committed_beside_a_restore(self) -> None:
        self.load(log(0, 10))
        good = version()
        with ThreadPoolExecutor() as pool:
            for end in (400, 500, 600):
                # The RESTORE then has a file to copy.
                sql("UPDATE t SET n = n WHERE n = 0")
                before = version()
                load = pool.submit(self.load, log(0, end))
                while version() < before + 3 and not load.done():
                    pass
                sql(f"RESTORE TABLE t TO VERSION {good}")
                load.result()
                self.load(log(0, end))
                self.has(*range(end))

    def test_a_file_is_remembered_for_longer_than_keys_are(self) -> None:
        sql("ALTER TABLE t SET (key_retention = '1s')")
        self.load(log(0, 10))
        for _ in range(3):
            time.sleep(2)
            self.succeed("load", self.write("n\n" + "-1\n" * 150, "t.filler.csv"), "--again", "--batch-size=1")
        sql("DELETE FROM t WHERE n < 9")
        self.load(log(0, 12))
        self.has(9, 10, 11)

    def test_random_histories_of_two_logs(self) -> None:
        """The variable SEEDS gives other seeds, as in `100-200`."""
        first, last = map(int, os.environ.get("SEEDS", "1-2").split("-"))
        for seed in range(first, last + 1):
            with self.subTest(seed=seed):
                self.setUp()
                self.live_through(random.Random(seed))

    def live_through(self, dice: random.Random) -> None:
        ends, versions, story = {100: 103, 700: 703}, [version()], []
        spellings = {start: ("", "\n") for start in ends}
        for _ in range(20):
            restore = f"RESTORE TABLE t TO VERSION {dice.choice(versions)}"
            changes = [[], [], [restore], ["DROP TABLE t", restore], ["DELETE FROM t"], ["UPDATE t SET ts = NULL"]]
            for statement in dice.choice([*changes, ["CREATE OR REPLACE TABLE t AS SELECT * FROM t"]]):
                story.append(statement)
                sql(statement)
            start = dice.choice(list(ends))
            ends[start] += dice.choice([0, 1, 15])
            if dice.random() < 0.3:
                spellings[start] = dice.choice(["", "North\n", "Exported today\n"]), dice.choice(["\n", "\r\n"])
            (title, ending), name = spellings[start], f"t.{start}.csv"
            text, door = log(start, ends[start], title).replace("\n", ending), dice.choice(["load", "id", "console"])
            story.append((door, name, ends[start], title, ending))
            if door == "console":
                url = f"{URLS[0]}/v1/tables/t/rows?unless-loaded={name}"
                story.append(call(url, text.encode(), headers={"Content-Type": "text/csv"}))
            else:
                flags = ["--batch-size=200"] if door == "load" else ["--id", str(dice.random())]
                story.append(self.apiary("load", self.write(text, name), *flags).stderr.splitlines()[1:])
            versions.append(version())
            stored = column(f"SELECT n FROM t WHERE n BETWEEN {start} AND {start + 500} ORDER BY n")
            self.assertEqual(stored, list(range(start, ends[start])), (story, versions))
