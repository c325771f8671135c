# On a slow store, jobs read slightly more than is promised

**Status:** not reached

**How it showed.** In both checks of P71, each on an overloaded machine, 2.21 reads for jobs were under way at a node. The promise is 2, and the scenario allows 2.2. Writes went on.

**Cause.** It is not known.

**Fix.** None was tried.

**Test.** The scenario `queues/on_a_slow_store` of `blackbox/` fails. It is not part of `cargo xtask test`, which has no test of this yet.

**Cost.** None, since nothing changed.

**Meanwhile.** There is nothing to avoid.
