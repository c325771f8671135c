# A stranger's unfinished handshakes fill a small node

**Status:** fixed

**How it showed.** With no token, 1,530 connections to the two doors each sent 64 kB of a TLS hello. A node of 256 MiB grew from 131 to 260.

**Cause.** The [number of HTTP connections](new-a-strangers-heads-fill-a-small-node.md) went by HTTP's buffers alone.

**Fix.** With TLS each counts for 96 KiB more. The Postgres door still takes 512.

**Test.** `a_strangers_unfinished_handshakes_do_not_fill_a_small_node` in `crates/apiary/tests/access.rs`.

**Cost.** With TLS, a node takes 409 HTTP connections at 256 MiB, and 1,638 at 1 GiB.
