//! A [`Bucket`] in the shape that DataFusion and the Parquet reader expect.

use std::fmt;

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result,
};

use crate::Bucket;

/// Reads and plain writes only. A query learns its files from the ledger, never from a listing,
/// and has no business deleting or deciding anything.
#[derive(Debug)]
pub(crate) struct Adapter(pub(crate) Bucket);

impl fmt::Display for Adapter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the bucket")
    }
}

fn unsupported(operation: &str) -> Error {
    Error::NotImplemented { operation: operation.into(), implementer: "the bucket".into() }
}

/// Keeps our error as the source, where a caller can find it and tell an outage from damage.
fn wrap(error: crate::Error) -> Error {
    Error::Generic { store: "bucket", source: Box::new(error) }
}

#[async_trait]
impl ObjectStore for Adapter {
    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let key = location.as_ref();
        let missing = || Error::NotFound { path: key.into(), source: "no such object".into() };
        let range = match options.range {
            _ if options.head => Some(0..0),
            None => None,
            Some(GetRange::Bounded(range)) => Some(range),
            Some(GetRange::Offset(start)) => Some(start..i64::MAX as u64),
            Some(GetRange::Suffix(length)) => {
                let head = self.0.get_range(key, 0..0).await.map_err(wrap)?.ok_or_else(missing)?;
                Some(head.size_bytes.saturating_sub(length)..head.size_bytes)
            }
        };
        let start = range.as_ref().map_or(0, |range| range.start);
        let object = match range {
            Some(range) => self.0.get_range(key, range).await,
            None => self.0.get(key).await,
        };
        let object = object.map_err(wrap)?.ok_or_else(missing)?;
        Ok(GetResult {
            meta: ObjectMeta {
                location: location.clone(),
                last_modified: object.last_modified,
                size: object.size_bytes,
                e_tag: None,
                version: None,
            },
            range: start..start + object.bytes.len() as u64,
            attributes: Default::default(),
            payload: GetResultPayload::Stream(stream::iter([Ok(object.bytes)]).boxed()),
        })
    }

    async fn put_opts(&self, key: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        if how.mode != PutMode::Overwrite {
            return Err(unsupported("conditional put"));
        }
        self.0.put(key.as_ref(), body.into()).await.map_err(wrap)?;
        Ok(PutResult { e_tag: None, version: None })
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(unsupported("multipart upload"))
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        stream::iter([Err(unsupported("delete"))]).boxed()
    }

    fn list(&self, _: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        stream::iter([Err(unsupported("list"))]).boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        Err(unsupported("list"))
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(unsupported("copy"))
    }
}
