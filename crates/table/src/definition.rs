//! What a table is: its columns and options.

mod ancestors;
mod column_changes;
mod first_columns;
mod former_names;
mod lineage;
mod mapping;
mod undone;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Env;
use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Date32Type, Field, Schema, SchemaRef, TimestampMicrosecondType};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

pub(crate) use self::ancestors::{Ancestor, retain_with_keys};
pub use self::ancestors::{Inheritance, Provenance};
pub use self::column_changes::ColumnChange;
pub(crate) use self::column_changes::Conversion;
pub(crate) use self::first_columns::FirstColumns;
pub(crate) use self::lineage::Branches;
use self::mapping::Mapping;
use crate::delta::actions::{Format, Metadata};
use crate::delta::schema;
use crate::length_of_time::length_of_time;
use crate::line_names::OlderRows;
use crate::materialized::expired_keys::Companion;
use crate::materialized::{Expiries, MISSING_ROWS, Step};
use crate::{AlertState, Error, LineNames, Result, Version, View};

/// The most columns that a table can have.
pub const MOST_COLUMNS: usize = 1_024;
/// The longest name that a column can have.
pub const MOST_COLUMN_NAME_BYTES: usize = 255;
pub(crate) const DEFAULT_KEY_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);
/// Long enough to undo yesterday's mistake, and for another Delta reader to finish any query.
pub(crate) const DEFAULT_HISTORY: Duration = Duration::from_secs(24 * 60 * 60);
/// Options are stored as Delta table properties under this prefix.
const PROPERTY_PREFIX: &str = "apiary.";
/// Delta has no way to say that a table does not exist, so an empty one has this property.
const DROPPED: &str = "apiary.dropped";
/// Marks a table whose series was taken from its rows, and that no person has chosen since. It lacks
/// the prefix because it is not an option.
const INFERRED_SERIES: &str = "apiary-inferred-series";
/// Holds [`Definition::tags`] as JSON. It lacks the prefix because it is not an option.
const TAGS: &str = "apiary-tags";
/// Holds [`Definition::line_names`] as JSON.
const LINE_NAMES: &str = "apiary-line-names";
/// Holds [`Definition::view`] as JSON.
const VIEW: &str = "apiary-view";
/// Holds [`Definition::expiries`] as JSON.
const EXPIRIES: &str = "apiary-expiries";
/// Holds [`Definition::key_name`]. A new table is given it among its options, though it is none.
pub const KEY_NAME: &str = "apiary-keyName";
/// Holds [`Definition::companion`] as JSON.
const COMPANION: &str = "apiary-companion";
const PRIMARY_KEY: &str = "primary_key";
/// The option behind [`TableOptions::column_mapping`].
pub const COLUMN_MAPPING: &str = "column_mapping";
const OPTIONS: [&str; 7] =
    ["time_column", "series", PRIMARY_KEY, "retention", "history", "key_retention", COLUMN_MAPPING];
/// The last column in the files of a table that has taken lines. It is not in the Delta schema, so no
/// reader sees it. A point has the nanoseconds that its time column cannot hold, and any other row NULL.
pub const NANOS_COLUMN: &str = "_apiary_nanos";

/// The options of `CREATE TABLE ... WITH (...)`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TableOptions {
    /// The column that says when a reading was taken.
    pub time_column: Option<String>,
    /// The columns that identify a sensor.
    pub series: Vec<String>,
    /// The columns in which no two rows are alike. Empty if the table has no primary key.
    pub primary_key: Vec<String>,
    /// How long an idempotency key is remembered, at least.
    pub key_retention: Duration,
    /// How long rows are kept after they were committed, at least. `None` is for ever.
    pub retention: Option<Duration>,
    /// How long a version can still be read after the next has been committed, at least.
    pub history: Duration,
    /// Whether a rename or a drop leaves the files as they are, and so takes a second and not hours. It is off by default
    /// because Polars and PyArrow then refuse the table (`journal/column-mapping.md`). Turn it on if they are not needed.
    pub column_mapping: bool,
}

