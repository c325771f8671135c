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
        let mut files: Vec<_> = self.files().iter().collect();
        files.sort_by_key(|file| std::cmp::Reverse(file.size_bytes));
        let size = |file: &ScanFile| file.size_bytes as f64;
        let alike = files.chunks(files.len().div_ceil(sample).max(1)).map(async |alike| {
            let sample = alike[alike.len() / 2];
            let Forecast { bytes, uncached_bytes, rows } =
                partition::forecast(self, sample, context).await?;
            let times = alike.iter().copied().map(size).sum::<f64>() / size(sample);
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
