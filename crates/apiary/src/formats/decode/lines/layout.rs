//! Which column each part of a line goes to.
//!
//! A key keeps the column that it was first given, and no other key may use that. Its bucket and the spelling
//! of its measurement count as two more tags of a line, but they get columns only when a table meets a second
//! bucket or spelling. The rows of the first have NULL there, so most tables never have those columns.
//!
//! There are two exceptions, both so that a sensor's readings go on to the column that has its earlier ones. A renamed
//! column takes a key for each name that it has had. A text column that format 1 made takes every spelling, as it did then.
//! But a field gets a column of its own once a line shows that it differs from the one with which it shares.

use std::collections::BTreeMap;

use apiary_table::{
    Alteration, DEFAULT_TIME_COLUMN, Definition, LineKey, LineNames, MOST_COLUMN_NAME_BYTES,
    MOST_COLUMNS, NANOS_COLUMN, OlderTable,
};
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};

use super::ByName;
use super::names::{column_name, folded};
use super::syntax::{Line, Value};
use crate::formats::decode::Flaw;

const BUCKET_COLUMN: &str = "_bucket";
const MEASUREMENT_COLUMN: &str = "_measurement";
/// Keys that would have the same column are numbered up to this.
const MOST_SPELLINGS: usize = 64;

/// The columns of a table, with those that the lines so far need it to gain.
#[derive(Debug)]
pub struct Layout {
    columns: Vec<Field>,
    /// How many of them the table has already.
    existing: usize,
    time: usize,
    by_folded_name: ByName<usize>,
    /// The names that columns have lost, folded. Each has its column, and how it was spelt.
    by_former_name: ByName<(usize, String)>,
    /// For each column, the key that has it.
    owners: Vec<Option<LineKey>>,
    tags: ByName<usize>,
    fields: ByName<usize>,
    /// For the bucket, and for the measurement.
    origins: [Origin; 2],
    /// The keys that the table does not know yet, each with its column, in the order in which they came.
    new_keys: Vec<(LineKey, usize)>,
    /// The columns before this one were made by lines whose spelling only their names record.
    self_named: usize,
    /// Those of them that were made for tags.
    older_tags: Vec<String>,
    primary_key: Vec<String>,
    /// Whether some column may take several keys.
    has_aliases: bool,
    lacks_tags: bool,
    /// Whether the times go to a column such as `"Time"`, which the table has to be told.
    lacks_time_option: bool,
}

/// How a table records either the bucket of its lines or the spelling of their measurement.
#[derive(Debug, Default)]
struct Origin {
    /// The value that NULL stands for.
    first: Option<String>,
    is_first_new: bool,
    column: Option<usize>,
}

/// The columns for the parts of one line. One of these is used for line after line.
#[derive(Default)]
pub(super) struct Places {
    /// For the bucket and the measurement, unless they are not stored.
    pub(super) origins: [Option<usize>; 2],
    pub(super) tags: Vec<usize>,
    pub(super) fields: Vec<usize>,
}

/// A layout as it was before a line that may prove to be bad.
pub(super) struct Savepoint {
    columns: usize,
    new_keys: usize,
    has_first: [bool; 2],
}

