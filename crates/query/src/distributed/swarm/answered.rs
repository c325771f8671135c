//! One id, one answer.
//!
//! A job's versions can turn out to be unreadable, if its pins came too late. The query then starts
//! again at newer ones, while another node that has the old files in its cache may still be answering
//! from the job. Neither can tell whether a client has had the other's rows. So before any row
//! leaves, a node claims a slot of the id's first job for the versions that it has read, and only
//! those that are in the slot are ever given.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Order, Swarm};
use crate::catalog::Basis;
use crate::error::{Error, ErrorKind, Result};
use crate::request::Request;

#[derive(Serialize, Deserialize)]
struct Answered {
    versions: BTreeMap<String, u64>,
    /// What was read, unless that is what the first job read.
    basis: Option<Basis>,
}

impl Swarm {
    /// Whether `request` may be answered with these `versions`. If so, it never is with any others.
    pub(crate) async fn may_answer(
        &self,
        request: &Request,
        versions: &BTreeMap<String, u64>,
        basis: impl Future<Output = Result<Basis>>,
    ) -> Result<bool> {
        let Some(first) = self.earlier(request).await? else { return Ok(true) };
        let is_of_first = Order::decode(&first.plan())?.versions == *versions;
        let basis = if is_of_first { None } else { Some(basis.await?) };
        let answered = first.record_answer(Answered { versions: versions.clone(), basis }).await?;
        Ok(answered.versions == *versions)
    }

    /// What `request` must read now that its first job's versions cannot be: what it has been
    /// answered with since, or else the newest.
    pub(crate) async fn later_basis(&self, request: &Request) -> Result<Basis> {
        let Some(first) = self.earlier(request).await? else { return Ok(Basis::default()) };
        let Some(Answered { basis, .. }) = first.recorded_answer().await? else {
            return Ok(Basis::default());
        };
        basis.ok_or_else(|| {
            let message = "this id was answered from files that have since been collected; \
                           to ask afresh, use a new id";
            Error::new(ErrorKind::Unavailable, message)
        })
    }
}
