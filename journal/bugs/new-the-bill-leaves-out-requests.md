# A young node's bill leaves out many of its requests

**Status:** not reached

**How it showed.** In the check of P41, the bill projected some 55 to 60% of the GETs and PUTs that the proxy had counted. The metrics were exact.

**Cause.** Since 674a16c, a node under three days old is billed by its quietest fifth, so that the burst of starting is not taken for a month's work. That also leaves out real work.

**Fix.** None was tried.

**Test.** The scenario `queues/the_metrics` of `blackbox/` fails. It is not part of `cargo xtask test`, which has no test of this yet.

**Cost.** None, since nothing changed.

**Meanwhile.** While the bill says `provisional`, go by the counts in `/metrics`.
