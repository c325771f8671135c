# One binary for every board, tried without a board

A Raspberry Pi 3 lacks the atomic instructions of later processors, and a Pi 5 has pages of 16 KiB, on which a program built
for 4 KiB can crash at once. We had neither. So `cargo xtask board` runs what it built under qemu-user, as a Cortex-A53, with
each of three page sizes, and first has the loader confirm that the program really is told that size.

It passed at 4 and 16 KiB. At 64 KiB the query was stopped for exceeding `--memory`, which looked like the very bug that we
were after. A node multiplies the kernel's count of its pages by the page size, and under qemu that count is of the host's
4 KiB pages, so it believed itself 16 times its size. The test now scales `--memory` by the same factor, and passes. It
follows that **how much memory a node really uses with large pages is not measured**, and that qemu shows what the program
does when told of large pages, not what such a kernel does.

The binary is 146 MiB, its segments are aligned to 64 KiB, and it needs glibc 2.34. It was built with Debian's Rust 1.96,
since rustup's downloads could not be had where we worked.

**The card.** We expected to have work to do here, and measured first: `write_bytes` in `/proc/PID/io`, with the cache and
the temporary directory on a real disk. The table is in [docs/farm.md](../docs/farm.md#the-sd-card). Only a first scan wrote
anything, so nothing was changed.

**The clock.** Requests were already signed with the store's time, and we thought that 1970 was dealt with. But a store behind
TLS cannot tell the time to a client that rejects its certificate as not yet valid. We could have checked certificates by a
guess, such as the date of the build. We chose not to weaken that check: the node says what its clock reads, and waits.
