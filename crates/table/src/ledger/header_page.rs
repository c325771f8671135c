//! The names and headers of a large table's [old manifests](super::old_manifests), as an object of their own.
//!
//! Those grow with the table's age and change about once in a thousand files, while the [list](super::manifest_list) is
//! written every few versions. So the list only names this page. The page lies among the manifests, and like them it is
//! named by its hash, collected once no list names it, and written again if it is lost.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::manifest::Header;
use super::{FileList, Ledger, ManifestId};
use crate::Result;

const ZSTD_LEVEL: i32 = 3;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct HeaderPage {
    /// The first manifests of the table, up to the last one that has a header.
    manifests: Vec<ManifestId>,
    headers: Vec<Header>,
}

impl HeaderPage {
    /// Takes out of `files` all that belongs in a page, if they have more than `most_listed` headers. A page costs
    /// whoever opens the table a round trip.
    pub(super) fn take_from(files: &mut FileList, most_listed: usize) -> Option<HeaderPage> {
        (files.headers.len() > most_listed).then_some(())?;
        let has_header = |id: &ManifestId| files.headers.iter().any(|it| it.id == *id);
        let last = files.manifests.iter().rposition(has_header)?;
        let manifests = files.manifests.drain(..=last).collect();
        Some(HeaderPage { manifests, headers: std::mem::take(&mut files.headers) })
    }

    pub(super) fn encode(&self) -> (ManifestId, Bytes) {
        let plain = postcard::to_stdvec(self).expect("a page is plain data");
        let bytes = zstd::bulk::compress(&plain, ZSTD_LEVEL).expect("anything compresses");
        (ManifestId::of(&bytes), bytes.into())
    }
}

impl Ledger {
    /// `files` with what was taken out of them for their `page`, unless that is lost or damaged.
    pub(super) async fn with_header_page(
        &self,
        mut files: FileList,
        page: Option<ManifestId>,
    ) -> Result<Option<FileList>> {
        let Some(id) = page else { return Ok(Some(files)) };
        let known = self.last_header_page.lock().clone().filter(|(known, _)| *known == id);
        let page = match known {
            Some((_, page)) => Some(page),
            None => {
                let bytes = id.read(&self.bucket, &self.table).await?;
                let plain = bytes.and_then(|bytes| zstd::decode_all(&bytes[..]).ok());
                plain.and_then(|plain| postcard::from_bytes(&plain).ok()).map(Arc::new)
            }
        };
        let Some(page) = page else { return Ok(None) };
        files.manifests.splice(..0, page.manifests.iter().copied());
        files.headers.clone_from(&page.headers);
        *self.last_header_page.lock() = Some((id, page));
        Ok(Some(files))
    }
}
