//! Queries on a swarm of real processes and a real S3 store, while they fail and ingest goes on.
//! These tests mostly wait for leases to run out, so they are meant to run side by side.

// These tests run real processes, so they keep real time.
#![allow(clippy::disallowed_methods)]

mod cache;
mod control;
mod failures;
mod farm;
mod ids;
mod joining;
mod lost_versions;
mod membership;
mod quarantine;
mod tiles;
mod zombies;
