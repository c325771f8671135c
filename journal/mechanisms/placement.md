# Which node reads which rows

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

A long scan takes minutes if its rows must come over the sites' links, and seconds if they are on the nodes' own disks. So settled rows are put on disks at two sites
when they are written, and tasks go to those nodes. All of this only warms [the cache](cache.md): a task that finds nothing there reads from the store.
The code is in `crates/query/src/distributed`, and the reasons are in [the journal](../tiles-on-cards.md).

## Tiles

A *tile* is 1/32 of a table's series for one day, in the files' copies by series. A file belongs to the UTC day on which it begins. A day whose largest file has under 1.5 million rows is cut into fewer shares.
A file of late rows is also kept by the holders of the later days that it spans, up to 15.
One that lasts up to three hours, and comes within 70 minutes of the day before or after, is kept by that day's holders too, as a [halo](series-order.md#halos-and-boundaries) for windows. On the farm that adds a ninth.
At 2,500 readings a second a tile has 6.75 million rows, and six months are 5,824 tiles.

| | |
| --- | --- |
| Who holds a tile | The node that it prefers by rendezvous hashing, and the one that it prefers at any other `--site`. With one site, the first two. |
| Who reads it | Whichever of the two has less of this scan, and the busiest node then passes tiles on along chains of holders. The node that takes the query decides, and the job says. A scan of a few sensors involves only the holders of their shares. |
| How many nodes take part | 64 for a table of under a billion rows. Any larger table has as many as the largest: one for every 32 to 64 million of that one's rows, up to 1,024. They are always the same ones, also in a query that reads a larger table too. |
| A node restarts | It keeps its tiles, since what is hashed is a number in its cache directory, and at once [does the tasks](jobs.md#who-tries-when) that are dealt to its old id. |
| A node is slow | Its task is raced by the other holders of its tiles, and in the next scans it [reads a sixth](jobs.md#who-tries-when) of its share. |
| A node or a site is lost, or a node [rests](jobs.md#who-tries-when) | Its tiles are read from their other holders. After an hour it has left the roster, and each of them is fetched by one more node. |
| It is lost during a scan | A [round](jobs.md#rounds) asks the other holder of each of its tiles for that part of its task. The same goes for a node that is dead but still in the roster. |
| A node joins | It fetches its tiles, and no others move. Until it has them it reads them from the store. |

## Small and slow disks

| the disk | its share |
| --- | --- |
| reads at under 25 MB/s | It holds a full share, and reads half of one. |
| reads at under 4 MB/s, or cannot hold an even share of the copies | a quarter, an eighth or a sixteenth. The node tells the roster, and that stands until it restarts |
| there is no `--cache-dir` | a sixteenth |
| stalls | It keeps its share. After 1 s the node hands back each task of over 16 MiB, which the other holders then [do in parts](jobs.md#rounds). The tiles of two stalled cards are fetched, evenly by all sites. |

A node keeps all columns of its tiles. If they do not fit in its cache it keeps those whose first holder it is, and the newest of the others if half of those fit. If the first do not fit either it fetches nothing ahead,
and caches the columns that scans read. For both holders, give `--cache-size` about five times the size of the copies divided by the number of nodes.

## Fetching ahead

A node fetches nothing until the roster's disks have stood still for 10 s, and nothing if it is alone. It looks at each table after 30 s, and then twice as long each time: up to
every 5 minutes if it holds tiles of the newest day or the next, and otherwise every 4 hours. The waits begin again when a look, a query or a task shows that the table has grown by a sixteenth, as when a history is loaded.
Tables that are not known to have tiles take turns, eight at a look. It pauses, for up to 30 s at a time, while its queries are fetching. If its disk takes no writes it stops for 6 hours.
`apiary_cache_disk_share_bytes` is how much of its tiles it has.

## Files without a copy

Small and fresh files, and those of a table of few series, are cached when they are first scanned. A file of a few million rows is cut into two or four pieces, each a stretch of time.
Each piece goes to the node that it prefers, unless that node has its share already, and 3% or a few million rows more. So one node downloads each file of the live tail.

Under a window, the time after the last copy is a stretch of its own, which one task reads. But fresh files also have late rows, so the readers of those days' tiles fetch parts of them too.
Where tasks need [whole series](queries.md#what-needs-no-shuffle), each reads all of the tail.
