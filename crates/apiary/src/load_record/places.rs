//! The hashes under which a table keeps bookmarks. A file also has one under the hash of its contents, and one under
//! that of the [values](super::Values) of its first row.

/// Its record's version is the last at which a load found the table empty.
pub(crate) const EMPTIED: &str = "0000000000000000000000000000000000000000000000000000000000000000";

/// That of the last file that had this `name`.
pub(crate) fn of_name(name: &str) -> String {
    hash("the name of a file", &[name])
}

/// That of the last file that had this `name`, and a bookmark at `place`.
pub(crate) fn named(place: &str, name: &str) -> String {
    hash("the opening and the name of a file", &[place, name])
}

/// That of one file of one load.
pub(crate) fn of_id(id: &str) -> String {
    hash("the id of a load", &[id])
}

/// That which says up to which repair the lost rows of a `trail` have been seen to.
pub(crate) fn of_losses(trail: &str) -> String {
    hash("the losses of a trail", &[trail])
}

fn hash(purpose: &str, parts: &[&str]) -> String {
    blake3::Hasher::new_derive_key(purpose).update(parts.concat().as_bytes()).finalize().to_string()
}
