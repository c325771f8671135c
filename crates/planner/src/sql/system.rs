//! The names in the schema `system`.

use serde::{Deserialize, Serialize};

pub const SCHEMA: &str = "system";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SystemTable {
    Alerts,
    Boards,
    Queries,
    Sites,
}

impl SystemTable {
    pub const ALL: [SystemTable; 4] =
        [SystemTable::Alerts, SystemTable::Boards, SystemTable::Queries, SystemTable::Sites];

    pub fn name(self) -> &'static str {
        match self {
            SystemTable::Alerts => "alerts",
            SystemTable::Boards => "boards",
            SystemTable::Queries => "queries",
            SystemTable::Sites => "sites",
        }
    }
}