fn truth(value: &str) -> Option<bool> {
    value.to_ascii_lowercase().parse().ok()
}

impl TableOptions {
    fn parse(options: &BTreeMap<String, String>, schema: &Schema) -> Result<TableOptions> {
        let mut parsed = TableOptions {
            time_column: None,
            series: Vec::new(),
            primary_key: Vec::new(),
            key_retention: DEFAULT_KEY_RETENTION,
            retention: None,
            history: DEFAULT_HISTORY,
            column_mapping: false,
        };
        for (option, value) in options {
            let invalid = |why: String| Error::InvalidDefinition(format!("{option}: {why}"));
            // Names are unique whatever their case, and SQL folds those that are not quoted.
            let column = |name: &str| {
                let name = name.trim_ascii();
                let field = schema.fields().iter().find(|it| it.name().eq_ignore_ascii_case(name));
                field.ok_or_else(|| invalid(format!("there is no column {name:?}")))
            };
            let not_a_length =
                |example| invalid(format!("{value:?} is not a length of time; try '{example}'"));
            match option.as_str() {
                "time_column" => {
                    let field = column(value)?;
                    if !matches!(field.data_type(), DataType::Timestamp(..) | DataType::Date32) {
                        return Err(invalid(format!("{value} is not a TIMESTAMP or a DATE")));
                    }
                    parsed.time_column = Some(field.name().clone());
                }
                "series" | PRIMARY_KEY => {
                    let names = if option == "series" {
                        &mut parsed.series
                    } else {
                        &mut parsed.primary_key
                    };
                    for name in value.split(',').filter(|name| !name.trim_ascii().is_empty()) {
                        let name = column(name)?.name();
                        if names.contains(name) {
                            return Err(invalid(format!("{name} is named twice")));
                        }
                        names.push(name.clone());
                    }
                }
                "key_retention" => {
                    parsed.key_retention =
                        length_of_time(value).ok_or_else(|| not_a_length("48 hours"))?;
                }
                "history" => {
                    parsed.history = length_of_time(value).ok_or_else(|| not_a_length("7 days"))?;
                }
                "retention" => {
                    let age = length_of_time(value).filter(|age| !age.is_zero());
                    parsed.retention = Some(age.ok_or_else(|| not_a_length("400 days"))?);
                }
                COLUMN_MAPPING => {
                    let neither = || invalid(format!("{value:?} is neither 'true' nor 'false'"));
                    parsed.column_mapping = truth(value).ok_or_else(neither)?;
                }
                KEY_NAME => {}
                _ => return Err(no_such_option(option)),
            }
        }
        if let Some(time) = &parsed.time_column
            && !parsed.primary_key.is_empty()
            && !parsed.primary_key.contains(time)
        {
            let problem = format!("the primary key must include the time column, {time}");
            return Err(Error::InvalidDefinition(problem));
        }
        Ok(parsed)
    }
}

/// What a table goes on keeping for the earlier tables of its name.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Kept {
    History,
    Keys,
}

impl Kept {
    /// These lack the prefix for the same reason as [`INFERRED_SERIES`].
    fn property(self) -> &'static str {
        match self {
            Kept::History => "apiary-earlier-history",
            Kept::Keys => "apiary-earlier-keys",
        }
    }
}

/// How long those are kept, whatever the options of the present table say.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct InheritedRetention {
    /// The last version before the present table was created.
    pub(crate) last: Version,
    pub(crate) kept_for: Duration,
}

pub(crate) fn new_id(env: &Env) -> Uuid {
    let random = u128::from(env.random_u64()) << 64 | u128::from(env.random_u64());
    uuid::Builder::from_random_bytes(random.to_be_bytes()).into_uuid()
}

fn no_such_option(name: &str) -> Error {
    let known = OPTIONS.join(", ");
    Error::InvalidDefinition(format!("{name}: no such option; the options are {known}"))
}

