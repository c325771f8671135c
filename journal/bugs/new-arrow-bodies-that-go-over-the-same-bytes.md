# A small Arrow body holds up every write on its node

**Status:** fixed

**How it showed.** With a write token, six bodies of 1 MB made another client's one-row write wait 10 s, after their sender had gone. Bodies of 10 MB were still being decoded when we stopped watching.

**Cause.** A node decodes on at most four threads, and one step of that cannot be stopped. Only the rows that came of a body counted towards its limit, but Arrow also:

- checks each view of a text for itself, though all may be of the same megabytes;
- copies a whole dictionary for each delta, and inflates dictionaries that no row uses;
- sets aside room for what the views of NULLs point at. That was 400 GB for one body, which aborts the process unless the system promises any amount.

A time can also be a text of a megabyte, which a dictionary repeats for every row.

**Fix.** Views of text are read as bytes, and checked as they are spelled out, a measured batch at a time (`rows/conform.rs`). What is inflated or copied counts towards the limit on a body's expansion, and so do the lengths of its values (`rows/ipc.rs`).

**Test.** `arrow_bodies_that_go_over_the_same_bytes_again_and_again_take_little_time` in `crates/apiary/tests/hostile.rs`.

**Cost.** A stream with so many deltas that they copy 2 GiB more than the larger of 256 MiB and a hundred times its size gets 413. A body of 64 MiB can still take a thread for as long as it takes to inflate or copy 8 GB.

**Review.** An independent review sent 21 bodies from pandas and pyarrow: categoricals, views, replaced dictionaries and deltas. Four sound streams of deltas, of 2 to 9 MB, got 413 where `4776504` took them; one had only 300 batches.
So the first 2 GiB of copying are no longer counted. `a_dictionary_may_grow_with_every_batch` in `crates/apiary/src/formats/decode/tests.rs` failed without that. The other bodies fared as on `4776504`.
