//! Backups of a bucket that is in use, and restoring one.
//!
//! Copying a live bucket key by key gives a ledger, files and idempotency keys from different
//! moments. A backup instead reads the version that each table had at one instant, which has every
//! write acknowledged before it began, and copies exactly the objects that those versions name.
//! Leases, write queues, floors and hints describe a running swarm, and are left behind.
//!
//! Backups are kept in an [`Archive`]. The module `take` makes one, and `restore` turns one into a
//! bucket again. `docs/recovery.md` is the manual.

mod archive;
mod cut;
mod loads;
mod previous;
mod restore;
mod take;

pub use self::archive::{Archive, Backup, BackupNumber, DamagedTable, Manifest, TableSummary};
pub use self::take::{Options, Taken};

/// Is told the size of each object once it has been copied.
pub type Progress<'a> = &'a dyn Fn(u64);
