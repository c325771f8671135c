# A full cache passes its size by one block

**Status:** fixed

**How it showed.** In the black-box scenario `operations/the_cache_stays_within_its_size`, a cache of 64 MiB took 64.004 MiB of its disk.

**Cause.** The file with the cache's id lies among the ranges, and was not counted. That shows only if the ranges fill the cache to the last block.

**Fix.** The ranges have one block less than `--cache-size`.

**Test.** `a_full_cache_and_its_id_stay_within_its_size` in `crates/exec/src/scan/cache/tests.rs`. The scenario then held. The test of a restart gives its smaller cache that block more, so that it still holds four ranges.

**Cost.** 4 KiB of cache. As before, the file system's own records of the directory are not counted.

**Review.** An independent review read this and found nothing. The test of a restart leaves its ranges the same 50,000 bytes and asserts the same, so it is as strict. Both tests passed 200 times running.
