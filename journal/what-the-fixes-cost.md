# What the round of fixes cost in speed

Each entry of [the bugs](bugs/README.md) says what its fix costs in requests, refusals and formats. This is their sum in time: 674a16c and 02811d6, run alternately, three times each,
on a machine of 32 cores that did nothing else. Nothing was tuned in response.

    apiary-lab standard --binary BUILD --rows 50000000 --nodes 4 --users 15 --duration 30s

| seconds, in each of the three runs | 674a16c | 02811d6 |
| --- | --- | --- |
| write, median of 1,800 | 0.217, 0.217, 0.217 | 0.219, 0.218, 0.219 |
| write, p99 | 0.321, 0.323, 0.311 | 0.325, 0.323, 0.327 |
| hourly moisture by field, median | 0.23, 0.20, 0.19 | 0.21, 0.19, 0.22 |
| look-up, median of 24 | 0.077, 0.078, 0.072 | 0.074, 0.077, 0.074 |
| look-up, longest | 0.14, 0.14, 0.13 | **0.31**, 0.15, 0.14 |
| routine question, longest of 28 | 0.42, 0.48, 0.41 | 0.29, 0.24, 0.28 |
| scan, median | 0.31, 0.29, 0.31 | 0.24, 0.22, 0.23 |
| GETs in 45 s | 38,605, 38,556, 38,961 | 41,900, 42,002, 41,497 |
| the largest node's peak, in MiB | 292, 308, 318 | 310, 344, 321 |

No request failed, and no answer was wrong. So writes and the main job take as long as before, for 8% more GETs.

This flatters the fixes. 02811d6 also has the speed work that CI had refused, which can hide what they cost. The run is small, and has no DELETE, no spill and no node that is short of memory, which is where most of the cost lies.
The fixes that came of the reviews are later than 02811d6, and were not timed.

## The later fixes

The same command, in the same way, on 674a16c and 0ad33a1.

| seconds, in each of the three runs | 674a16c | 0ad33a1 |
| --- | --- | --- |
| write, median of 1,800 | 0.220, 0.216, 0.215 | 0.216, 0.219, 0.218 |
| write, p99 | 0.335, 0.315, 0.320 | 0.316, 0.320, 0.323 |
| hourly moisture by field, median | 0.22, 0.21, 0.22 | **0.27**, 0.23, 0.23 |
| look-up, median of 24 | 0.080, 0.082, 0.083 | **0.122, 0.117, 0.120** |
| look-up, longest | 0.149, 0.147, 0.140 | 0.181, 0.155, 0.177 |
| routine question, median | 0.144, 0.121, 0.121 | **0.171, 0.175, 0.166** |
| routine question, longest of 28 | 0.35, 0.46, 0.40 | 0.45, 0.39, 0.28 |
| scan, median | 0.31, 0.31, 0.32 | 0.26, 0.26, 0.29 |
| GETs in 45 s | 38,103, 38,260, 38,221 | 43,126, 43,508, 42,974 |
| the largest node's peak, in MiB | 305, 309, 300 | 339, 330, 306 |

No request failed, and no answer was wrong. Writes take as long as before, and a short query about 0.04 s longer, for 13% more GETs. The likely cause is [the look past holes](bugs/B11-a-lost-version-forks-the-ledger.md)
that every query now makes, but that was not measured by itself. The run has no line protocol, whose cost is in [B14](bugs/B14-lines-sent-again.md).

## All of them

The same again, on 674a16c and b7c7245. Only two fixes to the planning of SQL came later.

| seconds, in each of the three runs | 674a16c | b7c7245 |
| --- | --- | --- |
| write, median of 1,800 | 0.219, 0.217, 0.218 | 0.218, 0.220, 0.219 |
| write, p99 | 0.326, 0.324, 0.327 | 0.317, **0.336**, 0.320 |
| hourly moisture by field, median | 0.21, 0.21, 0.22 | **0.24, 0.26, 0.26** |
| look-up, median of 24 | 0.076, 0.078, 0.077 | **0.114, 0.116, 0.120** |
| look-up, longest | 0.139, 0.113, 0.139 | **0.189, 0.193, 0.208** |
| routine question, median | 0.146, 0.138, 0.145 | **0.175, 0.161, 0.163** |
| routine question, longest of 28 | 0.37, 0.36, 0.43 | 0.30, 0.35, 0.33 |
| scan, median | 0.31, 0.31, 0.31 | 0.24, 0.24, 0.25 |
| scan, p95 | 0.37, 0.38, 0.43 | **0.49, 0.49, 0.48** |
| GETs in 45 s | 39,062, 38,240, 38,084 | 42,844, 42,700, 42,784 |
| the largest node's peak, in MiB | 299, 300, 305 | 279, 302, 281 |

