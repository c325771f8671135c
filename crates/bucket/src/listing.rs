//! Following a listing from page to page.
//!
//! S3 lists most buckets in order of key, but directory buckets in no order. So each page is asked for with
//! the token that came with the one before, and a listing stops early only once it has shown itself ordered.

use crate::backend::{Page, Span};
use crate::{Error, Listed, Result};

/// So many keys in a row are not in order by chance.
const KEYS_THAT_SHOW_ORDER: usize = 32;

/// How far a listing has got.
pub(crate) struct Listing {
    /// What is still to be asked for, if anything.
    pub(crate) rest: Option<Span>,
    last_key: String,
    /// `None` once a key has come out of order.
    keys_in_order: Option<usize>,
}

impl Listing {
    pub(crate) fn of(span: Span) -> Listing {
        Listing { rest: Some(span), last_key: String::new(), keys_in_order: Some(0) }
    }

    /// Moves on past `page`, which answers `span`, and returns the lines of it that were asked for.
    pub(crate) fn take(&mut self, span: &Span, page: Page) -> Result<Vec<Listed>> {
        let Page { mut lines, next_token } = page;
        if next_token.is_some() && next_token == span.token {
            return Err(Error::Unavailable(format!(
                "the listing of {} does not move on",
                span.folder
            )));
        }
        for line in &lines {
            self.keys_in_order =
                self.keys_in_order.filter(|_| self.last_key < line.key).map(|it| it + 1);
            self.last_key.clone_from(&line.key);
        }
        let is_past_the_end = self.keys_in_order >= Some(KEYS_THAT_SHOW_ORDER)
            && span.before.as_ref().is_some_and(|before| self.last_key >= *before);
        let next_token = next_token.filter(|_| !is_past_the_end);
        self.rest = next_token.map(|token| Span { token: Some(token), ..span.clone() });

        // A listing has no checksum, and one wrong bit could make a line that of another table.
        let prefix = span.prefix();
        lines.retain(|line| line.key.starts_with(&prefix) && span.has(&line.key));
        Ok(lines)
    }
}
