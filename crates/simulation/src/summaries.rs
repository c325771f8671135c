//! Stands in for the summaries that the query engine makes. What is in them does not matter here,
//! only that they are committed and collected with their file.

use apiary_table::{Definition, Summaries, Summariser};
use bytes::Bytes;

/// Begins each description, and is followed by the number of parts.
pub(crate) const PARTS: &str = "parts=";

#[derive(Debug)]
pub(crate) struct Tokens;

impl Summariser for Tokens {
    /// None, one part or two.
    fn summarise(&self, _: &Definition, file: Bytes) -> Option<Summaries> {
        let parts: Vec<_> = (0..file.len() % 3).map(|part| file.slice(part..part + 16)).collect();
        let description = format!("{PARTS}{}", parts.len());
        (!parts.is_empty()).then_some(Summaries { description, parts })
    }
}
