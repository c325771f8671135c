# The worst light questions

## The problem

A class has some forty questions, so its p99 is its worst one. In [the rehearsal](the-whole-farm.md), these were the worst of those that we tune on.

| question | wait, s | why |
| --- | --- | --- |
| `first-warm-soil` | 31 to over 60 | A job. A search was tried only if summaries saved less than four times, and a hundredth of the farm's rows is still 400 million entries |
| `every-station-hourly` | 44 | A job. The forecast of bytes could take a new file, which is read whole, as the sample for files a hundred times its size. We found that by reading, and did not reproduce the job |
| `salinity-alarms` | 6.7 to 34 | 45 to 63 MB of histograms by sensor |
| `station-last-hundred` | 9.7 once | We take the cause to be a guess that fell short, after which a whole day is read |
| `farm-salt-spikes` | 2.6 to 4.1 | 21 to 29 MB: each of fifty buckets was read for every field of the shed |
| `farm-wetting-front` | 1.7 | An offset kept it from rollups |
| `last-five-minutes-peak` | 1.5 | 854 requests for every minute of six months, of which five were wanted |

## What each change gains

Ten hours at the true density (`history load --span 10h --as-live 90m`, 45 summarised files and five packs) lay in a directory. Each question went once to a new node, over nine hours.
The machine was at a load of over 100, so these are bytes fetched, and no waits.

| change | question | MB before | after |
| --- | --- | --- | --- |
| offsets from rollups | `farm-wetting-front` | 7.9, 7.7 | 1.0, 0.9 |
| | `calibrated-moisture` | 1.0 | 0.5 |
| the best buckets are found for each series, also where the query names some | `farm-salt-spikes` | 13.6 | 6.2 |
| | `co2-peaks` | 2.5 | 1.9 |
| the last buckets are tried first | `last-five-minutes-peak` | 1.2; 3.0 with a ragged end | under 0.1; 2.1 |

[Offsets had been switched off](bugs/new-offset-from-a-sum-of-doubles.md), since `x - 20.1` can leave nothing but the rounding of a sum. They are now allowed where bands show that no value comes within a sixteenth of being cancelled.
A check of the result at run time would allow more, but may fail after rows have been sent.

These changes matter only at a size that one machine cannot load, and were **not timed**:

- Above 4 million cells, a first or last time under a limit is searched for by rollups, in every spelling that picks one row.
- A scan of summaries expects to skip the pages of series that the query does not name, so one field's season is not taken for heavy work.
- The forecast samples equal shares of the bytes, and not of the files.
- A guess at the last *n* rows is tried again at sixteen times the width.
- Planning judges the table's files once for each filter, and does not look up in the snapshot the files of a pack that came from it. The farm has 17,500.

## Look-ups, and boards that are seldom asked

- A board keeps the latest rows of the largest packs on its card. Each pack's take 140 kB, and the farm has about twenty.
- An idle board spends two rounds on the ledger before it could plan ahead. It now plans at once against what it last read, and fetches pages of the large files. That is a third planning of each query.
- A look-up read up to 16 raw files of 300 kB. Four are now merged once they have 64,000 rows, which is enough for latest rows. By arithmetic the newest files then cost 1.2 MB on average in place of 2.6.
  Level 3 comes every seven minutes, so its files are merged once more when their hour closes.

One run each of `0411698` and `f299f0c`, which also has other work, on a busy machine. No checked answer was wrong, of 128 and 137. With so few samples, no gain in waits is shown, and look-ups fetched much the same.

    apiary-lab farm --dense 2h --thinned-to 4h --files 0 --corpus crates/lab/corpus/farm.sql --sheds 4 --boards 4 --gateways 4 --acts corpus --passes 2 --asked-every 20s --check-for 15s --limit 12s

| before, after | n | median, s | longest | mean rounds | mean MB |
| --- | --- | --- | --- | --- | --- |
| look-up | 24 | 0.45, 0.41 | 0.94, 0.68 | 3.4, 3.0 | 0.86, 0.81 |
| routine | 32 | 0.64, 0.58 | 1.2, 1.3 | 4.0, 3.9 | 2.4, 2.5 |
| value | 24 | 0.57, 0.62 | 1.3, 1.8 | 4.3, 4.0 | 2.9, 2.8 |
| dashboard | 14 | 1.1, 0.93 | 1.8, 1.8 | 6.0, 5.1 | 6.6, 6.0 |

Just after starting, an idle board made 1,876 requests a minute, against 1,426.

## What is left

`salinity-alarms` wants every sensor's counts above a limit, and a histogram is in order of sensor. About a quarter of the sensors pass, so most pages have one. Only another order or a coarser histogram would help.
The same holds for questions about every sensor by the week or the hour: error codes make about four cells of each.
