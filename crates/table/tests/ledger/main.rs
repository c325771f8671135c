//! The commit protocol on the simulated store, in simulated time.

mod acknowledged;
mod backup;
mod backup_ids;
mod backup_tables;
mod catching_up;
mod check;
mod collection;
mod compact_headers;
mod damage;
mod dates;
mod definitions;
mod farm;
mod faults;
mod key_index;
mod keyed_repair;
mod keyed_transactions;
mod keys;
mod recovery;
mod repair;
mod returns;
mod statements;
mod strangers;
mod thin_links;
mod transactions;
mod upserts;
mod writes;
