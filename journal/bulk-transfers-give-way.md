# Bulk transfers give way

## The problem

On a twentieth of the farm, a cold scan took the median look-up from 0.5 s to 4.5 s and the median write from 0.9 s to 6 s. Each node had up to 256 reads under way, and TCP keeps a modem's queue full.
Seventeen boards that each uploaded 5 MB took 80 s where 47 would do: each upload was sent again after 4 s a MiB, and a board's share is 10 s a MiB.

The roofline: a link of 12.5 MB/s is full with 1.6 MB in flight at the mean round trip of 127 ms. That is 96 KiB for each of 17 boards, and 14 KiB upwards. Anything more only waits in the queue.

## What could slow a transfer

| option | verdict |
| --- | --- |
| A configured rate | Not built. Boards do not know their link, or how many neighbours are busy. |
| Reading a body slowly | Not built. Socket buffers take megabytes first, and our HTTP client cannot clamp the receive window as RFC 9840 does. |
| Asking for a window of ranges | Chosen for downloads. It costs ten GETs a megabyte, a twentieth of what S3 charges for the bytes. |
| Multipart uploads | Not built. A part has at least 5 MiB, which is 47 s of a board's share. |
| Handing the body over slowly | Chosen for uploads. A PUT gives no timings until it ends, so empty reads measure the delay. |

## The controller

The hard part is the signal. A request on `rural` has a standard deviation of 100 ms, and the queue should stay near 40 ms. LEDBAT's least delay ever seen would be some 15 ms, which says little of the usual request.
So the base is the lowest median, a quick answer counts for up to four times what a slow one does, and a small window has a higher target.

We swept the constants on the simulated store and clock, with 17 boards behind one queue and eight seeds. Each cell is the time as a multiple of bytes / bandwidth, and the p99 in ms of a look-up of two rounds of 20 reads.

| target, and more for a small window | most weight of one answer | scan | uploads | one board scans alone |
| --- | --- | --- | --- | --- |
| 15 ms, 0 | 0.5 | 1.49, 1,075 | 1.42, 1,100 | 1.49 |
| 15 ms, 20 | 0.5 | 1.14, 950 | 1.16, 1,329 | 1.29 |
| 0 ms, 20 | 0.12 | 1.35, 848 | 1.30, 905 | 2.15 |
| 15 ms, 20 | 0.12 | 1.18, 882 | 1.18, 1,007 | 1.43 |
| **20 ms, 20** | **0.18** | 1.14, 931 | 1.15, 1,084 | 1.30 |
| 60 ms, 30, slow answers count in full | 0.25 | 1.15, 977 | 1.19, 1,245 | 1.28 |
| no pacing (one seed) | | 1.01, 1,745 | 1.01, 1,703 | |

The first row has one target for all windows. Boards disagree on the base delay, and a scan waits for the one that gets least.

Three mistakes on the way. The delay was at first measured only while the window held an upload back. A window that had overshot then held nothing back and was never corrected, and look-ups beside one board's uploads had a median of 1.1 s.
Answers that had waited out a pause of their node counted as the round trip, and put the next range off for longer still: a scan that was paused for 45 s took 433 s, and now takes 45.5.
And a store that became distant stayed "near" for ten minutes, so that now goes by the latest median too.

A store that turns slow by itself shrinks the windows for nothing. Opening them to 2 MB once a delay had lasted 6 s cut such a scan from 33 s to 23, but an unlucky board in a crowd does so too, and the p99 of look-ups rose to 1,473 ms. We left it out.

## What each change gains by itself

All are simulated, by `crates/bucket/tests/pacing.rs`.

| change | before | after | cost |
| --- | --- | --- | --- |
| urgent reads are copied at the median and twice that | look-up: median 657 ms, p99 938 | 503, 694 | 60 GETs for 43 |
| downloads are paced | beside a scan: 1,404, 1,745 | 650, 884 to 968 | the scan takes 10 to 14% more than the link needs, and ten times the GETs |
| uploads are paced | beside uploads: 1,321, 1,703 | 700, 1,048 to 1,172 | the uplink is 85 to 91% used; 45 GETs a megabyte |
| an upload gets 12 s a MiB | twice the bytes, in the review | 34 PUTs for 34 objects | a lost reply to a large upload is noticed after up to a minute |

On `near` behind a wide link, bulk and ordinary transfers make the same requests and take 0.63 and 0.64 s.

## On real nodes

One shed of 17 boards and two gateways on `rural-queued`, with 300 writers and no upkeep: `apiary-lab farm --sheds 1 --gateways 2 --threads 2 --cache-size 128MiB --acts scan -- --no-upkeep`.
It is one run each, at a load of 140 to 200 on 32 cores. The new build was barely optimised, and also had the new way of finding the head, which helps its look-ups.

| | `b37c959` | `62928a8` |
| --- | --- | --- |
| look-ups beside the cold scan, median and longest | 2.9, 9.2 s | 1.3, 2.0 s |
| routine questions | 8.5, 13.3 s | 1.4, 2.3 s |
| writes | 1.9, 3.0 s | 1.2, 2.0 s |
| the cold scan, and the time that the shed's bytes take on its link | 58 s, 52 | **93 s**, 77 |
| fetched for it, and for the same scan again | 1,550 and 1,426 MB | 1,333 and 452 MB |

Look-ups miss their 1.25 s. The cold scan is slower by more than pacing explains. The gateways have links to themselves, and used to take over more of the shed's tasks. No board of the farm has such a link.

## Leaving

On SIGTERM just after a jam, 9 of 28 nodes did not leave within their 10 s. A node that posts a notice for the roster waits eight round trips for others to carry it, and an idle node remembers a jam's round trip for minutes.
It now goes by the requests that it has just made, if those were quicker. Simulated, 23 of 28 nodes were late and the last took 28 s; now none is, and the last takes 9.1 s. That is still close to the limit.