/// A change to a table that leaves its rows as they are.
///
/// Columns are only ever added, at the end, and may be NULL. So whatever was written for an earlier
/// definition, in a file, a commit request or another node's memory, fits every later one that has
/// the same id. A [`ColumnChange`] gives the table another.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Alteration {
    /// Each as a Delta schema.
    columns: Vec<String>,
    options: BTreeMap<String, Option<String>>,
    /// Added to the series as it is by then, so that racing alterations do not undo each other.
    #[serde(default)]
    more_series: Vec<String>,
    /// The names of those columns that are left out if the table has them by then.
    #[serde(default)]
    unless_present: Vec<String>,
    /// Timestamp columns that are declared anew, each with whether as `TIMESTAMPTZ`.
    #[serde(default)]
    time_zones: BTreeMap<String, bool>,
    /// Added to the table's tags as they are by then.
    #[serde(default)]
    more_tags: Option<Vec<String>>,
    #[serde(default)]
    more_line_names: Option<LineNames>,
    /// The new primary key, which the committer admits only once it has found the rows to be unique.
    #[serde(default)]
    pub(crate) primary_key: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    key_name: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    alert_state: Option<Box<AlertState>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    expiry: Option<Box<Step>>,
    /// The tables whose rows it has been given. Only a transaction holds this.
    #[serde(skip)]
    ancestors: Option<Box<Inheritance>>,
}

/// A primary key that is to be added to a table.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[expect(missing_docs)]
pub struct NewKey {
    pub name: String,
    pub columns: Vec<String>,
}

impl Alteration {
    /// Gives an alert its `next` state. It fails unless the alert is still at the revision before that.
    pub fn of_alert(next: AlertState) -> Alteration {
        Alteration { alert_state: Some(Box::new(next)), ..Alteration::default() }
    }

    pub(crate) fn of_ancestors(change: Inheritance) -> Alteration {
        Alteration { ancestors: Some(Box::new(change)), ..Alteration::default() }
    }

    pub(crate) fn of_expiry(step: Step) -> Alteration {
        Alteration { expiry: Some(Box::new(step)), ..Alteration::default() }
    }

    /// Adds a column, which is NULL in the rows so far.
    pub fn add_column(mut self, column: &Field) -> Result<Alteration> {
        if !column.is_nullable() {
            return Err(Error::InvalidDefinition(format!(
                "column {}: a new column cannot be NOT NULL, since the rows so far have no value",
                column.name()
            )));
        }
        self.columns.push(schema::to_delta(&Schema::new(vec![column.clone()]))?);
        Ok(self)
    }

    /// Adds a column, unless the table has one of that name when the change is committed.
    pub fn add_column_if_absent(mut self, column: &Field) -> Result<Alteration> {
        self.unless_present.push(column.name().clone());
        self.add_column(column)
    }

    /// Adds a column that also helps to identify a sensor. It joins the series only if that is still
    /// [inferred](Definition::has_inferred_series) when the change is committed.
    pub fn add_series_column(mut self, column: &Field) -> Result<Alteration> {
        self.more_series.push(column.name().clone());
        self.add_column(column)
    }

    /// Declares a timestamp column to be a `TIMESTAMPTZ`, or with `false` a `TIMESTAMP`. No value changes.
    pub fn set_has_time_zone(mut self, column: &str, has_time_zone: bool) -> Alteration {
        self.time_zones.insert(column.to_owned(), has_time_zone);
        self
    }

    /// Records that lines use these columns as tags. Even with no names, it gives the table
    /// [tags](Definition::tags).
    pub fn add_tags(mut self, names: impl IntoIterator<Item = String>) -> Alteration {
        self.more_tags.get_or_insert_default().extend(names);
        self
    }

    pub(crate) fn add_primary_key(self, NewKey { name, columns }: NewKey) -> Alteration {
        Alteration { primary_key: Some(columns), key_name: Some(name), ..self }
    }

