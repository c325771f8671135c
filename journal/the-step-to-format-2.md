# The step to format 2

**Problem.** The format had never been raised. New facts were hidden where old nodes would not look, down to hours spelt as nanoseconds,
and keyed tables could not be built that way. Raising it must not let a node of format 1 write beside one of format 2, and one new board must not
stop 699 old ones. The old program cannot be changed, so the step can use only what `e253b37` already obeys.

## How to stop an old node

| option | what happens | verdict |
| --- | --- | --- |
| Raise `format` in the settings | An old node exits at its next heartbeat. A paused one has not heard. | needed, and not enough |
| Also fence every old lease | A fenced node takes a new lease at once. It reads the settings in another task, so writes that waited in its sockets race its exit. Leases that are not in the roster yet can be found only by a listing. | needed for lanes and tasks, and not enough |
| Change the bucket's id | A new lease checks the id before its first hold, so none would ever be granted. But the node then takes the bucket to be away, cannot read the settings, and never exits, so the service never restarts it. | rejected by reading; not built |
| Put a version in each ledger that format 1 cannot parse | Nobody writes version n+1 without reading n, so this holds whatever the node's lease or timing. | chosen, with the first two |

The last costs one version for each table. Any first version by a new node carries the mark, so a table that the step could not reach gets it later.
What is left is that a woken node can create a *new* table in the moment before it exits. That is sound data of format 1, and is kept.

Old tickets that nobody has committed could have been decoded and committed. Instead a ticket of format 1 reads as a fence of its lane. Its client
was never answered and sends it again, and tickets were free to change from the first hour.

## When to fence

At once is safe, but an idle old node would answer 500 until its next heartbeat. The usual wait, for a heartbeat and then for a lease time of silence, takes two
idle intervals, which is 90 s in a small swarm and ten minutes in a large one. The step waits for one heartbeat, for 45 s at most, and then fences. With a heartbeat of 1 s the whole command took 2.1 s.

## Who may take the step

A new node takes it unasked only if the roster shows that every old node *left*. A node that *expired* does not count, though it is fenced: one old board could
have fenced 699 that were only cut off, and then been upgraded. An expired node whose disk came back under another id is forgiven. The roster forgets departures
after an hour if it changes, so a board that was cut off for longer is not protected. It then exits and says why.

Once the format is raised, the owner's wish is known, so a waiting node finishes an abandoned step. The process at work rewrites its mark in the settings every 5 s, and the
put-if-absent on the next entry elects its successor. Otherwise 700 restarted boards would each fence 700 leases.

A repair writes ledgers of the new format, so it must follow the step. The step therefore passes over a damaged table, or neither could go first.

## What was deleted, and what was kept

Gone are the roster's memory of builds, optional builds and bare job names, the guard before a plan, the ledger for a misspelt name beside the first release,
writing hours as nanoseconds, the premise beside an operation, and the second check of an inferred series. Three things that a review listed stay:

- A query id that reaches another build still runs on its job's versions. Rolling upgrades within a format need that.
- A writer still reads versions whole after one without a brief, since versions that are too full for a brief come in runs.
- The properties `apiary-...` keep their names. They are not options, and renaming them would mean reading two spellings for ever.

## Tests

`crates/apiary/tests/upgrades` has a bucket and a backup that `e253b37` wrote, with rosters of live, expired and departed nodes. One test needs the old binary and is not in CI.
It passed with one old node writing, one idle, and one paused with 20 writes in its sockets: all 20 failed, every acknowledged key kept its version, and no row was doubled.
No swarm of more than four was upgraded. `deploy/install` was run only against stand-ins for `systemctl` and `systemd-run`, which showed a wrong `sed` in its first version.
