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

Four lone nodes ran side by side on a busy machine, each on a folder with one table of one row. These are their own counts of requests, from the fourth minute to the fourteenth.
A ledger is still polled that soon after a write, so a node that has long been idle costs less.

| | GETs | LISTs and PUTs | a month at that rate |
| --- | --- | --- | --- |
| before views, alerts and named boards | 447 | 30 | $1.42 |
| after | 441 | 30 | $1.41 |
| with a new view | 546 | 30 | $1.59 |
| with an alert every minute | 728 | 39 | $2.10 |

An evaluation reads the alert's ledger twice, once for its state and once as a view. That could be once.

The query's own work is done up to three times. A notice is two commits. Rows that it quotes, and the webhook's address, are in the bucket in the clear.
