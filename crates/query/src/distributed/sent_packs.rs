//! The index of the packs that a job reads, in few bytes.
//!
//! A pack lists all the files that it stands for, and their names are random: those of six months take a third of
//! a megabyte however they are compressed. But every node has them in its snapshot. So the snapshot's names are
//! the compressor's dictionary, and the job only points into that.

use std::io::{Read, Write};

use apiary_planner::summary::packs::Indexes;
use datafusion::common::{Result, internal_datafusion_err};
use serde::{Deserialize, Serialize};
use zstd::stream::{Decoder, Encoder};
use zstd::zstd_safe::CParameter::{ChecksumFlag, HashLog, WindowLog};

use super::query_spec::Snapshots;

const ZSTD_LEVEL: i32 = 3;

/// A node holds the query specs of all the jobs that it follows, and unpacks one only to run a task.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SentPacks {
    /// Those whose files are in the dictionary, by the names that the query uses.
    tables: Vec<String>,
    /// An `Option<Indexes>` as JSON.
    compressed: Vec<u8>,
}

impl SentPacks {
    pub(super) fn new(packs: Option<&Indexes>, snapshots: &Snapshots) -> Result<SentPacks> {
        let has_packs = |name| packs.and_then(|it| it.get(name)).is_some_and(|it| !it.0.is_empty());
        // The names of old files would have to be fetched.
        let tables = snapshots.iter().filter(|(_, it)| has_packs(it.name()) && !it.has_old_files());
        let tables = Vec::from_iter(tables.map(|(name, _)| name.clone()));
        let json = serde_json::to_vec(&packs).expect("packs are plain data");
        Ok(SentPacks { compressed: compress(&json, &dictionary(&tables, snapshots))?, tables })
    }

    pub(super) fn open(&self, snapshots: &Snapshots) -> Result<Option<Indexes>> {
        let json = decompress(&self.compressed, &dictionary(&self.tables, snapshots));
        json.and_then(|json| Ok(serde_json::from_slice(&json)?)).map_err(|error| {
            internal_datafusion_err!("the packs of a staged plan cannot be read: {error}")
        })
    }
}

fn dictionary(tables: &[String], snapshots: &Snapshots) -> Vec<u8> {
    let files = tables.iter().filter_map(|name| snapshots.get(name)).flat_map(|it| it.files());
    as_members(files.map(|file| file.key.as_str()))
}

/// `keys` as a pack lists them, so that neighbours are one long match.
fn as_members<'a>(keys: impl Iterator<Item = &'a str>) -> Vec<u8> {
    Vec::from_iter(keys.flat_map(|key| [r#"{"file":""#, key, r#""},"#])).concat().into_bytes()
}

fn compress(json: &[u8], dictionary: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut encoder = Encoder::with_ref_prefix(Vec::new(), ZSTD_LEVEL, dictionary)?;
    // By default it would remember only the end of the dictionary. The checksum shows if a node has another.
    let bits = (dictionary.len() + json.len()).max(1 << 10).ilog2() + 1;
    for parameter in [WindowLog(bits), HashLog(bits.min(21) - 1), ChecksumFlag(true)] {
        encoder.set_parameter(parameter)?;
    }
    encoder.set_pledged_src_size(Some(json.len() as u64))?;
    encoder.write_all(json)?;
    encoder.finish()
}

fn decompress(compressed: &[u8], dictionary: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut json = Vec::new();
    Decoder::with_ref_prefix(compressed, dictionary)?.read_to_end(&mut json)?;
    Ok(json)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::distributed::proof::hash;

    #[test]
    fn a_file_that_the_node_knows_takes_a_few_bytes_and_another_snapshot_is_noticed() {
        let key = |number: u64| {
            let [a, b] = [0, 1].map(|salt| hash(salt, &number.to_le_bytes()));
            format!("tables/readings/data/{:020}-{a:016x}-{b:016x}.parquet", number % 440)
        };
        let in_time = Vec::from_iter((0..17_600).map(key));
        let mut by_key = Vec::from_iter(in_time.iter().map(String::as_str));
        by_key.sort_unstable();
        let json = as_members(in_time.iter().map(String::as_str));
        let dictionary = as_members(by_key.iter().copied());
        let [alone, with] = [&[][..], &dictionary].map(|it| compress(&json, it).unwrap());
        println!("{} bytes alone, {} with the dictionary", alone.len(), with.len());
        assert!(with.len() * 4 < alone.len());
        assert_eq!(decompress(&with, &dictionary).unwrap(), json);
        assert_eq!(decompress(&alone, &[]).unwrap(), json);
        by_key.swap(0, 1);
        assert!(decompress(&with, &as_members(by_key.into_iter())).is_err());
    }
}
