//! Table properties that keep other engines' housekeeping away from what Apiary still needs.
//!
//! Some of that housekeeping ignores the writer features: delta-rs's `cleanup_metadata()`, and the `VACUUM` of
//! older engines. All of it goes by these properties. Delta's own remedy for the latter, the feature
//! `vacuumProtocolCheck`, is not used, because Polars and delta-rs's PyArrow engine cannot read a table with it.

use super::actions::Metadata;

const FOR_EVER: &str = "interval 36500 days";
const PROPERTIES: [(&str, &str); 3] = [
    ("delta.enableExpiredLogCleanup", "false"),
    ("delta.logRetentionDuration", FOR_EVER),
    ("delta.deletedFileRetentionDuration", FOR_EVER),
];

impl Metadata {
    /// This as it is stored in the Delta log.
    pub(crate) fn with_delta_properties(mut self) -> Metadata {
        self.configuration.extend(PROPERTIES.map(|(name, value)| (name.into(), value.into())));
        self
    }

    /// The reverse of [`Metadata::with_delta_properties`].
    pub(crate) fn without_delta_properties(mut self) -> Metadata {
        self.configuration.retain(|name, _| PROPERTIES.iter().all(|(ours, _)| ours != name));
        self
    }
}
