//! How much a scan is going to read, found by planning its requests without making them.

use std::ops::Add;

use datafusion::common::Result;
use datafusion::execution::TaskContext;

use super::{ScanExec, ScanFile, partition};

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Forecast {
    /// From a cache or from the store.
    pub bytes: f64,
    /// Those that this node would have to fetch.
    pub uncached_bytes: f64,
    /// Those that statistics do not rule out.
    pub rows: f64,
}

impl Add for Forecast {
    type Output = Forecast;

    fn add(self, other: Forecast) -> Forecast {
        Forecast {
            bytes: self.bytes + other.bytes,
            uncached_bytes: self.uncached_bytes + other.uncached_bytes,
            rows: self.rows + other.rows,
        }
    }
}

impl ScanExec {
    /// The most that it will read. Under a limit it may stop sooner. The footers of no more than
    /// `sample` files are read, and the other files are taken to be like them.
    pub async fn forecast(&self, sample: usize, context: &TaskContext) -> Result<Forecast> {
        let alike = sample_of(self.files(), sample).into_iter().map(async |(sample, times)| {
            let Forecast { bytes, uncached_bytes, rows } =
                partition::forecast(self, sample, context).await?;
            Result::<_>::Ok(Forecast {
                bytes: bytes * times,
                uncached_bytes: uncached_bytes * times,
                rows: rows * times,
            })
        });
        let parts = futures::future::try_join_all(Vec::from_iter(alike)).await?;
        Ok(parts.into_iter().fold(Forecast::default(), Add::add))
    }
}

/// Up to `count` of `files`, each with how many times its own size it stands for. A scan reads all of a new file
/// and little of a large one, so each sample stands for an equal share of the bytes that are left, and not of the files.
fn sample_of(files: &[ScanFile], count: usize) -> Vec<(&ScanFile, f64)> {
    let mut files = Vec::from_iter(files);
    files.sort_by_key(|file| std::cmp::Reverse(file.size_bytes));
    let bytes = |files: &[&ScanFile]| files.iter().map(|file| file.size_bytes).sum::<u64>();
    let (mut rest, mut samples) = (&files[..], Vec::new());
    while !rest.is_empty() {
        let (left, mut so_far) = (count.saturating_sub(samples.len()).max(1), 0);
        let share = if rest.len() <= left { 0 } else { bytes(rest) / left as u64 };
        let fitting = rest.iter().take_while(|file| {
            so_far += file.size_bytes;
            so_far <= share
        });
        let alike;
        (alike, rest) = rest.split_at(fitting.count().max(1));
        let sample = alike[(alike.len() - 1) / 2];
        samples.push((sample, bytes(alike) as f64 / sample.size_bytes as f64));
    }
    samples
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_small_file_stands_for_a_large_one() {
        let sizes = [vec![300_000; 58], vec![34_000_000; 2]].concat();
        let files = Vec::from_iter(sizes.iter().map(|&it| ScanFile::unchecked("t".into(), it, 0)));
        let samples = sample_of(&files, 12);
        let bytes_like = |size| -> f64 {
            let alike = samples.iter().filter(|(file, _)| file.size_bytes == size);
            alike.map(|(_, times)| size as f64 * times).sum()
        };
        assert_eq!(samples.len(), 12);
        assert_eq!([300_000, 34_000_000].map(bytes_like), [17.4e6, 68e6]);
        assert!(sample_of(&files[48..], 12).iter().all(|(_, times)| *times == 1.0));
    }
}
