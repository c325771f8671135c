//! A scan as bytes, so that another node can run it.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_proto::physical_plan::from_proto::parse_physical_expr;
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr;
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use datafusion_proto::protobuf;
use prost::Message;

use super::{ScanExec, ScanFile};

#[derive(Message)]
struct ScanNode {
    #[prost(string, tag = "1")]
    table: String,
    #[prost(message, required, tag = "2")]
    schema: protobuf::Schema,
    #[prost(uint32, repeated, tag = "3")]
    projection: Vec<u32>,
    #[prost(message, optional, tag = "4")]
    predicate: Option<protobuf::PhysicalExprNode>,
    #[prost(message, repeated, tag = "5")]
    files: Vec<FileNode>,
    #[prost(uint32, tag = "6")]
    partitions: u32,
}

#[derive(Message)]
struct FileNode {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(uint64, tag = "2")]
    size_bytes: u64,
    #[prost(uint64, tag = "3")]
    rows: u64,
}

impl ScanExec {
    /// Bytes from which [`ScanExec::decode`] makes a scan whose partitions read the same rows.
    pub fn encode(&self) -> Result<Vec<u8>> {
        let selection = &self.selection;
        let files = self.files.iter().map(|ScanFile { key, size_bytes, rows }| FileNode {
            key: key.to_string(),
            size_bytes: *size_bytes,
            rows: *rows,
        });
        let predicate = selection.predicate.as_ref();
        let node = ScanNode {
            table: selection.table.clone(),
            schema: selection.table_schema.as_ref().try_into()?,
            projection: selection.projection.iter().map(|&column| column as u32).collect(),
            predicate: predicate.map(|it| serialize_physical_expr(it, &ScanCodec)).transpose()?,
            files: files.collect(),
            partitions: self.partitions.len() as u32,
        };
        Ok(node.encode_to_vec())
    }

    /// The inverse of [`ScanExec::encode`].
    pub fn decode(bytes: &[u8], context: &TaskContext) -> Result<Self> {
        let node = ScanNode::decode(bytes)
            .map_err(|error| internal_datafusion_err!("not an encoded scan: {error}"))?;
        let schema = Schema::try_from(&node.schema)?;
        let predicate = (node.predicate)
            .map(|predicate| parse_physical_expr(&predicate, context, &schema, &ScanCodec))
            .transpose()?;
        let projection = node.projection.into_iter().map(|column| column as usize).collect();
        let files = (node.files.into_iter())
            .map(|FileNode { key, size_bytes, rows }| ScanFile {
                key: key.into(),
                size_bytes,
                rows,
            })
            .collect();
        let partitions = node.partitions as usize;
        Self::try_new(&node.table, Arc::new(schema), projection, predicate, files, partitions)
    }
}

/// Lets `datafusion-proto` carry plans whose only foreign nodes are scans.
#[derive(Debug)]
pub struct ScanCodec;

impl PhysicalExtensionCodec for ScanCodec {
    fn try_decode(
        &self,
        bytes: &[u8],
        _inputs: &[Arc<dyn ExecutionPlan>],
        context: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(ScanExec::decode(bytes, context)?))
    }

    fn try_encode(
        &self,
        node: Arc<dyn ExecutionPlan>,
        bytes: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let scan = (node.downcast_ref::<ScanExec>())
            .ok_or_else(|| internal_datafusion_err!("{} cannot be encoded", node.name()))?;
        bytes.extend(scan.encode()?);
        Ok(())
    }
}