    /// Records which columns lines use. The change fails if other lines have got there first.
    pub fn add_line_names(mut self, names: LineNames) -> Alteration {
        self.more_line_names = Some(names);
        self
    }

    /// Sets an option, or with `None` puts it back to its default.
    pub fn set_option(mut self, name: &str, value: Option<&str>) -> Alteration {
        self.options.insert(name.to_owned(), value.map(str::to_owned));
        self
    }
}

/// A table's columns and options. It is stored as the table's Delta `metaData`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(into = "Metadata", try_from = "Metadata")]
pub struct Definition {
    /// Tells this table from any that had its name before, or will after, and from itself with other
    /// columns.
    pub id: Uuid,
    /// The columns as they are stored, which may not be as they are [shown](Definition::shown). Timestamps are
    /// microseconds in UTC.
    pub schema: SchemaRef,
    /// The options.
    pub options: TableOptions,
    /// The columns whose declarations say more than their types do, with the marks of that.
    marked: BTreeMap<String, Arc<Field>>,
    tags: Option<Vec<String>>,
    pub(crate) older_rows: Option<OlderRows>,
    stored_schema: SchemaRef,
    view: Option<Arc<View>>,
    expiries: Option<Arc<Expiries>>,
    mapping: Option<Mapping>,
    metadata: Metadata,
}

impl Definition {
    pub(crate) fn new(
        schema: &Schema,
        options: &BTreeMap<String, String>,
        env: &Env,
    ) -> Result<Definition> {
        check_columns(schema)?;
        let key = TableOptions::parse(options, schema)?.primary_key;
        let schema = &Schema::new(Vec::from_iter(schema.fields().iter().map(|field| {
            Field::clone(field).with_nullable(field.is_nullable() && !key.contains(field.name()))
        })));
        let property = |(name, value): (&String, &String)| {
            let prefix = if name == KEY_NAME { "" } else { PROPERTY_PREFIX };
            (format!("{prefix}{name}"), value.clone())
        };
        Definition::try_from(Metadata {
            id: new_id(env),
            format: Format::parquet(),
            schema_string: schema::to_delta(schema)?,
            partition_columns: Vec::new(),
            configuration: options.iter().map(property).collect(),
        })
    }

    /// The same table, with a series that later rows may add to, and whose columns are its tags.
    pub(crate) fn with_inferred_series(mut self, names: LineNames) -> Result<Definition> {
        self.metadata.configuration.insert(INFERRED_SERIES.to_owned(), "true".to_owned());
        self.altered(
            &Alteration::default().add_tags(self.options.series.clone()).add_line_names(names),
        )
    }

    /// Its query, if it is of a view or an alert.
    pub fn view(&self) -> Option<&View> {
        self.view.as_deref()
    }

    pub(crate) fn with_view(&self, view: &View) -> Result<Definition> {
        self.with_property(VIEW, view)
    }

    pub(crate) fn without_view(&self) -> Result<Definition> {
        let mut metadata = self.metadata();
        metadata.configuration.remove(VIEW);
        Definition::try_from(metadata)
    }

    /// Present once the table has had a materialized view.
    pub(crate) fn expiries(&self) -> Option<&Expiries> {
        self.expiries.as_deref()
    }

    pub(crate) fn with_expiries(&self, expiries: &Expiries) -> Result<Definition> {
        self.with_property(EXPIRIES, expiries)
    }

    /// Present if it holds the expired keys of another table.
    pub(crate) fn companion(&self) -> Option<Companion> {
        serde_json::from_str(self.metadata.configuration.get(COMPANION)?).ok()
    }

    pub(crate) fn with_companion(&self, companion: &Companion) -> Result<Definition> {
        self.with_property(COMPANION, companion)
    }

