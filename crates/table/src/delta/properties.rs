//! What the `metaData` says only for other engines: how columns are mapped, and that their housekeeping must keep away
//! from what Apiary still needs.
//!
//! Some of that housekeeping ignores the writer features: delta-rs's `cleanup_metadata()`, and the `VACUUM` of
//! older engines. All of it goes by these properties. Delta's own remedy for the latter, the feature
//! `vacuumProtocolCheck`, is not used, because Polars and delta-rs's PyArrow engine cannot read a table with it.

use super::actions::Metadata;
use super::schema::with_metadata;

const FOR_EVER: &str = "interval 36500 days";
const PROPERTIES: [(&str, &str); 3] = [
    ("delta.enableExpiredLogCleanup", "false"),
    ("delta.logRetentionDuration", FOR_EVER),
    ("delta.deletedFileRetentionDuration", FOR_EVER),
];
const MAPPING: &str = "delta.columnMapping.";

impl Metadata {
    /// This with Delta's column mapping, given the id and the stored name of each of its `columns`.
    pub(crate) fn with_column_mapping<'a>(
        mut self,
        mut columns: impl Iterator<Item = (u32, &'a String)>,
        highest_id: u32,
    ) -> Metadata {
        let mapped = with_metadata(&self.schema_string, |column| {
            let (id, name) = columns.next().expect("each column is stored");
            column.insert(format!("{MAPPING}id"), id.into());
            column.insert(format!("{MAPPING}physicalName"), name.as_str().into());
        });
        self.schema_string = mapped.expect("a definition has a schema");
        self.configuration.insert(format!("{MAPPING}mode"), "name".into());
        self.configuration.insert(format!("{MAPPING}maxColumnId"), highest_id.to_string());
        self
    }

    /// This as it is stored in the Delta log.
    pub(crate) fn with_delta_properties(mut self) -> Metadata {
        self.configuration.extend(PROPERTIES.map(|(name, value)| (name.into(), value.into())));
        self
    }

    /// The reverse of [`Metadata::with_delta_properties`] and [`Metadata::with_column_mapping`].
    pub(crate) fn without_delta_properties(mut self) -> Metadata {
        if self.configuration.keys().any(|name| name.starts_with(MAPPING)) {
            self.configuration.retain(|name, _| !name.starts_with(MAPPING));
            let plain = with_metadata(&self.schema_string, |it| {
                it.retain(|name, _| !name.starts_with(MAPPING))
            });
            self.schema_string = plain.unwrap_or(self.schema_string);
        }
        self.configuration.retain(|name, _| PROPERTIES.iter().all(|(ours, _)| ours != name));
        self
    }
}
