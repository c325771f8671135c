# The test rig and its fault proxy

**Problem.** The promises are about real processes on a real store, at up to 1,000 nodes. Every later figure is measured through
this rig, so a fault that it only pretends to inject would flatter all of them.

Most choices here were settled by argument, not by building both. The figures are from a shared 32-core machine that other work
kept fully busy.

## Choices

**Whose request is it?** A cut or a trap needs to know. An access key for each node would need accounts in the store, and a path
prefix would break the signature. Each node gets a port of its own instead: the request passes untouched, and each port has its own
range of source ports.

**Stale listings.** Delaying a LIST's reply makes it old but also slow, which is another fault. Filtering new keys out of the
store's page cannot bring deleted keys back. So the proxy keeps a catalogue of the writes it passed, and composes the page as of ten
seconds ago. The request still goes to the store, so that signature and load are real. A test compares its pages with the store's own.

**Signatures are not repaired.** S3 refuses a request signed with a clock that is far off, so a board that boots in 1970 can do
nothing at all. The proxy could have signed again, and the test of wrong clocks would then have passed on a product that fails
in a shed. The node signs with the store's time instead.

**Leaving nothing behind.** Destructors do not run on SIGKILL. The parent-death signal follows the *thread* that forked, needs
unsafe code, and leaves the directory. A one-line shell process waits on a pipe, then kills the group and removes the files.

**Ports.** Finding a free port and passing it on is a race, and a restarted node should keep its address. Each rig claims a whole
loopback address and uses fixed low ports on it.

**Descriptors.** A thousand connection pools can exceed 20,000. Near its limit the proxy closes idle connections, as a store does.

**The audit** reads the ledger and the Parquet files with none of the product's code. Each row names its batch, so it can say in
which version a batch arrived, which a count of rows cannot.

## The proxy's own speed

`examples/proxy_load.rs`, GETs of 200 bytes on `near` through 1,000 ports, two runs each:

| connections wanted | requests/s | failed | proxy's descriptors | proxy's cores | store's cores |
| --- | --- | --- | --- | --- | --- |
| 2,000 | 16,469 and 16,919 | 0 | 3,300 | 1.1 and 1.0 | 3.0 and 2.8 |
| 30,000 | 19,702 and 8,178 | 0 | 17,400 | 2.2 and 1.4 | 3.4 and 2.3 |

The aim was 20,000 a second, and it is not yet shown: the machine had no idle CPU in any run. The proxy used one or two of its eight
threads, and the store more than the proxy. Ranged GETs of 4 MiB on `direct` moved 8.4 GB/s, against 11.7 without the proxy.

## Wrong guesses

- The first draft gathered every reply before passing it on. That suits the writes, but a scan would have waited for each range
  twice. Large reads now stream, except behind a slow link, where they would tie up connections to the store.
- To imitate a store that ignores put-if-absent, the first idea was to drop the header. The header is signed. The proxy makes the
  overwrite itself.
- The backlog was expected to fill nodes and bring 429s. It brings none: a node's share of nine million rows is a few megabytes.
  What it showed instead is that small batches are the harder case, at 58 s against 4 s for one batch a node.
- A p99 of 6 to 8 s on `hostile` looked like the price of lost replies. The record of requests (`--record`) showed otherwise: each lane's
  first ticket was read a median of 4.2 s after it landed, and from the third on none later than 0.42 s. Leaving first writes out
  of the figures would have hidden this.
