//! Decoding a column of a [series copy](apiary_table::series_copy), a page at a time.

use std::ops::Range;
use std::sync::Arc;

use apiary_table::series_copy::{Index, Page, decode_dictionary, decode_page};
use arrow::datatypes::DataType;
use bytes::Bytes;

use super::pages::LastDictionary;
use crate::scan::reader::Cause;
use crate::scan::vector::{Dictionary, Vector};
use crate::scan::{Runs, one_nan};

const INVALID: &str = "its copy by series has an invalid page";

pub(in crate::scan) struct Packed {
    index: Arc<Index>,
    column: usize,
    data_type: DataType,
    /// What has been fetched of the copy, in order.
    chunks: Arc<[(Range<u64>, Bytes)]>,
    last_dictionary: Arc<LastDictionary>,
    /// That of the share which `page` is in, once it has been needed.
    dictionary: Option<Arc<Dictionary>>,
    page: usize,
    /// Those of `page`.
    rows: Range<usize>,
    decoded: Option<Vector>,
}

impl Packed {
    pub(super) fn new(
        (index, column): (&Arc<Index>, usize),
        data_type: &DataType,
        chunks: &Arc<[(Range<u64>, Bytes)]>,
        last_dictionary: &Arc<LastDictionary>,
    ) -> Packed {
        Packed {
            index: Arc::clone(index),
            column,
            data_type: data_type.clone(),
            chunks: Arc::clone(chunks),
            last_dictionary: Arc::clone(last_dictionary),
            dictionary: None,
            page: 0,
            rows: 0..0,
            decoded: None,
        }
    }

    /// Moves on to the page that has `row`, and returns where that ends.
    pub(super) fn seek(&mut self, row: usize) -> usize {
        if row >= self.rows.end {
            let page = self.index.page_with(row);
            if self.index.share_of(page) != self.index.share_of(self.page) {
                self.dictionary = None;
            }
            (self.page, self.rows, self.decoded) = (page, self.index.rows_of(page..page + 1), None);
        }
        self.rows.end
    }

    /// Some `rows` of the page at hand.
    pub(super) fn read(&mut self, rows: Range<usize>) -> Result<Vector, Cause> {
        let page = match self.decoded.take() {
            Some(page) => page,
            None => self.decode()?,
        };
        let (first, count) = (rows.start - self.rows.start, rows.len());
        Ok(match &*self.decoded.insert(page) {
            whole if rows == self.rows => whole.clone(),
            Vector::Plain(values) => Vector::Plain(values.slice(first, count)),
            Vector::Keys(dictionary, keys) => {
                Vector::Keys(Arc::clone(dictionary), keys.slice(first, count))
            }
            Vector::Runs(dictionary, keys, runs) => {
                let before = runs.ranges().take_while(|run| run.end <= first).count();
                let own = runs.ranges().skip(before).take_while(|run| run.start < first + count);
                let ends = Vec::from_iter(own.map(|run| count.min(run.end - first) as u32));
                let keys = keys.slice(before, ends.len());
                Vector::Runs(Arc::clone(dictionary), keys, Runs::ending_at(ends))
            }
        })
    }

    fn decode(&mut self) -> Result<Vector, Cause> {
        let page = self.block(self.index.page_range(self.column, self.page))?;
        Ok(match decode_page(page, self.rows.len(), &self.data_type).ok_or(INVALID)? {
            Page::Runs(keys, ends) => {
                Vector::Runs(self.dictionary()?, keys.into(), Runs::ending_at(ends))
            }
            Page::Keys(keys) => Vector::Keys(self.dictionary()?, keys.into()),
            Page::Values(values) => Vector::Plain(one_nan(values)),
        })
    }

    fn dictionary(&mut self) -> Result<Arc<Dictionary>, Cause> {
        if let Some(dictionary) = &self.dictionary {
            return Ok(Arc::clone(dictionary));
        }
        let share = self.index.share_of(self.page);
        let stored = self.block(self.index.dictionary_range(self.column, share))?;
        let dictionary = self.last_dictionary.get_or_decode(stored, || {
            let entries = decode_dictionary(stored, &self.data_type).ok_or(INVALID)?;
            Ok(Dictionary::new(one_nan(entries))?)
        })?;
        Ok(Arc::clone(self.dictionary.insert(dictionary)))
    }

    fn block(&self, range: Range<u64>) -> Result<&[u8], Cause> {
        let chunk = self.chunks.get(self.chunks.partition_point(|(it, _)| it.end <= range.start));
        let block = chunk.and_then(|(held, bytes)| {
            let start = range.start.checked_sub(held.start)?;
            bytes.get(start as usize..(range.end - held.start) as usize)
        });
        Ok(Index::body(block.ok_or(INVALID)?))
    }
}
