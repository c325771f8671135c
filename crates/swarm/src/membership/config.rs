//! What a member is started with.

use std::time::Duration;

/// What a node says about itself.
#[derive(Debug, Clone, Default)]
pub struct MemberConfig {
    /// The shed that it is in.
    pub site: String,
    /// Heartbeat at least this often, even when nobody waits on this node.
    pub heartbeat: Option<Duration>,
}
