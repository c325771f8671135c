# Revoking a token without polling for it

## The problem

Nodes share only the bucket, so that is where tokens live: a chain whose every entry is the whole list of hashes. We wanted
three things that seem to exclude each other. A revoked token must stop working within a stated time. A check must add no
round trip to a query. And an idle node must cost no more than it did, since it was at $0.92 of the dollar a month allowed.

## The options

The costs are arithmetic, at $0.40 a million GETs. Only the last was built.

| | added to a query | added to the month's bill | bound |
| --- | --- | --- | --- |
| read the list for each request | a round trip: 25 ms near, 100 ms rural | $31 for 300 boards that write every 10 s | none needed |
| poll each minute | nothing | $0.017 a node, a fifth of what was left | a minute |
| read it when a request finds the copy a minute old | a round trip for the first question after a pause, which is most of a person's | $5 for those boards | a minute |
| signed tokens that expire | nothing | nothing | their lifetime, and by the clock of a board that boots in 1970 |
| **bring word on a GET that nodes make anyway** | nothing | nothing | a minute |

## Which GET

Our first plan was a counter in the roster, which idle nodes read every 20 s. It does not give a bound. Old rosters are
deleted, so "the next slot is empty" proves nothing until the floors have been read too, and a node that wakes from a long
sleep would have believed an old list.

The floors are the one chain that is never deleted and that every node reads after every heartbeat. There a 404 is proof.
And the news fits: `apiary token` raises the floor of the settings, below which nobody is to act on them.

A node remembers when it last had that proof. If that was over a minute ago, the request reads the list itself, or gets 503.
So the bound does not depend on heartbeats; they only make it free. That mattered at once, as idle nodes of a large swarm
came to beat less often than once a minute. They fall back to the third option.

A test with the usual heartbeat revokes a token and waits a minute. The node that was well made two GETs of the settings in
all that time, the entry and the empty slot after it, and none for the next request. A node that had been frozen
refused the token on waking, and one that was cut off answered 503.

## What it costs

- A revocation is two writes. If the command dies between them, the list has changed and nodes have not heard. So the
  promise starts when the command succeeds, and running it again raises the floor even though the token is gone.
- A token that a node does not know may be new, and a 401 makes a sensor drop its batch. So it reads the list first, at most
  once a second for all callers together. A stranger can add a dollar a month to a node's bill.

## Smaller choices

- **`write` cannot delete.** Databases usually count `DELETE` as writing, but these tokens sit on cards in unlocked sheds.
- **Revoking the last token leaves the swarm shut.** Otherwise revoking a leaked one could open a node behind a proxy.
- **The format's version is in the same chain**, so one read at start serves both, and a running node hears of a new one.
- **A dotless `Host` is let in unless a browser sent it.** The usual defence against DNS rebinding takes only `localhost` and
  addresses, which would have refused our own raw-socket tests, and so presumably other people's programs.
