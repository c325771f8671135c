# One sensor's six months, over a thin link

## The problem, and how we knew

On `rural` the standard run had a routine query of 7 s, and we had not asked why. A second run (80 s, a billion rows, all 870 answers
right) had its longest at 2.8 s, and both of its routine waits of 2 s or more came in the first 10 s. The shape was the one that needs hours
by sensor. So we asked a node with an empty disk one question at a time, and counted what it fetched:

| first question to a cold node on `rural` | wait | MB | requests |
| --- | --- | --- | --- |
| one field's days, five months | 0.63 s | 2.8 | 23 |
| hourly moisture by field, six months | 0.80 s | 6.6 | 110 |
| six-hourly by soil and depth, three months | 4.1 s | 47 | 687 |
| **one sensor's hours, six months** | **6.2 s** | **90** | 1,465 |

The third is the benchmark's tail. It needs 5 million cells, each with a sum that is seven bytes of noise, and a shed's line carries 12 MB a
second. Each node pays that once for each column and stretch of time, and we have left it so.

The fourth is not in the benchmark at all, and is about the commonest thing to ask. It fetched 10 million cells to use 4,000. A rollup is in
order of field and then sensor, so any row group's least and greatest sensor span nearly all of them.

## The options

| | why not |
| --- | --- |
| order rollups by sensor alone | questions about a field would then read everything |
| fetch the column of sensors first, and the rest only where it matches | no fewer requests, and a round trip more |
| look the sensor's fields up in the latest rows, and filter on those | a step before planning, and an argument for why it is exact |
| **a Bloom filter for each row group** | kept: Parquet has them, and they can lie under the footer's checksum |

Only the last was built. We had [turned Bloom filters down](file-layout.md) for data files, rightly, since there every row group has every
sensor. We then forgot that rollups are laid out otherwise.

## The result

One sensor's hours over 30 days, from an empty disk on `rural`, for three sensors; the same binary on summaries written before and after. The
machine was busy, so trust the counts.

| | MB of summaries | requests for them | wait, s | CPU when warm, s |
| --- | --- | --- | --- | --- |
| without filters | 10.4 to 13.0 | 177 to 228 | 1.08 to 1.13 | 0.042 |
| with | 3.4 to 3.7 | 78 to 93 | 0.91 to 0.98 | 0.031 |

We had hoped for a tenth of the bytes, and got three tenths. A file's rollup is sorted in runs of about 100,000 cells, each of which has the
sensor in one row group, and footers are now a good part of what is left. Over a month the wait is mostly round trips either way.