impl Layout {
    /// The layout of `table`, or of one that is still to be made.
    pub fn of(table: Option<&Definition>) -> Result<Layout, Flaw> {
        let table = table.map(Definition::shown);
        let columns = table.iter().flat_map(|table| table.schema.fields());
        let columns = Vec::from_iter(columns.map(|column| Field::clone(column)));
        let existing = columns.len();
        let names = table.and_then(Definition::line_names);
        let older_columns =
            names.as_ref().map_or(existing, |it| it.older.map_or(0, |it| it.columns));
        let names = names.unwrap_or_default();
        let time_option = table.and_then(|table| table.options.time_column.as_deref());
        let primary_key = table.map(|table| table.options.primary_key.clone()).unwrap_or_default();
        let of_format_1 = table.filter(|it| it.has_inferred_series() && older_columns > 0);
        let former_names = table.into_iter().flat_map(Definition::former_names);
        let mut layout = Layout {
            by_folded_name: columns.iter().map(|it| folded(it.name()).into()).zip(0..).collect(),
            by_former_name: former_names
                .map(|(name, at)| (folded(&name).into(), (at, name)))
                .collect(),
            owners: vec![None; existing],
            columns,
            existing,
            time: 0,
            tags: ByName::default(),
            fields: ByName::default(),
            origins: [names.bucket, names.measurement]
                .map(|first| Origin { first, ..Origin::default() }),
            new_keys: Vec::new(),
            self_named: of_format_1.map_or(0, |_| older_columns),
            older_tags: of_format_1.map(|it| it.options.series.clone()).unwrap_or_default(),
            lacks_tags: table.is_none_or(|table| table.tags().is_none()),
            lacks_time_option: false,
            has_aliases: !names.aliases.is_empty(),
            primary_key,
        };
        for (column, key) in names.aliases.into_iter().chain(names.columns) {
            let column = layout.by_folded_name.get(&*folded(&column));
            layout.enter(&key, *column.ok_or_else(|| Flaw::new("the table lacks a column"))?);
        }

        let time_column = time_option.unwrap_or(DEFAULT_TIME_COLUMN);
        let micros = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
        let renamed = layout.by_former_name.get(time_column).map(|(column, _)| column);
        let renamed = renamed.filter(|&&it| *layout.columns[it].data_type() == micros);
        layout.time = match layout.by_folded_name.get(&*folded(time_column)).or(renamed) {
            Some(&column) => column,
            None => layout.add_column(Field::new(time_column, micros, table.is_some()))?,
        };
        if !matches!(layout.columns[layout.time].data_type(), DataType::Timestamp(..)) {
            return Err(Flaw::new("the times of points need a TIMESTAMP").in_column(time_column));
        }
        layout.lacks_time_option =
            layout.primary_key.is_empty() && layout.columns[layout.time].name() != time_column;
        Ok(layout)
    }

    /// Whether the table can take the lines so far as it is.
    pub fn needs_no_change(&self) -> bool {
        self.columns.len() == self.existing
            && self.new_keys.is_empty()
            && !(self.lacks_tags || self.lacks_time_option)
            && !self.origins.iter().any(|origin| origin.is_first_new)
    }

    /// Each stored column of `table` whose key format 1 would have put into an older one, with that one.
    pub fn parted_columns(table: &Definition) -> Vec<(usize, usize)> {
        let older =
            table.line_names().and_then(|it| it.older).filter(|it| it.last_micros.is_some());
        let Some((older, layout)) =
            older.and_then(|it| Some((it.columns, Layout::of(Some(table)).ok()?)))
        else {
            return Vec::new();
        };
        let keys = layout.tags.iter().chain(&layout.fields).filter(|(_, own)| **own >= older);
        let pairs = keys.filter_map(|(key, &own)| Some((own, layout.column_called(key)?.0)));
        let pairs =
            pairs.filter(|&(own, shared)| shared < older && layout.columns[own].is_nullable());
        let stored = |place| table.stored_place(place);
        pairs.map(|(own, shared)| (stored(own), stored(shared))).collect()
    }

    /// The columns that the table will have.
    pub fn schema(&self) -> Schema {
        Schema::new(self.columns.clone())
    }

    /// The options of a table that is made for these lines.
    pub fn options(&self) -> BTreeMap<String, String> {
        let series = Vec::from_iter(self.new_tags()).join(",");
        let options = [("time_column", self.columns[self.time].name().clone()), ("series", series)];
        options.map(|(name, value)| (name.to_owned(), value)).into()
    }

