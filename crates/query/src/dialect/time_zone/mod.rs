//! The time zone of a session.

use std::any::Any;

use datafusion::common::{Result, internal_err};
use datafusion::config::{ConfigEntry, ConfigExtension, ConfigOptions, ExtensionOptions};
use serde::{Deserialize, Serialize};

/// A session's time zone, which is Postgres's setting `TimeZone`. The default is UTC.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeZone(Option<String>);

impl TimeZone {
    /// What `SHOW TIME ZONE` answers.
    pub fn name(&self) -> &str {
        self.0.as_deref().unwrap_or("UTC")
    }

    /// Whether its clocks always show UTC.
    pub fn is_utc(&self) -> bool {
        self.0.is_none()
    }

    /// The zone of the session that has these `options`.
    pub(crate) fn of(options: &ConfigOptions) -> TimeZone {
        options.extensions.get().cloned().unwrap_or_default()
    }

    pub(crate) fn apply_to(&self, options: &mut ConfigOptions) {
        options.extensions.insert(self.clone());
    }
}

impl ConfigExtension for TimeZone {
    const PREFIX: &str = "time_zone";
}

impl ExtensionOptions for TimeZone {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn as_any_mut(&mut self) -> &mut dyn Any {
        self
    }

    fn cloned(&self) -> Box<dyn ExtensionOptions> {
        Box::new(self.clone())
    }

    fn set(&mut self, key: &str, _: &str) -> Result<()> {
        internal_err!("{key} is not a setting")
    }

    fn entries(&self) -> Vec<ConfigEntry> {
        Vec::new()
    }
}
