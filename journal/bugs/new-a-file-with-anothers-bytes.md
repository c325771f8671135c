# New: a file that holds another sound file's bytes is believed

**Status:** partly fixed

**How it showed.** In an independent check of c3ca109. One data file was copied over another of the same size and number of rows, and a query gave the first one's rows twice. The same went for summaries. `apiary check` named them.

**Cause.** A query checked only the checksums in a file's own footer, which nothing ties to its key.

**Fix.** A data file or a summary of up to 256 KiB, which a query fetches whole, must also match the ledger's checksum (`scan/reader.rs`).
Still believed are a larger one and a part of a pack, if the other file has exactly its size and its number of rows. The ledger would need a checksum of their footers, which is a change of format, and was not tried.

**Test.** `a_small_file_that_holds_anothers_bytes_is_named` and `a_summary_that_holds_anothers_bytes_costs_only_time`. `a_large_file_that_holds_anothers_bytes_is_named` is expected to fail.

**Cost.** One more hash of each small file as it is opened. Not measured.
