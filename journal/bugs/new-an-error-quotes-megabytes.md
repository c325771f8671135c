# An error that quotes a long value takes nodes past their memory

**Status:** fixed

**How it showed.** With a read token, eight casts of a text of 16 MB to `INT` took a node of 512 MiB to 808 MiB. One such error in a task took both nodes of 256 MiB past 370 MiB, and a hundred looks at its id took one past 2 GB.
Nineteen errors of 3 MB that had ids left a node refusing the next queries with 422.

**Cause.** A message quoted the whole value. It was copied, escaped, stored in the bucket and remembered with its id, all where no memory is counted.

**Fix.** A message of over 4 KiB keeps only its two ends, where the error is made (`Error::new`).

**Test.** `an_error_quotes_only_the_ends_of_a_long_value` in `crates/apiary/tests/hostile.rs`.

**Cost.** A very long list of valid names in a message is cut too.

**Review.** An independent review shifted texts of two- and four-byte characters across both cuts. No message was cut within a character.
