# New: a file that holds another sound file's bytes is believed

**Status:** fixed; for what an earlier release wrote, later, by [K16](K16-what-the-first-release-left.md)

**How it showed.** In an independent check of c3ca109. One data file was copied over another of the same size and number of rows, and a query gave the first one's rows twice. The same went for summaries. `apiary check` named them.

**Cause.** A query checked only the checksums in a file's own footer, which nothing ties to its key.

**Fix.** A data file or a summary of up to 256 KiB, which a query fetches whole, must also match the ledger's checksum (`scan/reader.rs`).
Of a larger one the ledger now has the checksum of the footer, which covers those of all its chunks. The index of packs has the like for each part.

**Test.** `a_small_file_that_holds_anothers_bytes_is_named`, `a_large_file_that_holds_anothers_bytes_is_named`, `a_summary_that_holds_anothers_bytes_costs_only_time` and `a_pack_that_holds_anothers_bytes_costs_only_time`.

**Cost.** One more hash of each small file as it is opened, and of each large one as it is written. Not measured. A new tag, `apiary.xxh64.tails`, of 18 bytes for each large file or summary, and a new field in the index of packs; older nodes pass over both.
Large files and packs that an earlier release wrote have neither, and are believed as before until they are rewritten. `apiary check` names such a file.
So are [their checkpoints](new-a-checkpoint-with-the-bytes-of-another.md). No cure was tried. `a_large_file_of_an_earlier_release_that_holds_anothers_bytes_is_named` is expected to fail; it takes the new tag out of the ledger.

**Review.** An independent review looked for a sound file that is called damaged, and found none. Real nodes of `674a16c`, `c3ca109` and this build wrote, compacted and deleted from one table in turn, and then together with every query spread.
Files had up to 5 MB, summaries 0.5 MB and the parts of packs 4 MB. Fresh nodes gave the right answers, from summaries and from rows, and logged no damage: after each turn, after backups and restores between `c3ca109` and this build,
after a file was put back from a backup, and after summaries were computed again. Repairs that gave up a damaged row group left the number of rows that they stated. The 18 scenarios of `mistaken/` held, each run once.
