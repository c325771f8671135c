"""`apiary load` adds each row once, whatever has become of its file or its table."""

import subprocess
import unittest

import pyarrow as pa
import pyarrow.parquet as pq

from cluster import CLUSTER, URLS, call, sql
from values import WithFiles, column, post


def log(start: int, end: int, title: str = "") -> str:
    return title + "ts,n\n" + "".join(f"2026-07-01 {n // 60:02}:{n % 60:02}:00,{n}\n" for n in range(start, end))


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

    def test_a_file_that_is_in_doubt_is_refused(self) -> None:
        self.load(log(5, 10))
        for _ in range(2):
            self.fail_with("has 5 rows of it already", "load", self.write(log(0, 10)))
        self.fail_with("has 5 rows of it already", "load", "-", "-t", "t", "-f", "csv", stdin=log(5, 10).encode())
        self.has(*range(5, 10))

    def test_rows_that_are_equal_by_chance_all_count(self) -> None:
        self.load(log(0, 3))
        self.load(log(0, 3) + log(2, 4).removeprefix("ts,n\n"))
        for throws in ("6\n7\n7\n6\n7\n", "7\n6\n6\n", "8\n7\n"):
            self.load("n\n" + throws, "t.dice.csv")
        self.has(0, 1, 2, 2, 3, *[6] * 4, *[7] * 5, 8)

    def test_a_file_that_came_by_another_door(self) -> None:
        self.assertEqual(post("t", log(0, 5).encode(), "text/csv")[0], 200)
        self.fail_with("has 5 rows of it already", "load", self.write(log(0, 10)))
        sql("DELETE FROM t")
        self.load(log(0, 10))
        for name, end in [("copy.csv", 10), ("t.csv", 12)]:
            url = f"{URLS[0]}/v1/tables/t/rows?unless-loaded={name}"
            self.assertEqual(call(url, log(0, end).encode(), headers={"Content-Type": "text/csv"})[0], 409)
        self.has(*range(10))

    def test_half_a_line_gives_way_to_the_whole(self) -> None:
        self.load(log(0, 13)[:-2])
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
        self.fail_with("has 15 rows of it already", "load", "t.csv")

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

    @unittest.expectedFailure
    def test_a_file_that_is_saved_anew_after_its_rows_were_updated(self) -> None:
        sql("CREATE TABLE calibrated (ts TIMESTAMP, n INT)")
        self.load(log(0, 5), "calibrated.csv")
        sql("UPDATE calibrated SET n = n + 100")
        # To refuse the file would be as good as to skip it.
        self.apiary("load", self.write(log(0, 5).replace("\n", "\r\n"), "calibrated.csv"))
        self.assertEqual(column("SELECT n FROM calibrated ORDER BY n"), list(range(100, 105)))

    @unittest.expectedFailure
    def test_a_short_overlap_of_rows_without_a_time(self) -> None:
        self.load("n\n1\n2\n3\n")
        self.load("n\n3\n4\n")
        self.has(1, 2, 3, 4)

    @unittest.expectedFailure
    def test_half_a_line_without_a_time(self) -> None:
        self.load("n\n1\n2")
        self.load("n\n1\n25\n")
        self.has(1, 25)