    /// The names that the table has to record.
    pub fn new_names(&self) -> LineNames {
        let [bucket, measurement] =
            self.origins.each_ref().map(|it| it.first.clone().filter(|_| it.is_first_new));
        let named = |(key, at): &(LineKey, usize)| (self.columns[*at].name().clone(), key.clone());
        let columns = self.new_keys.iter().map(named).collect();
        LineNames { bucket, measurement, columns, ..LineNames::default() }
    }

    /// What an existing table must undergo to take these lines. It is as `older` says now, which is recorded if
    /// these are its first names.
    pub fn alteration(&self, older: OlderTable) -> apiary_table::Result<Alteration> {
        let tags = Vec::from_iter(self.new_tags());
        let mut alteration = Alteration::default()
            .add_line_names(LineNames { older: Some(older), ..self.new_names() });
        if self.lacks_time_option {
            alteration = alteration.set_option("time_column", Some(self.columns[self.time].name()));
        }
        for column in &self.columns[self.existing..] {
            alteration = match tags.contains(column.name()) {
                true => alteration.add_series_column(column)?,
                false => alteration.add_column(column)?,
            };
        }
        Ok(alteration.add_tags(tags))
    }

    fn new_tags(&self) -> impl Iterator<Item = String> {
        let tags = self.new_keys.iter().filter(|(key, _)| !matches!(key, LineKey::Field(_)));
        tags.map(|(_, column)| self.columns[*column].name().clone())
    }

    /// A column that joined the primary key later is still nullable in the schema.
    pub(super) fn is_required(&self, column: usize) -> bool {
        let column = &self.columns[column];
        !column.is_nullable() || self.primary_key.contains(column.name())
    }

    pub(super) fn time(&self) -> usize {
        self.time
    }

    pub(super) fn columns(&self) -> &[Field] {
        &self.columns
    }

    /// Whether the table does not have this column yet, so that its type is still open.
    pub(super) fn is_new(&self, column: usize) -> bool {
        column >= self.existing
    }

    pub(super) fn set_type(&mut self, column: usize, data_type: DataType) {
        assert!(self.is_new(column));
        self.columns[column].set_data_type(data_type);
    }

    /// Finds the columns for a line, and adds those that it lacks.
    pub(super) fn place(
        &mut self,
        line: &Line,
        bucket: Option<&str>,
        places: &mut Places,
    ) -> Result<(), Flaw> {
        places.tags.clear();
        places.fields.clear();
        for (key, _) in &line.tags {
            places.tags.push(match self.tags.get(&**key) {
                Some(&column) => column,
                None => self.place_key(LineKey::Tag(key.to_string()), key, DataType::Utf8, line)?,
            });
        }
        for (key, value) in &line.fields {
            places.fields.push(match self.fields.get(&**key) {
                Some(&column) => column,
                None => {
                    self.place_key(LineKey::Field(key.to_string()), key, type_of(value), line)?
                }
            });
        }
        if self.has_aliases || !self.by_former_name.is_empty() {
            self.part_fields(line, &mut places.fields)?;
        }
        places.origins = [
            self.place_origin(LineKey::Bucket, BUCKET_COLUMN, bucket)?,
            self.place_origin(LineKey::Measurement, MEASUREMENT_COLUMN, Some(&line.measurement))?,
        ];
        Ok(())
    }

    /// Moves each field of `line` that would lose its value to another's, or the reverse, unless it owns the column.
    fn part_fields(&mut self, line: &Line, places: &mut [usize]) -> Result<(), Flaw> {
        for (at, (key, value)) in line.fields.iter().enumerate() {
            let column = places[at];
            let is_owner = matches!(&self.owners[column], Some(LineKey::Field(it)) if it == key);
            let mut beside = line.fields.iter().zip(&*places).filter(|it| *it.1 == column);
            if !is_owner && beside.any(|((other, its), _)| other != key && its != value) {
                let name = self.unused_name(&column_name(key))?;
                let own = self.add_column(Field::new(name, type_of(value), true))?;
                self.give(own, LineKey::Field(key.to_string()));
                let repeats = places.iter_mut().zip(&line.fields).filter(|it| it.1.0 == *key);
                repeats.for_each(|(place, _)| *place = own);
            }
        }
        Ok(())
    }

