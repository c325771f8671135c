//! `count(DISTINCT text)`, in memory that follows the number of values.
//!
//! DataFusion's accumulator begins with a table for hundreds of values, and does not declare it. There is
//! one for each group, so the sensors of each minute of a month took most of a gigabyte.

use arrow::array::{Array, ArrayRef, AsArray, StringBuilder};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{HashSet, Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

/// Its state is the same as DataFusion's: a list of the values.
#[derive(Debug)]
pub(super) struct DistinctTexts {
    data_type: DataType,
    seen: HashSet<Box<str>>,
    text_bytes: usize,
}

impl DistinctTexts {
    pub(super) fn new(data_type: &DataType) -> DistinctTexts {
        DistinctTexts { data_type: data_type.clone(), seen: HashSet::default(), text_bytes: 0 }
    }

    fn add<'a>(&mut self, texts: impl Iterator<Item = Option<&'a str>>) {
        let mut last = None;
        for text in texts.flatten() {
            // Rows are stored by series, so most are like the one before.
            if last.replace(text) != Some(text) && !self.seen.contains(text) {
                self.text_bytes += text.len();
                self.seen.insert(text.into());
            }
        }
    }

    fn add_all(&mut self, texts: &dyn Array) {
        match texts.data_type() {
            DataType::Utf8View => self.add(texts.as_string_view().iter()),
            DataType::LargeUtf8 => self.add(texts.as_string::<i64>().iter()),
            _ => self.add(texts.as_string::<i32>().iter()),
        }
    }
}

impl Accumulator for DistinctTexts {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add_all(&values[0]);
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().for_each(|texts| self.add_all(&texts));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        // By way of plain strings, since a builder of views begins with a block of 8 KiB.
        let mut texts = StringBuilder::with_capacity(self.seen.len(), self.text_bytes);
        self.seen.iter().for_each(|text| texts.append_value(text));
        let texts = cast(&texts.finish(), &self.data_type)?;
        Ok(vec![SingleRowListArrayBuilder::new(texts).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Int64(Some(self.seen.len() as i64)))
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.seen.capacity() * (size_of::<Box<str>>() + 1) + self.text_bytes
    }
}
