"""A random table, spelled as people's programs spell it and sent by every door, is stored as it is or refused.

The variable SEEDS gives other seeds, as in `100-200`.
"""

import json
import os
import random
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal
from urllib.parse import urlencode

import pyarrow as pa

from cluster import URLS, call, sql
from values import ARROW, WithFiles, arrow_stream, connect, post

NAMES = ["ts", "sensor", "litres", "price", "n"]
TEXTS = ["a", "Süd", "", None, " wet, cold; windy ", 'a "6" pot', "two\nlines", "007", "1,5", "a|b\tc"]
DATES = ["%Y-%m-%d ", "%Y-%m-%dT", "%Y/%m/%d ", "%d.%m.%Y ", "%d/%m/%Y ", "%m/%d/%Y ", "%d %b %Y ", "%B %d, %Y "]
ZONES = [(0, ""), (0, "Z"), (0, " UTC"), (1, " CET"), (2, " CEST"), (2, " Europe/Madrid"), (-8, "-08:00"), (2, "")]
Row = tuple[datetime, str | None, float | None, Decimal, int]


def random_rows(dice: random.Random) -> list[Row]:
    start = datetime(2026, 7, 1, tzinfo=UTC)

    def row(n: int) -> Row:
        time = start + timedelta(days=n, milliseconds=dice.randrange(345_600) * 250)
        litres = dice.choice([None, dice.randrange(1000, 9999), dice.randrange(1000, 9999), dice.randrange(-9999, 9999) / 8])
        return time, dice.choice(TEXTS), litres, Decimal(dice.randrange(5000)) / dice.choice([1] * 9 + [100]), n

    return [row(n) for n in range(dice.randrange(12, 20))]


def spelled(rows: list[Row], dice: random.Random) -> tuple[list[bytes], dict[str, str]]:
    """The top of a CSV file and then each of its rows, and the options that it needs."""
    delimiter, ending = dice.choice(",;\t|"), dice.choice(["\n", "\r\n", "\r", "\r\r\n"])
    marks = str.maketrans(dice.choice([{",": ""}, {}, {",": "", ".": ","}, {",": ".", ".": ","}, {",": " ", ".": ","}]))
    pattern, (hours, zone) = dice.choice(DATES) + "%H:%M:%S.%f", dice.choice(ZONES)
    order, quotes_all = dice.sample(range(len(NAMES)), len(NAMES)), dice.random() < 0.3
    options = {"zone": "Europe/Berlin"} if hours and not zone else {}
    if dice.random() < 0.3:
        options["date-format"] = pattern + (" %Z" if zone.startswith(" ") else "%z" if zone else "")

    def field(value: object) -> str:
        if value is None:
            return ""
        if isinstance(value, datetime):
            value = value.astimezone(timezone(timedelta(hours=hours))).strftime(pattern) + zone
        text = value if isinstance(value, str) else f"{value:,}".translate(marks)
        needs_quotes = quotes_all or not text or any(it in text for it in delimiter + '"\n')
        return '"' + text.replace('"', '""') + '"' if needs_quotes else text

    header = list(map(dice.choice([str.lower, str.upper, str.title]), NAMES))
    lines = [delimiter.join(field(row[at]) for at in order) + ending * dice.choice([1] * 9 + [2]) for row in [header, *rows]]
    lines[0] = dice.choice(["", "\ufeff"]) + dice.choice(["", f"Shed 7, July{ending}{ending}"]) + lines[0]
    return [line.encode() for line in lines], options


class Spellings(WithFiles):
    def test_each_seed(self) -> None:
        first, last = map(int, os.environ.get("SEEDS", "1-6").split("-"))
        self.db, taken = self.enterContext(connect()), []
        for seed in range(first, last + 1):
            with self.subTest(seed=seed):
                taken.append(self.send_by_every_door(random.Random(seed)))
        self.assertGreater(sum(taken), len(taken) / 2)

    def stored(self) -> list[tuple[object, ...]]:
        """Takes the rows of the table, and makes it anew."""
        rows = self.db.execute("SELECT * FROM t ORDER BY n").fetchall()
        sql("DROP TABLE t")
        self.create()
        return [(time.replace(tzinfo=UTC), *rest) for time, *rest in rows]

    def create(self) -> None:
        sql("CREATE TABLE IF NOT EXISTS t (ts TIMESTAMP NOT NULL, sensor VARCHAR, litres DOUBLE, price DECIMAL(9, 2), n INT)")

    def send_by_every_door(self, dice: random.Random) -> bool:
        """Says whether the CSV file was taken."""
        rows = random_rows(dice)
        self.create()
        self.db.cursor().executemany("INSERT INTO t VALUES (%s, %s, %s, %s, %s)", rows)
        with self.db.cursor().copy("COPY t FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
        objects = [dict(zip(NAMES, row, strict=True)) for row in rows]
        post("t", "\n".join(json.dumps(it, default=str) for it in objects).encode(), "application/x-ndjson")
        post("t", arrow_stream(pa.Table.from_pylist(objects)), ARROW)
        self.assertEqual(self.stored(), [row for row in rows for _ in range(4)])

        lines, options = spelled(rows, dice)
        whole, url = b"".join(lines), f"{URLS[0]}/v1/tables/t/rows?{urlencode(options)}"
        status, answer = call(url, whole, headers={"Content-Type": "text/csv"})
        self.assertTrue(status == 200 or b"set the option" in answer, (answer, whole))
        self.assertEqual(self.stored(), rows if status == 200 else [], whole)

        flags = [f"--{name}={value}" for name, value in options.items()] + [f"--batch-size={dice.randrange(100, 900)}"]
        shorter = b"".join(lines[: dice.randrange(2, len(lines))])
        for source, stages in [("-", [whole]), ("t.csv", [whole]), ("t.csv", [shorter, whole])]:
            for contents in stages:
                (self.folder / "t.csv").write_bytes(contents)
                done = self.apiary("load", source, "-t", "t", "-f", "csv", *flags, stdin=contents)
            stored = self.stored()
            # The shorter file alone could not tell that 1.234 is over a thousand.
            if b"were stored with a decimal point" not in done.stderr or len(stages) == 1:
                self.assertEqual(done.returncode == 0, status == 200, (done.stderr, whole))
                self.assertEqual(stored, rows if status == 200 else rows[: len(stored)], whole)
        return status == 200