    fn place_origin(
        &mut self,
        key: LineKey,
        name: &str,
        value: Option<&str>,
    ) -> Result<Option<usize>, Flaw> {
        // A primary key alone says which rows are one. These columns have a use only as part of it.
        if !self.primary_key.is_empty() {
            let is_in_key = self.primary_key.iter().any(|column| column == name);
            let is_wanted = is_in_key && value.is_some() && !self.tags.contains_key(name);
            return Ok(is_wanted.then(|| self.by_folded_name[name]));
        }
        let (origin, Some(value)) = (self.origin(&key), value) else { return Ok(None) };
        match (&origin.first, origin.column) {
            (None, _) => {
                (origin.first, origin.is_first_new) = (Some(value.to_owned()), true);
                Ok(None)
            }
            (Some(first), _) if first == value => Ok(None),
            (Some(_), Some(column)) => Ok(Some(column)),
            (Some(_), None) => self.add_key(key, name, DataType::Utf8).map(Some),
        }
    }

    fn origin(&mut self, key: &LineKey) -> &mut Origin {
        &mut self.origins[usize::from(*key == LineKey::Measurement)]
    }

    /// The column that is called `name` in any case, or was before a rename, and how it spelt that.
    fn column_called(&self, name: &str) -> Option<(usize, &str)> {
        let present = self.by_folded_name.get(&*folded(name));
        let present = present.map(|&column| (column, &**self.columns[column].name()));
        let former = self.by_former_name.get(&*folded(name)).map(|(column, it)| (*column, &**it));
        // A column that was added under a name that another had lost is meant to take its place.
        present
            .filter(|it| !self.is_renamed(it.0))
            .or(former)
            .or(present)
            .filter(|it| it.0 != self.time)
    }

    fn is_renamed(&self, column: usize) -> bool {
        self.by_former_name.values().any(|it| it.0 == column)
    }

    /// Finds a column for a key of `line` that the table has not recorded.
    #[cold]
    fn place_key(
        &mut self,
        key: LineKey,
        spelling: &str,
        kind: DataType,
        line: &Line,
    ) -> Result<usize, Flaw> {
        let keys = line.tags.iter().map(|it| &it.0).chain(line.fields.iter().map(|it| &it.0));
        let may_be_shared = self.self_named > 0 || !self.by_former_name.is_empty();
        let is_alone =
            |_: &_| may_be_shared && keys.filter(|it| folded(it) == folded(spelling)).count() == 1;
        let Some((column, name)) = self.column_called(spelling).filter(is_alone) else {
            return self.add_key(key, spelling, kind);
        };
        let is_older_text = column < self.self_named
            && kind == DataType::Utf8
            && *self.columns[column].data_type() == kind;
        match (&self.owners[column], &key) {
            (Some(LineKey::Tag(owner)), LineKey::Tag(_))
            | (Some(LineKey::Field(owner)), LineKey::Field(_))
                if is_older_text
                    || self.is_renamed(column) && folded(owner) != folded(spelling) =>
            {
                Ok(column)
            }
            (Some(LineKey::Tag(_)), _) if is_older_text => Ok(column),
            (None, _) if is_older_text => {
                let is_tag = matches!(key, LineKey::Tag(_))
                    || self.older_tags.contains(self.columns[column].name());
                let key = if is_tag { LineKey::Tag } else { LineKey::Field }(name.to_owned());
                Ok(self.give(column, key))
            }
            _ => self.add_key(key, spelling, kind),
        }
    }