No request failed, and no answer was wrong. Writes take as long as before. The main job and a look-up take about 0.04 s longer, and the heavier scans about 0.1 s, for 11% more GETs. Nothing was tuned in response.

## The fixes since b51c7532

The same command with `--peer-duration 0s`, on b51c7532 and f851d74f, alternately, on a machine of 32 cores that did nothing else. f851d74f has format 3, load records and the fixes to repair.

| seconds, in each of the three runs | b51c7532 | f851d74f |
| --- | --- | --- |
| write, median of 1,800 | 0.217, 0.221, 0.216 | 0.219, 0.219, 0.222 |
| write, p99 | 0.322, 0.317, 0.321 | 0.325, 0.322, 0.322 |
| hourly moisture by field, median | 0.26, 0.26, 0.25 | 0.27, 0.25, 0.25 |
| look-up, median of 24 | 0.098, 0.104, 0.101 | 0.103, 0.100, 0.107 |
| routine question, median | 0.163, 0.170, 0.162 | 0.167, 0.158, 0.166 |
| scan, median | 0.25, 0.27, 0.24 | 0.23, 0.24, 0.22 |
| scan, longest | 0.53, 0.57, 0.52 | **0.60, 0.60, 0.63** |
| until the loaded table is tidy | 34, 37, 38 | 29, **55, 55** |
| GETs in 45 s | 41,112, 40,531, 41,271 | 41,390, 41,083, 41,138 |
| the largest node's peak, in MiB | 370, 362, 379 | 381, 381, 379 |

No request failed, and no answer was wrong. Writes, look-ups and the main job take as long as before. The longest scan takes about 0.07 s more, and in two runs upkeep took 18 s more for the same processor time. Neither was traced.
The run has no transaction, key, line protocol, materialized view or `apiary load`, which is where most of these fixes' cost lies.

## b51c7532 against 19534a48

The same command with `--peer-duration 0s`, on b51c7532 and 19534a48, alternately, on a machine of 32 cores that did nothing else.

| seconds, in each of the three runs | b51c7532 | 19534a48 |
| --- | --- | --- |
| write, median of 1,800 | 0.218, 0.217, 0.221 | 0.218, 0.220, 0.223 |
| write, p99 | 0.324, 0.320, 0.331 | 0.319, 0.325, 0.328 |
| hourly moisture by field, median | 0.23, 0.27, 0.27 | 0.26, **0.29, 0.28** |
| look-up, median of 24 | 0.107, 0.102, 0.108 | 0.108, 0.113, 0.109 |
| routine question, median | 0.157, 0.163, 0.171 | 0.154, 0.170, 0.167 |
| scan, median | 0.230, 0.236, 0.253 | 0.255, **0.382**, 0.219 |
| scan, longest | 0.605, 0.546, 0.554 | 0.552, 0.612, 0.574 |
| until the loaded table is tidy | 29, 38, 41 | **61**, 31, **54** |
| GETs in 45 s | 41,760, 40,955, 40,646 | 41,141, 41,519, 40,645 |
| the largest node's peak, in MiB | 377, 381, 378 | 379, 388, 374 |

No request failed and no answer was wrong, and the median write, look-up and routine question, the GETs and the peak memory are about as before.
In two runs the table took longer to become tidy (61 and 54 s, against 29 to 41) and the main job was slightly slower (0.29 and 0.28 s, against 0.23 to 0.27), and in one the median scan took 0.38 s, against 0.23 to 0.25.
Outside the table, the longest write was worse in two runs (0.418, 0.351, 0.417 s, against 0.371, 0.384, 0.381) and the longest of four repeated queries in all three (0.189, 0.148, 0.216 s, against 0.110, 0.133, 0.125); none of this was traced, and three runs each may not tell it from noise.
