# Alerts that nobody owns

## The problem

A notice must arrive within the alert's period plus 60 s although the node that had it dies, with an id that tells repeats apart, and an idle node's bill
must hardly change.

## The options

The costs are arithmetic, at $5 a million PUTs and $0.40 a million GETs. Only the last was built.

| | after a death | cost |
| --- | --- | --- |
| one owner, replaced when its lease runs out | a minute, and up to six in a large swarm: too late | the query |
| one owner that reports every 5 s, as a table's upkeep does | in time | $2.60 a month for each alert, more than two idle nodes |
| **three evaluators, two of them 30 s slower** | in time, unless all three die | up to three times the query |

Several evaluators must agree on what is news. So the status and the undelivered notices are part of the alert's definition, and change only by a commit
that names the state it saw. The notice's number is given there, before it is posted. The three are in different sites, because a lost shed is one
of the things to be told about.

An alert is a [view](views.md) named `apiary_alert_NAME`. The prefix lets a node find the alerts in the catalog that it has anyway, without reading
any ledger, so a swarm without alerts makes no request for them.

## What it costs

Lone nodes ran side by side on a busy machine, each on a folder with one table of one row. These are their own counts of requests, from the fourth minute to the fourteenth.
A ledger is still polled that soon after a write, so a node that has long been idle costs less.

| | first build: GETs | LISTs and PUTs | a month | now: GETs | LISTs and PUTs | a month |
| --- | --- | --- | --- | --- | --- | --- |
| only the table | 451 | 30 | $1.45 | 451 | 30 | $1.45 |
| with a view | 570 | 30 | $1.66 | 453 | 30 | $1.45 |
| with a materialized view | | | | 436 | 30 | $1.42 |
| with an alert every minute | 751 | 50 | $2.41 | 541 | 30 | $1.61 |
| with a client that sends the alert's query every minute | 524 | 40 | $1.79 | 518 | 40 | $1.78 |

Each is one run. The LISTs vary: another run of the first build's alert had 39, and cost $2.10. So take the last row for an alert's cost, with some twenty GETs more, which are 3% of the bill.

The first build followed a view's ledger every 30 s, like a table's. It is now read 32 times less often, since the node that writes a version sees to its upkeep anyway.
An evaluation also read the alert's ledger twice, once for its state and once as a view. It now asks only whether there is a next version, and hands the engine the snapshot that it has.

The query's own work is done up to three times. A notice is two commits. Rows that it quotes, and the webhook's address, are in the bucket in the clear.
