# What a quantile uploads

## The problem

On 210 boards and 11.7 billion rows behind thin links, every value question that passed 60 s was `battery-quartiles`: three quantiles of an unrounded voltage, by the sensor's model.
`cpu-p95/2` took 22 to 52 s. That run recorded no plans, so the causes below were found on smaller data and are not proved to be its own.

The plan already had [two passes](frugal-aggregates.md), and the join to the small table moved no rows. But:

- Each quantile had its own histogram of the same values, sent as two lists of 64-bit numbers in no order.
- Merged histograms took the width of the coarsest, and then merged further, so the finer bins had been uploaded in vain.
- The second pass took clamped values for values that never repeat, since only two of them did. It then listed many copies of the bracket's ends.
- The brackets are estimated at 100,000 rows. With eleven fractions that passed the limit for a broadcast, and **every row was shuffled** to one task for each model.

## Figures

These are all bytes that two nodes of one thread sent to the store, for `load-mixed --density real --rows 40000000`. A task then has about the rows that it has on the farm.
Each is from one run, and every answer was the same to the last digit. The new builds were unoptimised and the machine was overloaded, so there are no times.

| kB uploaded | `655e372d` | `028e3a9b`: one packed histogram that keeps its widths, ends counted, brackets broadcast | `02c5c516`: more bins for several fractions, values sorted and packed |
| --- | --- | --- | --- |
| quartiles by model | 1,775 | 891, and 791 in a second run | 516 |
| a median by field | 6,269 | 1,772 | 1,452 |
| one percentile of all rows | 2,525 | 178 | 146 |
| eleven fractions by model | 234,736 | 2,290 | 965 |

The changes within a column were not measured apart. In the last one, the quartiles' histograms rose from 132 to 197 kB, and their values fell from 633 to 277.

A thread with R rows and B bins uploads about B bytes, and later a few bytes for each of R / B values. So its bins go with the root of its rows.
That works only if a thread with few rows cannot blur the others, so a merged histogram keeps each width apart. The lower end of a bracket is found with every value at the start of its bin, and the upper with every value at the end.

## A third pass

We had expected packing to gain tenfold on the quartiles, and it gained 3.4 times. About one row in 1,300 still lies in each bracket. For 60 days of the farm that is 30 million values,
or 110 MB, which relays upload again and five tasks must hold. So a scan whose rows times its quantiles pass six billion brackets the clamped values once more, and both passes send their smallest histograms.
On six million rows in one process, with that threshold lowered, the uploads fell from 89 to 39 kB. What is left hardly grows with a thread's rows.

The threshold is from arithmetic: another pass costs a scan and four stages, which we took for about 6 s. It has not been timed on thin links.

## A `FILTER` on the metric

A histogram of a narrow table may [omit its counters](histograms.md), and a pack omits what any of its files does. It then served only a query whose `WHERE` dropped them.
`cpu-p95/2` names its metric in a `FILTER`, under which the counter's rows still make groups. Now the groups come from rollups, and the values from histograms of the filtered rows.
A test shows the change of plan. In our four hours of data nothing was omitted, and the question took 0.1 s before, so there is no figure.

## Not built

| option | why not |
| --- | --- |
| Counts of each value, before the join | An unrounded voltage never repeats, so they are as large as the rows. |
| A first bracket from the rollups' extremes | It would save the first of three passes, and is the next thing to try. |
| Reading only the series and days that reach into a bracket | The later passes would read a small part of the column. Scans cannot yet skip by what an earlier stage has found. |

Without those two, such a question reads its column two or three times, and cannot meet the 3 s of its class.
