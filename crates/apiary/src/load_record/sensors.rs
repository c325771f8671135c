//! Which columns of a file seem to say when and where its rows were read. The others are its readings.
//!
//! This serves only `--only-new`, and only to find rows that it must ask about.

use std::collections::HashSet;

use anyhow::Result;
use arrow::array::{Array, AsArray, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::filter_record_batch;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, Rows, SortField};

use super::overlap::times_of;
use super::stored::Stored;

/// Of so many columns of whole numbers, those with the fewest values, one or two may number the sensors.
const MOST_CANDIDATES: usize = 6;

struct Sensors {
    times: Vec<usize>,
    names: Vec<usize>,
    /// Whether no sensor has two different rows of one time.
    is_key: bool,
}

impl Sensors {
    /// Those of some `rows`, whose table has this `series`.
    fn of(rows: &RecordBatch, series: &[String]) -> Result<Sensors> {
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
        // A number that never varies names the sensor too, unless it is the only reading.
        if others.len() > names.len() + 1 {
            names.extend(constant.iter().map(|it| it.1));
        }
        Ok(Sensors { times, names, is_key })
    }

    /// The columns that say when and where.
    fn columns(&self) -> Vec<usize> {
        [&self.times[..], &self.names].concat()
    }
}

/// For each of `rows`, whether it is among those that `are_new`, and the table has a row of its time and sensor. None
/// has in a log of events, where a sensor has several rows of one time.
pub(crate) fn has_rivals(
    rows: &RecordBatch,
    are_new: &BooleanArray,
    table: &mut Stored,
) -> Result<Vec<bool>> {
    if are_new.has_true() && times_of(rows)?.is_some() {
        let sensors = Sensors::of(rows, &table.facts.series)?;
        if sensors.is_key {
            let key = rows.schema_ref().project(&sensors.columns())?;
            let new = filter_record_batch(rows, are_new)?;
            let mut rivals =
                table.has_like(&new, |it| key.index_of(it.name()).is_ok())?.into_iter();
            return Ok(are_new
                .values()
                .iter()
                .map(|it| it && rivals.next() == Some(true))
                .collect());
        }
    }
    Ok(vec![false; rows.num_rows()])
}

/// Whether the table has more rows of the times and sensors of `rows` than those.
pub(crate) fn has_neighbour(rows: &RecordBatch, table: &mut Stored) -> Result<bool> {
    let columns = Sensors::of(rows, &table.facts.series)?.columns();
    Ok(times_of(rows)?.is_some()
        && table.has_more_of(rows, [Ok(rows.clone())].into_iter(), &columns)?)
}

/// Some `columns` of `rows`. Without any, all rows are equal.
fn comparable(rows: &RecordBatch, columns: &[usize]) -> Result<Rows> {
    let mut columns = Vec::from_iter(columns.iter().map(|at| rows.column(*at).clone()));
    columns.push(new_null_array(&DataType::Int8, rows.num_rows()));
    let fields = columns.iter().map(|it| SortField::new(it.data_type().clone()));
    Ok(RowConverter::new(fields.collect())?.convert_columns(&columns)?)
}