    fn with_property(&self, name: &str, value: &impl Serialize) -> Result<Definition> {
        let (mut metadata, json) = (self.metadata(), serde_json::to_string(value));
        metadata.configuration.insert(name.to_owned(), json.expect("it is plain data"));
        Definition::try_from(metadata)
    }

    /// A materialized view after `alteration`, which may only set some options.
    fn with_options_of_view(&self, view: &View, alteration: &Alteration) -> Result<Definition> {
        let mut options = alteration.options.clone();
        let missing_rows = options.remove(MISSING_ROWS).flatten();
        if (Alteration { options: BTreeMap::new(), ..alteration.clone() }) != Alteration::default()
            || options.keys().any(|name| !View::OPTIONS.contains(&name.as_str()))
            || missing_rows.as_ref().is_some_and(|it| it != "ignore")
        {
            return Err(Error::InvalidDefinition(format!(
                "a materialized view can only SET retention, history and {MISSING_ROWS} = 'ignore'"
            )));
        }
        let figures =
            self.without_view()?.altered(&Alteration { options, ..Default::default() })?;
        let ignores_missing = missing_rows.is_some();
        figures
            .with_view(view)?
            .with_materialized(|it| it.progress.ignores_missing |= ignores_missing)
    }

    /// The columns that lines have used as tags, in order of name. They only ever grow. `None` for a
    /// table that has not been prepared for lines.
    pub fn tags(&self) -> Option<&[String]> {
        self.tags.as_deref()
    }

    /// Which columns lines use, if any have been sent. This reads them anew on each call.
    pub fn line_names(&self) -> Option<LineNames> {
        LineNames::decode(self.metadata.configuration.get(LINE_NAMES)?)
    }

    /// The columns of its files: [`Definition::schema`], and [`NANOS_COLUMN`] if it has tags.
    pub fn stored_schema(&self) -> &SchemaRef {
        &self.stored_schema
    }

    /// Whether the series was taken from the table's rows. One that a person chose is left alone.
    pub fn has_inferred_series(&self) -> bool {
        self.metadata.configuration.contains_key(INFERRED_SERIES)
    }

    /// The name of its primary key, if that is known. It is not for one that was added later, or by format 2.
    pub fn key_name(&self) -> Option<&str> {
        self.metadata.configuration.get(KEY_NAME).map(String::as_str)
    }

    /// Whether `column` is the time of a table that lines made. Nobody has declared it, and its values are instants.
    pub fn is_time_of_lines(&self, column: &str) -> bool {
        let is_made_by_lines =
            || self.has_inferred_series() || self.line_names().is_some_and(|it| it.older.is_none());
        self.marked.get(column).is_some_and(|it| schema::is_of_lines(it))
            || self.options.time_column.as_deref() == Some(column) && is_made_by_lines()
    }

    /// Whether `column` was declared `TIMESTAMPTZ`, as opposed to `TIMESTAMP` or another type.
    pub fn has_time_zone(&self, column: &str) -> bool {
        self.marked.get(column).is_some_and(|it| schema::has_time_zone(it))
    }

    /// Whether `column` was declared as a bare `NUMERIC`, to which no value may be rounded.
    pub fn lacks_scale(&self, column: &str) -> bool {
        self.marked.get(column).is_some_and(|it| schema::lacks_scale(it))
    }

    /// The `n` of a `column` that was declared `TIMESTAMP(n)` or `TIMESTAMPTZ(n)`, if it is under 6.
    pub fn second_digits(&self, column: &str) -> Option<u8> {
        schema::second_digits(self.marked.get(column)?)
    }

    pub(crate) fn inherit(&mut self, what: Kept, inherited_retention: InheritedRetention) {
        let inherited_retention =
            serde_json::to_string(&inherited_retention).expect("it is plain data");
        self.set_property(what.property(), inherited_retention);
    }

    pub(crate) fn inherited_retention(&self, what: Kept) -> Option<InheritedRetention> {
        serde_json::from_str(self.metadata.configuration.get(what.property())?).ok()
    }

