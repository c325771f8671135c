//! The media types and shared headers of the HTTP interface.

pub(crate) const JSON: &str = "application/json";
pub(crate) const NDJSON: &str = "application/x-ndjson";
pub(crate) const CSV: &str = "text/csv";
pub(crate) const ARROW: &str = "application/vnd.apache.arrow.stream";
pub(crate) const PARQUET: &str = "application/vnd.apache.parquet";

/// When a batch that may have been applied was first sent, by the store's clock.
pub(crate) const FIRST_SENT_HEADER: &str = "Apiary-First-Sent";
/// What the refusal of such a batch says, if it has come too late.
pub(crate) const KEY_FORGOTTEN: &str = "may have forgotten its key";
/// How the refusal of a body that did not all arrive begins. It says nothing of the batch, or of earlier attempts.
pub(crate) const BROKE_OFF: &str = "the body broke off";
/// The time for lines that have none.
pub(crate) const ARRIVED_HEADER: &str = "Apiary-Arrived";
/// The body begins with a line that [says which batches it has](apiary_forward::Manifest).
pub(crate) const GATHERED_HEADER: &str = "Apiary-Gathered";
/// How many lines were bad.
pub(crate) const REJECTED_HEADER: &str = "Apiary-Rejected-Lines";

/// A media type without its parameters: `text/csv` of `text/csv; charset=utf-8`.
pub(crate) fn essence(media_type: &str) -> &str {
    media_type.split(';').next().unwrap_or_default().trim()
}
