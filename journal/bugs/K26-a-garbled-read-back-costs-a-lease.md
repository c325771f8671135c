# K26: one garbled read made a healthy node give up its lease

**Status:** fixed

**How it showed.** A ticket's PUT lost its reply, the one read-back had a wrong bit, and the node rejoined under a new id.

**Cause.** A claim took any bytes but its own for a rival's, and in a lane the only rival is a fence.

**Fix.** A claim believes a reply only if it is its own bytes, passes its checksum, or is read twice alike. `Bucket::get` does the same for every object that begins with a checksum, so no caller has to.
The readers of binary objects read once more when a checksum fails: files and their chunks, checkpoints, runs, segments, tickets, frames of shuffles, kept answers and the index of packs.

**Test.** `a_garbled_reply_is_read_again_and_loses_no_slot` in `crates/bucket/tests/slots.rs`.

**Cost.** A second CRC of each JSON object that is read. A damaged object is read twice.