    /// The same table after `alteration`, which goes by the names that are [shown](Definition::shown).
    pub fn altered(&self, alteration: &Alteration) -> Result<Definition> {
        match (self.view(), &alteration.alert_state) {
            _ if self.mapping.is_some() => return self.shown().altered(alteration),
            _ if let Some(step) = &alteration.expiry => return step.apply_to(self),
            _ if let Some(change) = &alteration.ancestors => return self.inheriting_late(change),
            (None, None) => {}
            (Some(view), None) if view.materialized.is_some() => {
                return self.with_options_of_view(view, alteration);
            }
            (Some(view), Some(next)) => return self.with_view(&view.in_state(next)?),
            _ => {
                return Err(Error::InvalidDefinition(
                    "a view cannot be altered, only replaced".into(),
                ));
            }
        }
        let mut fields = schema::from_delta(&self.metadata.schema_string)?.fields().to_vec();
        for column in &alteration.columns {
            for field in schema::from_delta(column)?.fields() {
                let is_present = fields.iter().any(|it| it.name() == field.name());
                if !(is_present && alteration.unless_present.contains(field.name())) {
                    fields.push(field.clone());
                }
            }
        }
        for (name, &has_time_zone) in &alteration.time_zones {
            let field = fields.iter_mut().find(|it| it.name() == name);
            let Some(field) = field.filter(|it| matches!(it.data_type(), DataType::Timestamp(..)))
            else {
                return Err(Error::InvalidDefinition(format!(
                    "there is no timestamp column {name:?}"
                )));
            };
            *field = schema::declared_with_time_zone(Field::clone(field), has_time_zone).into();
        }
        if alteration.options.contains_key("series") {
            for time in fields.iter_mut().filter(|it| self.is_time_of_lines(it.name())) {
                *time = schema::declared_for_lines(Field::clone(time)).into();
            }
        }
        let schema = Schema::new(fields);
        check_columns(&schema)?;
        let mut metadata =
            Metadata { schema_string: schema::to_delta(&schema)?, ..self.metadata() };
        if schema.fields().len() > self.schema.fields().len() {
            self.record_first_columns(&mut metadata, None);
        }
        if !alteration.more_series.is_empty() && self.has_inferred_series() {
            let series = [&self.options.series[..], &alteration.more_series].concat();
            metadata.configuration.insert(format!("{PROPERTY_PREFIX}series"), series.join(","));
        }
        if alteration.options.contains_key("series") {
            metadata.configuration.remove(INFERRED_SERIES);
        }
        if let Some(more) = &alteration.more_tags {
            let tags = BTreeSet::from_iter(self.tags.iter().flatten().chain(more));
            let tags = serde_json::to_string(&tags).expect("it is plain data");
            metadata.configuration.insert(TAGS.to_owned(), tags);
        }
        if let Some(more) = &alteration.more_line_names {
            let names = self.line_names().map_or_else(|| Ok(more.clone()), |it| it.with(more))?;
            metadata.configuration.insert(LINE_NAMES.to_owned(), names.encode());
        } else if let Some(mut names) = self.line_names() {
            let added = &schema.fields()[self.schema.fields().len()..];
            added.iter().for_each(|column| names.free_old_name(column.name()));
            metadata.configuration.insert(LINE_NAMES.to_owned(), names.encode());
        }
        if let Some(key) = &alteration.primary_key {
            if !self.options.primary_key.is_empty() {
                return Err(Error::InvalidDefinition("the table already has a primary key".into()));
            }
            metadata.configuration.remove(KEY_NAME);
            let name = alteration.key_name.clone().map(|name| (KEY_NAME.to_owned(), name));
            metadata.configuration.extend(name);
            metadata.configuration.insert(format!("{PROPERTY_PREFIX}{PRIMARY_KEY}"), key.join(","));
        }
        for (name, value) in &alteration.options {
            let property = format!("{PROPERTY_PREFIX}{name}");
            match value {
                Some(_) if name == PRIMARY_KEY => {
                    let advice = "primary_key: use ALTER TABLE ... ADD PRIMARY KEY";
                    return Err(Error::InvalidDefinition(advice.into()));
                }
                Some(value) => metadata.configuration.insert(property, value.clone()),
                None if OPTIONS.contains(&name.as_str()) => {
                    metadata.configuration.remove(&property)
                }
                None => return Err(no_such_option(name)),
            };
        }
        Definition::try_from(metadata)
    }

