//! How a run fails.

use std::cell::RefCell;
use std::fmt;
use std::sync::{Arc, Once};

use apiary_bucket::Watched;

/// A promise was broken.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    /// Its number in the documents, such as `W2`.
    pub promise: &'static str,
    /// What happened.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.promise, self.detail)
    }
}

pub(crate) type Checked<T = ()> = Result<T, Violation>;

/// The error that says that a promise was broken.
macro_rules! broken {
    ($promise:ident, $($detail:tt)+) => {
        Err($crate::Violation { promise: stringify!($promise), detail: format!($($detail)+) })
    };
}

/// Returns that error unless a condition holds.
macro_rules! require {
    ($promise:ident, $holds:expr, $($detail:tt)+) => {{
        let holds: bool = $holds;
        if !holds {
            return $crate::verdict::broken!($promise, $($detail)+);
        }
    }};
}

pub(crate) use {broken, require};

/// The first violation of a run.
#[derive(Clone, Default)]
pub(crate) struct Verdict(Arc<Watched<Option<Violation>>>);

impl Verdict {
    pub(crate) fn note<T>(&self, checked: Checked<T>) -> Option<T> {
        checked.map_err(|violation| self.0.change(|it| _ = it.get_or_insert(violation))).ok()
    }

    pub(crate) fn violation(&self) -> Option<Violation> {
        self.0.read(Clone::clone)
    }

    pub(crate) async fn until_broken(&self) {
        self.0.until(|violation| violation.as_ref().map(drop)).await;
    }
}

thread_local! {
    static BLAMED: RefCell<Option<Verdict>> = const { RefCell::new(None) };
}

/// While this lives, a panic on this thread fails the run.
pub(crate) struct Blame;

/// A panic in a background task would otherwise pass for one more fault, and be survived.
pub(crate) fn blame_panics_on(verdict: Verdict) -> Blame {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            usual(panic);
            if let Some(verdict) = BLAMED.with_borrow(Clone::clone) {
                verdict.note::<()>(broken!(S1, "{panic}"));
            }
        }));
    });
    BLAMED.set(Some(verdict));
    Blame
}

impl Drop for Blame {
    fn drop(&mut self) {
        BLAMED.set(None);
    }
}
