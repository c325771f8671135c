//! Opening a copy, and finding the bytes of its pages.

use std::ops::Range;
use std::sync::Arc;

use apiary_table::series_copy::{Index, SeriesCopy};
use arrow::datatypes::Field;
use datafusion::common::{DataFusionError, Result, ScalarValue};

use crate::scan::program::Footer;
use crate::scan::reader::{Cause, Chunks, Verified};
use crate::scan::row_groups::Bounds;
use crate::scan::{Reader, ScanFile, Share};

/// A copy whose index is known.
#[derive(Debug)]
pub(in crate::scan) struct OpenCopy {
    /// The copy itself, and not its data file.
    pub(super) object: ScanFile,
    pub(in crate::scan) index: Arc<Index>,
}

/// A copy of which only the index can be verified as yet.
struct Unopened<'a>(ScanFile, &'a SeriesCopy);

impl Verified for Unopened<'_> {
    fn file(&self) -> &ScanFile {
        &self.0
    }

    fn matches(&self, _: u64, bytes: &[u8]) -> bool {
        self.1.matches_index(bytes)
    }

    fn chunk_around(&self, _: u64) -> Option<Range<u64>> {
        None
    }
}

impl Verified for OpenCopy {
    fn file(&self) -> &ScanFile {
        &self.object
    }

    fn matches(&self, start: u64, bytes: &[u8]) -> bool {
        self.index.matches(start, bytes)
    }

    fn chunk_around(&self, offset: u64) -> Option<Range<u64>> {
        self.index.share_around(offset)
    }
}

impl Footer for OpenCopy {
    fn has(&self, column: &str) -> bool {
        self.index.column(column).is_some()
    }

    fn bounds(&self, field: &Field) -> Option<Bounds> {
        let (_, column) = self.index.column(field.name())?;
        let bounds = column.bounds(field.data_type())?;
        let bound = |which| ScalarValue::try_from_array(&bounds, which).ok();
        Some(Bounds { least: bound(0)?, greatest: bound(1)?, nulls: column.nulls })
    }

    fn stored_bytes(&self, column: &str) -> Option<u64> {
        let (column, _) = self.index.column(column)?;
        let [first, last] = [0, Share::STORED - 1].map(|it| self.index.share_range(column, it));
        Some(last.end - first.start)
    }

    fn is_small(&self) -> bool {
        false
    }
}

impl OpenCopy {
    pub(super) fn object_of(file: &ScanFile, copy: &SeriesCopy) -> ScanFile {
        ScanFile::unchecked(SeriesCopy::key(&file.key).into(), copy.size_bytes, file.rows)
    }

    /// Opens the `copy` of `file`, once however many queries ask at the same time. Its index may have been `found` already.
    pub(in crate::scan) async fn of(
        file: &ScanFile,
        copy: &SeriesCopy,
        reader: &Reader,
        found: Chunks,
    ) -> Result<Arc<OpenCopy>, Cause> {
        let object = OpenCopy::object_of(file, copy);
        let key = Arc::clone(&object.key);
        let read = async {
            let unopened = Unopened(object, copy);
            let chunks = reader.chunks_beside(found, &unopened, &[copy.index_range()]).await?;
            let index = chunks.first().and_then(|(_, bytes)| Index::decode(bytes));
            let has_all_rows =
                |it: &Index| it.rows_of(it.pages_of(0..Share::STORED)).len() as u64 == file.rows;
            let index = index.filter(has_all_rows).ok_or("its index is not valid")?;
            Ok(Arc::new(OpenCopy { object: unopened.0, index: Arc::new(index) }))
        };
        crate::scan::reader::open_once(&reader.copies, &key, read).await
    }

    /// What must be fetched to decode some `pages` of these `columns`, in order.
    pub(super) fn ranges_of(
        &self,
        columns: impl IntoIterator<Item = usize>,
        pages: &[usize],
    ) -> Vec<Range<u64>> {
        let (index, mut ranges) = (&self.index, Vec::new());
        for column in columns {
            for pages in pages.chunk_by(|&a, &b| index.share_of(a) == index.share_of(b)) {
                let share = index.share_of(pages[0]);
                if pages.len() * 2 > index.pages_of(share..share + 1).len() {
                    ranges.push(index.share_range(column, share));
                } else {
                    ranges.push(index.dictionary_range(column, share));
                    ranges.extend(pages.iter().map(|&page| index.page_range(column, page)));
                }
            }
        }
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup();
        ranges
    }

    fn ranges_of_share(&self, share: Share) -> Vec<Range<u64>> {
        let pages = self.index.pages_of(0..Share::STORED);
        let pages = Vec::from_iter(pages.filter(|&page| share.touches(self.index.hashes_of(page))));
        self.ranges_of(0..self.index.column_count(), &pages)
    }
}

impl Reader {
    /// The copy of `file`, if it has one, and all that scans of `share` read of it. This reads its index.
    pub async fn ranges_of_share(
        &self,
        file: &ScanFile,
        share: Share,
    ) -> Result<Option<(ScanFile, Vec<Range<u64>>)>> {
        let Some(copy) = &file.copy else { return Ok(None) };
        let open = OpenCopy::of(file, copy, self, Chunks::new())
            .await
            .map_err(DataFusionError::External)?;
        let mut ranges = open.ranges_of_share(share);
        ranges.push(copy.index_range());
        Ok(Some((open.object.clone(), ranges)))
    }

    /// Offers the disk those of the [ranges of a share](Self::ranges_of_share) that it lacks. Returns their size.
    pub async fn prefetch_share(&self, file: &ScanFile, share: Share) -> Result<u64> {
        let Some(copy) = &file.copy else { return Ok(0) };
        let prefetch = async {
            let open = OpenCopy::of(file, copy, self, Chunks::new()).await?;
            let pages = self.prefetch(&*open, open.ranges_of_share(share)).await?;
            let unopened = Unopened(open.object.clone(), copy);
            Ok(pages + self.prefetch(&unopened, [copy.index_range()].into()).await?)
        };
        // The copy is not noted as lost, since it may have been merged away since the node last looked.
        prefetch.await.map_err(DataFusionError::External)
    }
}