    /// Gives a column of its own to a key that has none.
    fn add_key(&mut self, key: LineKey, spelling: &str, kind: DataType) -> Result<usize, Flaw> {
        let name = column_name(spelling);
        if name == *self.columns[self.time].name() {
            return Err(Flaw::repeated_column(&name));
        }
        let is_free = |&(column, its_name): &(usize, &str)| {
            self.owners[column].is_none() && (column >= self.self_named || its_name == name)
        };
        let column = match self.column_called(&name).filter(is_free) {
            Some((column, _)) => column,
            None => self.add_column(Field::new(self.unused_name(&name)?, kind, true))?,
        };
        Ok(self.give(column, key))
    }

    fn give(&mut self, column: usize, key: LineKey) -> usize {
        self.enter(&key, column);
        self.new_keys.push((key, column));
        column
    }

    /// `name`, or else `name_2`, and so on.
    fn unused_name(&self, name: &str) -> Result<String, Flaw> {
        let is_unused = |name: &String| {
            let name = folded(name);
            !self.by_folded_name.contains_key(&*name) && name != NANOS_COLUMN
        };
        let numbered = (2..=MOST_SPELLINGS).map(|number| format!("{name}_{number}"));
        [name.to_owned()].into_iter().chain(numbered).find(is_unused).ok_or_else(|| {
            Flaw::new(format!("a name may have {MOST_SPELLINGS} spellings")).in_column(name)
        })
    }

    fn add_column(&mut self, column: Field) -> Result<usize, Flaw> {
        let refuse = |problem: String| Err(Flaw::new(problem).in_column(column.name()));
        if self.columns.len() >= MOST_COLUMNS {
            return refuse(format!("a table has at most {MOST_COLUMNS} columns"));
        }
        if column.name().len() > MOST_COLUMN_NAME_BYTES {
            return refuse(format!("a name has at most {MOST_COLUMN_NAME_BYTES} bytes"));
        }
        self.by_folded_name.insert(folded(column.name()).into(), self.columns.len());
        self.columns.push(column);
        self.owners.push(None);
        Ok(self.columns.len() - 1)
    }

    fn enter(&mut self, key: &LineKey, column: usize) {
        self.owners[column] = Some(key.clone());
        match key {
            LineKey::Tag(spelling) => self.tags.insert(spelling.clone(), column),
            LineKey::Field(spelling) => self.fields.insert(spelling.clone(), column),
            LineKey::Bucket | LineKey::Measurement => self.origin(key).column.replace(column),
        };
    }

    pub(super) fn savepoint(&self) -> Savepoint {
        let has_first = self.origins.each_ref().map(|origin| origin.first.is_some());
        Savepoint { columns: self.columns.len(), new_keys: self.new_keys.len(), has_first }
    }

    /// Forgets what has been added since `savepoint`, so that a bad line changes no table.
    pub(super) fn roll_back(&mut self, savepoint: Savepoint) {
        for (key, column) in self.new_keys.split_off(savepoint.new_keys) {
            self.owners[column] = None;
            match &key {
                LineKey::Tag(spelling) => self.tags.remove(spelling),
                LineKey::Field(spelling) => self.fields.remove(spelling),
                LineKey::Bucket | LineKey::Measurement => self.origin(&key).column.take(),
            };
        }
        for column in self.columns.split_off(savepoint.columns) {
            self.by_folded_name.remove(&*folded(column.name()));
        }
        self.owners.truncate(savepoint.columns);
        for (origin, had_first) in self.origins.iter_mut().zip(savepoint.has_first) {
            if !had_first {
                (origin.first, origin.is_first_new) = (None, false);
            }
        }
    }
}

fn type_of(value: &Value) -> DataType {
    match value {
        Value::Float(_) => DataType::Float64,
        Value::Signed(_) => DataType::Int64,
        // Delta has no unsigned integers.
        Value::Unsigned(_) => DataType::Decimal128(20, 0),
        Value::Text(_) => DataType::Utf8,
        Value::Boolean(_) => DataType::Boolean,
    }
}
