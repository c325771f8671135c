# Names for boards, outside the roster

## The problem

A node has a new id at each start, and the roster forgets it an hour after its death. The owner could not tell which machine to walk to.

## The options

| | against |
| --- | --- |
| names, addresses and disks in the roster | every node reads every entry, and a changing disk would make entries |
| in each heartbeat | they go with the node, just when they are wanted |
| a lasting node id, kept on the card | cards die and are cloned, and leases rely on an id being used once |
| **one hint for each node, beside the roster** | listing the boards reads one object for each |

A board is its name. A dead node's hint is hidden once a later node has the same name, and deleted after 30 days. Hints decide nothing, so they are
not backed up, and a node writes its own again every few hours. `system.sites` needs only the roster and the hints of the dead, so that an
alert on it does not cost a request for every board.

## Packages

`cargo xtask package` lays out the same files as a tarball and as a .deb, with `tar` and `dpkg-deb` alone. It can take a program that is built
already, so that its test costs no second release build.

Running it showed that the emulated check of [the boards' binary](boards.md) had stopped working when queries moved to a worker process: under qemu,
a node can start its worker only if the kernel hands ARM programs to qemu. The check now passes qemu's settings on through the environment, and says
when the kernel is not set up for it.
