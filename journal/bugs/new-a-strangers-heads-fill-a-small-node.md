# A stranger's unfinished requests fill a small node

**Status:** fixed

**How it showed.** With no token, an independent review opened 2,500 connections and sent 31 kB of a request's head on each. A node of 256 MiB grew to 252, and an ordinary query got 422.

**Cause.** A node took 2,048 connections whatever its memory, and each may hold 64 KiB of buffers.

**Fix.** It takes only as many as have a quarter of `--memory` between them.

**Test.** `a_strangers_long_heads_do_not_fill_a_small_node` in `crates/apiary/tests/access.rs`.

**Cost.** A node of 256 MiB takes 1,024 HTTP connections. From 512 MiB nothing changes.
