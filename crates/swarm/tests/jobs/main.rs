//! The job code that ships, on a simulated store and clock.

#![allow(clippy::unwrap_used, reason = "helpers of tests")]

mod builds;
mod costs;
mod disks;
mod faults;
mod garbage;
mod news;
mod on_call;
mod overload;
mod parts;
mod promise;
mod reports;
mod rounds;
mod scale;
mod scheduling;
mod shuffles;
mod stragglers;
mod swarm;
mod uneven;
