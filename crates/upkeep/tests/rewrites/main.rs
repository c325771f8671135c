//! Compaction, DELETE, retention and ALTER on the simulated store, in simulated time.

mod ageing;
mod alter;
mod audit;
mod bill;
mod columns;
mod corrections;
mod delete;
mod farm;
mod faults;
mod footprint;
mod layout;
mod loads;
mod many_tables;
mod open_packs;
mod packs;
mod retention;
mod rush;
mod upkeep_owners;
