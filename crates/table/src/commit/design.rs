//! The commit designs that are being compared. All but the best will be removed.

use std::sync::LazyLock;

/// Chosen by the variable `APIARY_COMMIT_DESIGN`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Design {
    /// `optimistic`: no tickets. Each writer uploads a file and races for versions, backing off.
    Optimistic,
    /// `list`: tickets are found by listing the lanes.
    List,
    /// `probe`: tickets are found by a GET of every lane's next slot.
    Probe,
    /// `list-or-probe`: by listing while listings are fresh, and by probing while they are not.
    ListOrProbe,
    /// The default: as `list-or-probe`, and each lane is probed when its rhythm predicts a ticket.
    Rhythm,
}

impl Design {
    pub(crate) fn chosen() -> Design {
        static CHOSEN: LazyLock<Design> =
            LazyLock::new(|| match std::env::var("APIARY_COMMIT_DESIGN").as_deref() {
                Ok("optimistic") => Design::Optimistic,
                Ok("list") => Design::List,
                Ok("probe") => Design::Probe,
                Ok("list-or-probe") => Design::ListOrProbe,
                _ => Design::Rhythm,
            });
        *CHOSEN
    }
}