    /// The same table, keeping its rows, versions and keys for as long as `other` does.
    pub(crate) fn with_retention_of(&self, other: &Definition) -> Result<Definition> {
        self.with_options_of(other, ["retention", "history", "key_retention"])
    }

    /// The same table, which keeps no row, version or key for less long than `other` does.
    pub(crate) fn keeping_as_long_as(&self, other: &Definition) -> Result<Definition> {
        let [ours, theirs] = [self, other].map(|it| &it.options);
        let shorter = [
            (
                "retention",
                ours.retention.is_some_and(|it| theirs.retention.is_none_or(|theirs| it < theirs)),
            ),
            ("history", ours.history < theirs.history),
            ("key_retention", ours.key_retention < theirs.key_retention),
        ];
        self.with_options_of(other, shorter.into_iter().filter(|it| it.1).map(|it| it.0))
    }

    fn with_options_of(
        &self,
        other: &Definition,
        options: impl IntoIterator<Item = &'static str>,
    ) -> Result<Definition> {
        let mut metadata = self.metadata();
        for property in options.into_iter().map(|option| format!("{PROPERTY_PREFIX}{option}")) {
            match other.metadata.configuration.get(&property) {
                Some(value) => metadata.configuration.insert(property, value.clone()),
                None => metadata.configuration.remove(&property),
            };
        }
        Definition::try_from(metadata)
    }

    /// The columns by which each slice of a tidy file is sorted: the series, then the time.
    pub fn sort_columns(&self) -> Vec<usize> {
        let TableOptions { series, time_column, .. } = &self.options;
        series
            .iter()
            .chain(time_column)
            .filter_map(|name| self.schema.index_of(name).ok())
            .collect()
    }

    /// The time column of `rows` in microseconds. Dates too far off for that are at either extreme.
    pub fn times_micros(&self, rows: &RecordBatch) -> Option<Int64Array> {
        const MICROS_PER_DAY: i64 = 86_400_000_000;
        let times = rows.column_by_name(self.options.time_column.as_ref()?)?;
        Some(match times.as_primitive_opt::<Date32Type>() {
            Some(days) => days.unary(|day| MICROS_PER_DAY.saturating_mul(day.into())),
            None => times.as_primitive::<TimestampMicrosecondType>().reinterpret_cast(),
        })
    }

    /// The table that `metadata` describes, or `None` if it says that there is none.
    pub(crate) fn from_metadata(metadata: &Metadata) -> Result<Option<Arc<Definition>>> {
        if *metadata == Definition::absent() {
            return Ok(None);
        }
        Definition::try_from(metadata.clone()).map(|definition| Some(Arc::new(definition)))
    }

    /// The `metaData` of a table that does not exist.
    pub(crate) fn absent() -> Metadata {
        Metadata {
            id: Uuid::nil(),
            format: Format::parquet(),
            schema_string: schema::PLACEHOLDER.to_owned(),
            partition_columns: Vec::new(),
            configuration: BTreeMap::from([(DROPPED.to_owned(), "true".to_owned())]),
        }
    }

    pub(crate) fn metadata(&self) -> Metadata {
        self.metadata.clone()
    }
}

impl From<Definition> for Metadata {
    fn from(definition: Definition) -> Metadata {
        definition.metadata
    }
}

impl TryFrom<Metadata> for Definition {
    type Error = Error;

