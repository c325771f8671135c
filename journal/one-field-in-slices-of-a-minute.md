# One field's raw rows, in slices of a minute

## The problem

[Slices of a minute](finishing-the-pyramid.md) made a ragged end three times cheaper, and one field's raw hour went from 58 requests and 1.0 MB to 212 and 2.5. **That is not mended.** Only questions about several fields are.

A minute of the farm is one row group. Its times take 299 kB, its fields and sensors 13, and a rounded reading about 150. A field of 15 sensors has 900 rows there, and fetches a page of 8,192 for each column.
So each minute costs two to four requests and 39 kB, and each file a tail of 170 kB.

## Reading the copy by series

That needs no new file. It has a page of each column for each sensor of the field, whatever the slices are. Each question below selected the time, the sensor and one reading for an hour of four dense files.
It went once to a node that had just started, with no card, and the answers of both builds were the same. Cells are requests and MB.

| fields | sensors | rounded: Parquet | the copy | unrounded: Parquet | the copy |
| --- | --- | --- | --- | --- | --- |
| one | 10 | 141, 3.0 | 117, 1.4 | 141, 6.1 | 129, 2.1 |
| one | 15 | 142, 3.1 | 138, 2.0 | 143, 6.2 | 159, 3.5 |
| one | 26 | 201, 3.0 | 144, 3.4 | 201, 6.2 | 209, 5.8 |
| one | 41 | 141, 4.7 | 162, 4.2 | 202, 6.2 | 233, 8.7 |
| one | 178 | 146, 4.4 | 92, **10.2** | 205, 11.1 | 294, **35.4** |
| two | | 243, 6.9 | **148, 6.0** | 304, 12.0 | **281, 10.9** |
| three | | 324, 9.1 | **148, 7.0** | 445, 16.3 | **282, 16.1** |
| five | | 301, 17.7 | **100, 9.9** | 605, 33.5 | **342, 24.0** |
| eight | | 144, 23.6 | **104, 9.9** | 480, 50.7 | **262, 35.2** |

With two to eight fields the copy won on both counts in all 18 questions, so it is now read for those. With one field it saves few requests, takes a round more, and triples the bytes of the field that is asked about most.
The ledger does not say how large a field is. Commit 3c4df35b read the copy for one field too.

A correlation and a `lag` of all fields over four hours made the same requests for the same bytes with either rule: 175 for 42 MB, and 208 for 44.

## Layouts that were weighed, and not built

Parquet keeps the pages of one column of one row group together. If a minute of all fields is one range, an hour of one field is sixty, for each column. The figures are by arithmetic.

| | a ragged end: requests, MB | one field's hour |
| --- | --- | --- |
| slices of a minute | 3, 0.6 | 140 to 200, 3.0 |
| of two minutes | 3, 1.1 | 70 to 100, 1.8 |
| of five | 3, 2.3 | 58, 1.0, as measured |
| of five, in 18 bands of fields that are each in order of minute | 37, 0.6 | 42, 2.3 |
| of a minute, with the ranges of each row group merged | 3, 0.6 | 64, 13 |
| of a minute, with pages of 4,096 rows | 3, 0.8 | 140 to 200, 2.8 |

In a run of the corpus, 44 of 67 routine questions read raw rows of old files, and only one of those made over twelve requests for them. So the ends keep the advantage.
What would serve both is a copy that is in order of field. The present one cannot be, since windows and tasks rely on a sensor's share following from its name alone.
