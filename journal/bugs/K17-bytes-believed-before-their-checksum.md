# K17: bytes were parsed or believed before their checksum had passed

**Status:** fixed

**How it showed.** One flipped bit in a kept partial with no rows made a count 1,554,400 in place of 1,900,000. Other flips made Arrow panic.

**Cause.** The reader decoded a Parquet footer to learn where the checksummed tail begins, and only then hashed the tail. With no column chunks it skipped the hash.

**Fix.** Each kind of object was gone through.

| kind | before | now |
| --- | --- | --- |
| data files, summaries, packs, partials | the footer was decoded first, in queries, checks and repairs | `data_file/tail.rs` finds the tail by stepping over the Thrift fields, with no allocation. Parquet's decoder runs only after the tail has passed |
| a file that the ledger has no checksum for | believed | verified by its footer |
| a damaged file whose row groups are salvaged | any sound footer with the right number of rows | a large file's must also be the one that the ledger names |
| tickets | decompressed first, and their stated size was believed | a CRC of the compressed bytes comes first |
| hints | most were believed without a checksum | none is |
| blocks of the index of keys | their count was read first | hashed first |
| versions, chains, jobs, briefs, checkpoints, runs, frames, the index of packs, backups, the disk cache | verified first | unchanged |

A second checksum of the footer alone would have needed no Thrift, but stored files have none, and there would have been two paths.

**What is left.** The changes at the start of a long roster are parsed as JSON before the digest of the resulting list is compared; nothing is used unless it matches. JSON objects and tickets of the first release have no checksum to verify.

**Test.** `no_flipped_bit_in_a_footer_is_decoded_even_if_the_file_has_no_rows` flips every bit of two files. `no_flipped_bit_and_no_lost_end_reaches_the_decompressor` does so for a ticket.

**Cost.** One more pass over a footer when a file is first opened, and 12 bytes for a ticket. No request more.
