//! The commit protocol on the simulated store, in simulated time.

mod check;
mod collection;
mod definitions;
mod farm;
mod faults;
mod keys;
mod recovery;
mod writes;
