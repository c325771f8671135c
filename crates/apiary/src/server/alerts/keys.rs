//! The set of values that an alert's key has, as a hash that can be stored.

use std::collections::BTreeSet;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};

type Hash = [u8; 32];

/// What is kept of the values.
pub(super) enum Keys {
    /// The hash of each. A value may be added any number of times.
    Each(BTreeSet<Hash>),
    /// Those hashes combined by exclusive or, which takes no memory. Each value must be added once.
    Folded(Hash),
}

impl Default for Keys {
    fn default() -> Keys {
        Keys::Each(BTreeSet::new())
    }
}

impl Keys {
    /// Adds the values that the columns of `key` have in `rows`.
    pub(super) fn add(&mut self, rows: &RecordBatch, key: &[String]) -> Result<(), ArrowError> {
        let key: Vec<ArrayRef> =
            key.iter().filter_map(|name| rows.column_by_name(name).cloned()).collect();
        if !key.is_empty() {
            let types = key.iter().map(|column| SortField::new(column.data_type().clone()));
            let values = RowConverter::new(types.collect())?.convert_columns(&key)?;
            values.iter().for_each(|value| self.insert(*blake3::hash(value.as_ref()).as_bytes()));
        }
        Ok(())
    }

    fn insert(&mut self, hash: Hash) {
        match self {
            Keys::Each(hashes) => _ = hashes.insert(hash),
            Keys::Folded(all) => all.iter_mut().zip(hash).for_each(|(all, byte)| *all ^= byte),
        }
    }

    /// Folds the values if there are more than `most`.
    pub(super) fn fold_beyond(&mut self, most: usize) {
        if let Keys::Each(hashes) = self
            && hashes.len() > most
        {
            let hashes = std::mem::take(hashes);
            *self = Keys::Folded(Hash::default());
            hashes.into_iter().for_each(|hash| self.insert(hash));
        }
    }

    /// It does not depend on the order of the values, and is empty if there are none.
    pub(super) fn into_hash(self) -> String {
        match self {
            Keys::Each(hashes) if hashes.is_empty() => String::new(),
            Keys::Each(hashes) => blake3::hash(Vec::from_iter(hashes).as_flattened()).to_string(),
            Keys::Folded(all) => blake3::Hash::from_bytes(all).to_string(),
        }
    }
}
