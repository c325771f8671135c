"""The rows of the analysts' tables: like those of `rows`, a pure function of a batch's number and size.

Their values repeat as a real probe's do, so that histograms are kept, and are quarters, so that sums are exact.
No sensor has two rows at one time, so every window by series has one answer.
"""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from .rows import ADDED_COLUMN, START_SECOND

READINGS, EVENTS = "_probes", "_events"  # How the tables' names end.
COLUMNS = "ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, batch BIGINT, seq INT, value DOUBLE, tips BIGINT"
SENSORS, FIELDS = 8, 4
ERROR_CODE = -999
DAY = 86_400
# The first second of each day that has rows. Seasons are so far apart that compaction gives each a file.
DAYS = [(season * -600 + day) * DAY for season in (2, 1, 0) for day in (10, 11)]
_TICK = 30
DAY_SIZE = SENSORS * DAY // _TICK  # A batch of just that size fills one day, on the tick. All others come late.
_SENSOR_NAMES = pa.array([f"s{n:02}" for n in range(SENSORS)])


def holds(table: str) -> bool:
    return table.endswith((READINGS, EVENTS))


def generate(batches: Sequence[int], sizes: Sequence[int], wide: bool = False) -> pa.Table:
    counts = np.asarray(sizes, dtype=np.int64)
    batch = np.repeat(np.asarray(batches, dtype=np.int64), counts)
    seq = np.arange(len(batch)) - np.repeat(np.cumsum(counts) - counts, counts)
    fills_day = np.repeat(counts, counts) == DAY_SIZE
    luck = (batch * 1_000_003 + seq) * 48_271 % (2**31 - 1) * 16_807 % (2**31 - 1)
    sensor, tick = (batch + seq) % SENSORS, seq // SENSORS
    # One sensor is silent for the last third of each day.
    since = np.where(fills_day, tick * np.where(sensor == 5, 20, _TICK), batch * 14_401 % 70_000 + tick * 5)
    day = batch % len(DAYS)
    value = ((since // 3_600 * 3 + sensor * 5 + day * 2) % 11 - 3 + luck % 5 / 4) * np.where(sensor == 2, -1.0, 1.0)
    value = np.where(luck % 1_009 == 0, 20 + luck % 64 / 4, value)  # A spike.
    value = np.where(luck % 701 == 1, ERROR_CODE, value)
    micros = (START_SECOND + np.asarray(DAYS)[day] + since) * 1_000_000 + np.where(fills_day, 0, batch)
    table = pa.table(
        {
            "ts": pa.array(micros, pa.timestamp("us")),
            "field": pa.array(sensor % FIELDS, pa.int32()),
            "sensor": _SENSOR_NAMES.take(sensor),
            "batch": batch,
            "seq": pa.array(seq, pa.int32()),
            "value": pa.array(value, mask=luck % 23 == 2),
            "tips": pa.array((since // 45 + sensor * 100) % 997, mask=luck % 29 == 3),  # A counter, which begins again.
        }
    )
    return table.append_column(ADDED_COLUMN, pa.array(3 + luck % 3 / 4)) if wide else table