    fn try_from(metadata: Metadata) -> Result<Definition> {
        let declared = schema::from_delta(&metadata.schema_string)?;
        let marked = declared.fields().iter().filter(|it| !it.metadata().is_empty());
        let marked = marked.map(|it| (it.name().clone(), Arc::clone(it))).collect();
        // Files and batches have the same schema however a column was declared.
        let unmarked = |it: &Arc<Field>| schema::declared_with_time_zone(Field::clone(it), false);
        let schema = Arc::new(Schema::new(Vec::from_iter(declared.fields().iter().map(unmarked))));
        let options = metadata.configuration.iter().filter_map(|(property, value)| {
            Some((property.strip_prefix(PROPERTY_PREFIX)?.to_owned(), value.clone()))
        });
        let options = TableOptions::parse(&options.collect(), &schema)?;
        let tags = metadata.configuration.get(TAGS).map(|tags| serde_json::from_str(tags));
        let tags: Option<Vec<String>> = tags.transpose().map_err(Error::internal)?;
        if let Some(tag) = tags.iter().flatten().find(|tag| schema.index_of(tag).is_err()) {
            return Err(Error::InvalidDefinition(format!(
                "there is no column for the tag {tag:?}"
            )));
        }
        let stored_schema = with_nanos(&schema, tags.is_some());
        let names = metadata.configuration.get(LINE_NAMES).and_then(|it| LineNames::decode(it));
        let view = metadata.configuration.get(VIEW).map(|view| serde_json::from_str(view));
        let expiries = metadata.configuration.get(EXPIRIES).map(|it| serde_json::from_str(it));
        let shown = Definition {
            expiries: expiries.transpose().map_err(Error::internal)?,
            view: view.transpose().map_err(Error::internal)?,
            id: metadata.id,
            schema,
            options,
            marked,
            tags,
            older_rows: names.and_then(LineNames::older_rows),
            stored_schema,
            mapping: None,
            metadata,
        };
        shown.into_stored()
    }
}

fn with_nanos(schema: &SchemaRef, has_tags: bool) -> SchemaRef {
    if !has_tags {
        return schema.clone();
    }
    let nanos = Arc::new(Field::new(NANOS_COLUMN, DataType::Int16, true));
    Arc::new(Schema::new([&schema.fields()[..], &[nanos]].concat()))
}

/// Whether other Delta readers could not open a table that had `c` in the name of a column.
pub fn is_banned_in_column_name(c: char) -> bool {
    c.is_control() || " ,;{}()=".contains(c)
}

/// Fails if a table could not be created with these columns and `options`.
pub fn check_definition(schema: &Schema, options: &BTreeMap<String, String>) -> Result<()> {
    check_columns(schema)?;
    schema::to_delta(schema)?;
    TableOptions::parse(options, schema).map(drop)
}

/// Refuses too many columns, and names that other Delta readers could not open.
pub fn check_columns(schema: &Schema) -> Result<()> {
    let invalid = |why: String| Err(Error::InvalidDefinition(why));
    if !(1..=MOST_COLUMNS).contains(&schema.fields().len()) {
        return invalid(format!("a table has from 1 to {MOST_COLUMNS} columns"));
    }
    let mut seen = BTreeSet::new();
    for name in schema.fields().iter().map(|field| field.name()) {
        if !(1..=MOST_COLUMN_NAME_BYTES).contains(&name.len())
            || name.contains(is_banned_in_column_name)
        {
            return invalid(format!(
                "column {name:?}: a name has 1 to 255 bytes, and no spaces or any of ,;{{}}()="
            ));
        }
        if name.eq_ignore_ascii_case(NANOS_COLUMN) {
            return invalid(format!("the column name {name:?} is reserved"));
        }
        if !seen.insert(name.to_lowercase()) {
            let is_twice = schema.fields().iter().filter(|it| it.name() == name).count() > 1;
            let how = if is_twice { "" } else { ", apart from case" };
            return invalid(format!("there would be two columns named {name:?}{how}"));
        }
    }
    Ok(())
}
