//! The last copy that a node has had of an object that is overwritten, such as the index of a table's packs.
//!
//! It is one extent, of an object that goes by its name alone. So it is counted, checked and evicted as any other.
//! It may be of any age, or from another bucket.

use std::sync::Arc;

use bytes::Bytes;

use super::extent::{Extent, ObjectId};
use super::{Disk, Files, Queued, QueuedWrite};

fn all_of(name: &str) -> Extent {
    ObjectId::of_name(name).extent(&(0..u64::MAX))
}

impl Files {
    fn copy_named(&self, name: &str) -> Option<Extent> {
        self.index.lock().overlapping(all_of(name)).next()
    }
}

impl Disk {
    /// What was last kept under this `name`, unless that is gone or the disk is stalled.
    pub async fn last_copy(&self, name: &str) -> Option<Bytes> {
        self.wait_a_little_for_listing().await;
        self.read(vec![self.files.copy_named(name)]).await.pop()?
    }

    /// Notes a use of it, since it is read only after a restart and would look idle from here.
    pub fn note_use_of_copy(&self, name: &str) {
        self.files.copy_named(name).and_then(|extent| self.files.touch(extent));
    }

    /// Has `bytes` written in its place, if there is room. On a stalled disk no query may wait for this.
    pub async fn replace_copy(&self, name: &str, bytes: Bytes) {
        self.until_written().await;
        if let Some(old) = self.files.copy_named(name) {
            let files = Arc::clone(&self.files);
            self.files.env.compute(move || files.delete(old)).await;
            self.files.index.lock().remove(old);
        }
        // It needs no room in the backlog, since the caller waits until it is written.
        let Ok(backlog) = Arc::clone(&self.backlog).acquire_many_owned(0).await else { return };
        let extent = all_of(name).object.extent(&(0..bytes.len() as u64));
        self.writes.send(Queued::Write(QueuedWrite { extent, parts: vec![bytes], backlog })).ok();
        self.until_written().await;
    }
}
