//! Encoding a column of text: as keys until its dictionary is full, and then as it is.

use std::hash::BuildHasher;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use hashbrown::HashTable;
use parquet::basic::Encoding;
use parquet::data_type::ByteArray;
use parquet::errors::Result;
use parquet::file::properties::WriterProperties;
use parquet::file::statistics::{Statistics, ValueStatistics};

use super::chunk::{Chunk, Compressor, Entries, PageFacts};
use super::{Encoder, RowGroup, packing};

/// A longer bound is cut short, and is then not exact.
const BOUND_BYTES: usize = 64;

pub(super) struct Text {
    chunk: Chunk,
    dictionary: Option<Dictionary>,
    /// Whether the page in hand has `keys`, or `plain` values.
    is_keyed: bool,
    keys: Vec<u32>,
    plain: Vec<u8>,
    most_plain_bytes: usize,
    page_text_bytes: usize,
    /// If there is no index, these leave out the values that earlier pages had.
    page_bounds: Bounds,
    bounds: Bounds,
}

#[derive(Default)]
struct Dictionary {
    /// The entries, in `PLAIN`.
    plain: Vec<u8>,
    most_bytes: usize,
    /// The key of each entry, and where its text is.
    entries: HashTable<(u32, Range<u32>)>,
    hasher: foldhash::fast::RandomState,
}

impl Dictionary {
    /// Also says whether it is new.
    fn key_of(&mut self, value: &[u8]) -> (u32, bool) {
        let Dictionary { plain, entries, hasher, .. } = self;
        let span = |(_, span): &(u32, Range<u32>)| span.start as usize..span.end as usize;
        let hash = hasher.hash_one(value);
        if let Some((key, _)) = entries.find(hash, |entry| plain[span(entry)] == *value) {
            return (*key, false);
        }
        push_plain(value, plain);
        let (key, end) = (entries.len() as u32, plain.len() as u32);
        let entry = (key, end - value.len() as u32..end);
        entries.insert_unique(hash, entry, |entry| hasher.hash_one(&plain[span(entry)]));
        (key, true)
    }
}

fn push_plain(value: &[u8], output: &mut Vec<u8>) {
    output.extend((value.len() as u32).to_le_bytes());
    output.extend(value);
}

#[derive(Default)]
struct Bounds(Option<(String, String)>);

impl Bounds {
    fn include(&mut self, value: &str) {
        // What lies further on changes neither the shortened bounds, nor that they are not exact.
        let value = &value[..value.floor_char_boundary(2 * BOUND_BYTES)];
        match &mut self.0 {
            None => self.0 = Some((value.to_owned(), value.to_owned())),
            Some((least, _)) if value < least.as_str() => value.clone_into(least),
            Some((_, greatest)) if value > greatest.as_str() => value.clone_into(greatest),
            Some(_) => {}
        }
    }

    /// Short texts that are no greater than the least, and no less than the greatest.
    fn shortened(&self) -> Option<(Vec<u8>, Vec<u8>)> {
        let (least, greatest) = self.0.as_ref()?;
        let start = |text: &str| text[..text.floor_char_boundary(BOUND_BYTES)].to_owned();
        let mut above = start(greatest);
        while above.len() < greatest.len() {
            let Some(last) = above.pop() else {
                return Some((start(least).into(), greatest.clone().into()));
            };
            if let Some(next) = (last..=char::MAX).nth(1) {
                above.push(next);
                break;
            }
        }
        Some((start(least).into(), above.into()))
    }
}

impl Text {
    pub(super) fn boxed(chunk: Chunk, properties: &WriterProperties) -> Box<dyn Encoder> {
        let path = chunk.column.path();
        let most_bytes = properties.column_dictionary_page_size_limit(path);
        let is_keyed = properties.dictionary_enabled(path);
        Box::new(Text {
            dictionary: is_keyed.then(|| Dictionary { most_bytes, ..Dictionary::default() }),
            is_keyed,
            keys: Vec::new(),
            plain: Vec::new(),
            most_plain_bytes: properties.column_data_page_size_limit(path),
            page_text_bytes: 0,
            page_bounds: Bounds::default(),
            bounds: Bounds::default(),
            chunk,
        })
    }

