//! Which columns of a file say when and where its rows were read. The others are its readings.

use std::collections::HashSet;

use anyhow::Result;
use arrow::array::{Array, AsArray, RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use arrow::row::{RowConverter, Rows, SortField};

/// Of so many columns of whole numbers, those with the fewest values, one or two may number the sensors.
const MOST_CANDIDATES: usize = 6;

pub(super) struct Sensors {
    times: Vec<usize>,
    names: Vec<usize>,
    /// Whether no sensor has two different rows of one time.
    pub(super) is_key: bool,
    /// Whether more tells them apart than numbers that never vary.
    pub(super) are_named: bool,
}

impl Sensors {
    /// Those of some `rows`, whose table has this `series`.
    pub(super) fn of(rows: &RecordBatch, series: &[String]) -> Result<Sensors> {
        let kinds = |columns: &[usize]| {
            anyhow::Ok(HashSet::<_>::from_iter(&comparable(rows, columns)?).len())
        };
        let (field, all) = (|at| rows.schema_ref().field(at), 0..rows.num_columns());
        let used = Vec::from_iter(all.filter(|at| rows.column(*at).null_count() < rows.num_rows()));
        let (times, others): (Vec<_>, Vec<_>) =
            used.iter().partition(|at| field(**at).data_type().is_temporal());
        let repeats_times = kinds(&times)? < rows.num_rows();
        let (mut names, mut numbers) = (Vec::new(), Vec::new());
        for &at in &others {
            let data_type = field(at).data_type();
            // A text is a reading if it is ever blank, or varies though no time comes twice.
            let texts = rows.column(at).as_string_opt::<i32>();
            let may_name = texts.is_some_and(|it| it.iter().all(|it| !it.unwrap_or("").is_empty()));
            if series.contains(field(at).name())
                || may_name && (repeats_times || kinds(&[at])? == 1)
            {
                names.push(at);
            } else if data_type.is_integer() {
                numbers.push((kinds(&[at])?, at));
            }
        }
        numbers.sort();
        let (constant, varying) = numbers.split_at(numbers.partition_point(|it| it.0 == 1));
        let varying = Vec::from_iter(varying.iter().take(MOST_CANDIDATES).map(|it| it.1));
        let pairs = (0..varying.len()).flat_map(|one| (0..one).map(move |other| (one, other)));
        let mut choices = vec![vec![]];
        choices.extend(varying.iter().map(|at| vec![*at]));
        choices.extend(pairs.map(|(one, other)| vec![varying[one], varying[other]]));
        choices.retain(|it| names.len() + it.len() < others.len());
        let (different, mut is_key) = (kinds(&used)?, false);
        for choice in choices {
            is_key = kinds(&[&times[..], &names, &choice].concat())? == different;
            if is_key {
                names.extend(choice);
                break;
            }
        }
        let are_named = !names.is_empty();
        // A number that never varies names the sensor too, unless it is the only reading.
        if others.len() > names.len() + 1 {
            names.extend(constant.iter().map(|it| it.1));
        }
        Ok(Sensors { times, names, is_key, are_named })
    }

    /// The same, but a column that is 0 in all `rows` is a reading, as of a gauge on a dry day.
    pub(super) fn maybe_idle(mut self, rows: &RecordBatch, series: &[String]) -> Sensors {
        self.names.retain(|at| {
            let values = rows.column(*at);
            let numbers =
                cast(values, &DataType::Int64).ok().filter(|_| values.data_type().is_integer());
            let is_idle = numbers
                .is_some_and(|it| it.as_primitive::<Int64Type>().iter().all(|it| it == Some(0)));
            !is_idle || series.contains(rows.schema_ref().field(*at).name())
        });
        self
    }

    /// The columns that say when and where.
    pub(super) fn columns(&self) -> Vec<usize> {
        [&self.times[..], &self.names].concat()
    }

    /// The sensor of each of `rows`.
    pub(super) fn of_each(&self, rows: &RecordBatch) -> Result<Rows> {
        comparable(rows, &self.names)
    }
}

/// Some `columns` of `rows`. Without any, all rows are equal.
fn comparable(rows: &RecordBatch, columns: &[usize]) -> Result<Rows> {
    let mut columns = Vec::from_iter(columns.iter().map(|at| rows.column(*at).clone()));
    columns.push(new_null_array(&DataType::Int8, rows.num_rows()));
    let fields = columns.iter().map(|it| SortField::new(it.data_type().clone()));
    Ok(RowConverter::new(fields.collect())?.convert_columns(&columns)?)
}