    /// Adds values to the page in hand until it is full of bytes. Returns how many it took.
    fn push<'a>(&mut self, values: impl Iterator<Item = Option<&'a str>>) -> usize {
        let (has_index, has_statistics) = (self.chunk.has_index(), self.chunk.has_statistics());
        let (mut taken, mut last) = (0, None);
        for value in values {
            taken += 1;
            let Some(value) = value else { continue };
            self.page_text_bytes += value.len();
            // A sorted file has long runs of one series.
            if let Some((_, key)) = last.filter(|&(text, _)| text == value) {
                self.keys.push(key);
                continue;
            }
            let mut is_new = true;
            if let Some(dictionary) = self.dictionary.as_mut().filter(|_| self.is_keyed) {
                let key;
                (key, is_new) = dictionary.key_of(value.as_bytes());
                self.keys.push(key);
                last = Some((value, key));
            } else {
                push_plain(value.as_bytes(), &mut self.plain);
            }
            if has_index || has_statistics && is_new {
                self.page_bounds.include(value);
            }
            if is_new && self.is_full() {
                break;
            }
        }
        taken
    }

    fn is_full(&self) -> bool {
        match &self.dictionary {
            Some(dictionary) if self.is_keyed => dictionary.plain.len() >= dictionary.most_bytes,
            _ => self.plain.len() >= self.most_plain_bytes,
        }
    }

    fn end_page(&mut self, compressor: &mut Compressor) -> Result<()> {
        let of_page = std::mem::take(&mut self.page_bounds);
        of_page.0.iter().flat_map(|(a, b)| [a, b]).for_each(|it| self.bounds.include(it));
        let facts = PageFacts {
            encoding: if self.is_keyed { Encoding::RLE_DICTIONARY } else { Encoding::PLAIN },
            bounds: of_page.shortened(),
            text_bytes: Some(std::mem::take(&mut self.page_text_bytes) as i64),
        };
        self.chunk.end_page(facts, compressor, |body| match &self.dictionary {
            Some(it) if self.is_keyed => packing::keys(&self.keys, it.entries.len(), body),
            _ => body.extend(&self.plain),
        })?;
        self.is_keyed &= !self.is_full();
        self.keys.clear();
        self.plain.clear();
        Ok(())
    }
}

impl Encoder for Text {
    fn write(&mut self, array: &ArrayRef, compressor: &mut Compressor) -> Result<()> {
        let (all, mut done) = (array.as_string::<i32>(), 0);
        while done < all.len() {
            let taken = self.push(all.slice(done, self.chunk.room().min(all.len() - done)).iter());
            self.chunk.add_rows(taken, all.nulls().map(|nulls| nulls.slice(done, taken)))?;
            done += taken;
            if self.chunk.room() == 0 || self.is_full() {
                self.end_page(compressor)?;
            }
        }
        Ok(())
    }

    fn size_bytes(&self) -> usize {
        let (entries, bytes) =
            self.dictionary.as_ref().map_or((0, 0), |it| (it.entries.len(), it.plain.len()));
        let key_bytes = self.keys.len() * packing::key_width(entries) / 8;
        self.chunk.stored_bytes() + bytes + key_bytes + self.plain.len()
    }

    fn memory_bytes(&self) -> usize {
        let table_bytes = self.dictionary.as_ref().map_or(0, |it| it.entries.allocation_size());
        self.size_bytes() + table_bytes + size_of_val(&self.keys[..])
    }

    fn finish(
        mut self: Box<Self>,
        group: &mut RowGroup,
        compressor: &mut Compressor,
    ) -> Result<()> {
        if self.chunk.page_rows() > 0 {
            self.end_page(compressor)?;
        }
        let (least, greatest) = self.bounds.shortened().unzip();
        let exact = match (&self.bounds.0, &least, &greatest) {
            (Some(whole), Some(least), Some(greatest)) => {
                (whole.0.as_bytes() == least, whole.1.as_bytes() == greatest)
            }
            _ => (false, false),
        };
        let statistics = |nulls| {
            let (least, greatest) = (least.map(ByteArray::from), greatest.map(ByteArray::from));
            let statistics = ValueStatistics::new(least, greatest, None, Some(nulls), false);
            Statistics::ByteArray(statistics.with_min_is_exact(exact.0).with_max_is_exact(exact.1))
        };
        let entries = (self.dictionary.as_ref())
            .map(|it| Entries { count: it.entries.len(), bytes: &it.plain });
        self.chunk.finish(entries, statistics, group, compressor)
    }
}
