//! A marked plan as bytes, by way of `datafusion-proto`.
//!
//! The tree always travels whole. Operators work out their order and partitioning from their
//! inputs as they are decoded, and scalar subqueries find their values through an ancestor, so a
//! stage that was sent alone would not come out the same.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err, not_impl_err};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::col;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::work_table::WorkTableExec;
use datafusion::physical_plan::{ExecutionPlan, displayable};
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr_with_converter;
use datafusion_proto::physical_plan::{
    PhysicalExtensionCodec, PhysicalPlanDecodeContext, PhysicalPlanNodeExt,
    PhysicalProtoConverterExtension,
};
use datafusion_proto::protobuf::physical_plan_node::PhysicalPlanType;
use datafusion_proto::protobuf::{self, PhysicalExprNode, PhysicalExtensionNode, PhysicalPlanNode};
use prost::Message;
use serde::{Deserialize, Serialize};

use super::Plan;
use super::mark::Mark;
use crate::scan::ScanExec;

/// An encoded plan: a list of operators, each after its inputs, which it names by position.
/// Nesting them, as `datafusion-proto` would, runs into protobuf's limit at a depth of fifty.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Tree(Vec<Vec<u8>>);

impl Tree {
    /// Fails unless the plan comes back from its bytes as it went in, as far as it shows: protobuf
    /// drops in silence whatever field of an operator its codec has not heard of.
    pub(super) fn encode(plan: &Plan, context: &TaskContext) -> Result<Self> {
        let plan = spell_out_work_tables(Arc::clone(plan))?;
        let list = Flatten(RefCell::default());
        list.execution_plan_to_proto(&plan, &Extensions)?;
        let tree = Self(list.0.into_inner());
        let show = |plan: &Plan| displayable(plan.as_ref()).indent(true).to_string();
        let (sent, received) = (show(&plan), show(&tree.decode(context)?));
        match sent.lines().zip(received.lines()).find(|(sent, received)| sent != received) {
            Some((sent, received)) => not_impl_err!("`{sent}` would arrive as `{received}`"),
            None => Ok(tree),
        }
    }

    pub(super) fn decode(&self, context: &TaskContext) -> Result<Plan> {
        let top = reference(self.0.len().saturating_sub(1));
        let context = PhysicalPlanDecodeContext::new(context, &Extensions);
        Flatten(RefCell::new(self.0.clone())).proto_to_execution_plan(&top, &context)
    }
}

/// Stands in for the operator at `position` of the list.
fn reference(position: usize) -> PhysicalPlanNode {
    let node = PhysicalExtensionNode { node: Extension::At(position).encode(), inputs: Vec::new() };
    PhysicalPlanNode { physical_plan_type: Some(PhysicalPlanType::Extension(node)) }
}

fn damaged(reason: impl std::fmt::Display) -> DataFusionError {
    internal_datafusion_err!("a plan cannot be decoded: {reason}")
}

struct Flatten(RefCell<Vec<Vec<u8>>>);

impl PhysicalProtoConverterExtension for Flatten {
    fn execution_plan_to_proto(
        &self,
        plan: &Plan,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalPlanNode> {
        let plan = Arc::clone(plan);
        let operator = PhysicalPlanNode::try_from_physical_plan_with_converter(plan, codec, self)?;
        let mut list = self.0.borrow_mut();
        list.push(operator.encode_to_vec());
        Ok(reference(list.len() - 1))
    }

    fn proto_to_execution_plan(
        &self,
        operator: &PhysicalPlanNode,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Plan> {
        if let Some(PhysicalPlanType::Extension(extension)) = &operator.physical_plan_type
            && let Ok(Extension::At(position)) = postcard::from_bytes(&extension.node)
        {
            // Taking it out of the list means that no damage can send us round in a circle.
            let bytes = self.0.borrow_mut().get_mut(position).map(std::mem::take);
            let operator =
                PhysicalPlanNode::decode(&*bytes.unwrap_or_default()).map_err(damaged)?;
            return self.default_proto_to_execution_plan(&operator, context);
        }
        self.default_proto_to_execution_plan(operator, context)
    }

    fn physical_expr_to_proto(
        &self,
        expression: &Arc<dyn PhysicalExpr>,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalExprNode> {
        serialize_physical_expr_with_converter(expression, codec, self)
    }

    fn proto_to_physical_expr(
        &self,
        expression: &PhysicalExprNode,
        schema: &Schema,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        self.default_proto_to_physical_expr(expression, schema, context)
    }
}

/// The operators that `datafusion-proto` does not know.
#[derive(Serialize, Deserialize)]
enum Extension {
    /// The operator at this position of the list.
    At(usize),
    Mark(Mark),
    Scan(Vec<u8>),
    Recursion {
        name: String,
        schema: Vec<u8>,
        distinct: bool,
    },
    WorkTable {
        name: String,
        schema: Vec<u8>,
    },
}

impl Extension {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("it holds only plain data")
    }
}

#[derive(Debug)]
struct Extensions;

impl PhysicalExtensionCodec for Extensions {
    fn try_encode(
        &self,
        operator: Plan,
        bytes: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let schema = || -> Result<_> {
            Ok(protobuf::Schema::try_from(operator.schema().as_ref())?.encode_to_vec())
        };
        let extension = if let Some((mark, _)) = Mark::of(&operator) {
            Extension::Mark(mark)
        } else if let Some(scan) = operator.downcast_ref::<ScanExec>() {
            Extension::Scan(scan.encode()?)
        } else if let Some(recursion) = operator.downcast_ref::<RecursiveQueryExec>() {
            let (name, distinct) = (recursion.name().to_owned(), recursion.is_distinct());
            Extension::Recursion { name, schema: schema()?, distinct }
        } else if let Some(table) = operator.downcast_ref::<WorkTableExec>() {
            Extension::WorkTable { name: table.name().to_owned(), schema: schema()? }
        } else {
            return not_impl_err!("{} cannot be sent to another node", operator.name());
        };
        bytes.extend(extension.encode());
        Ok(())
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        inputs: &[Plan],
        context: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Plan> {
        let decode = |schema: Vec<u8>| -> Result<SchemaRef> {
            Ok(Arc::new(Schema::try_from(&protobuf::Schema::decode(&*schema).map_err(damaged)?)?))
        };
        Ok(match (postcard::from_bytes(bytes).map_err(damaged)?, inputs) {
            (Extension::Mark(mark), [input]) => mark.on(Arc::clone(input)),
            (Extension::Scan(scan), []) => Arc::new(ScanExec::decode(&scan, context)?),
            (Extension::Recursion { name, schema, distinct }, [start, step]) => {
                let (start, step) = (Arc::clone(start), Arc::clone(step));
                Arc::new(RecursiveQueryExec::try_new(name, decode(schema)?, start, step, distinct)?)
            }
            (Extension::WorkTable { name, schema }, []) => {
                Arc::new(WorkTableExec::new(name, decode(schema)?, None)?)
            }
            _ => return Err(damaged("an operator has the wrong number of inputs")),
        })
    }
}

/// A `WorkTableExec` does not tell which columns it picks, so each is replaced by one that picks
/// all, under a projection.
fn spell_out_work_tables(plan: Plan) -> Result<Plan> {
    let in_recursion = |operator: Plan| {
        let Some(recursion) = operator.downcast_ref::<RecursiveQueryExec>() else {
            return Ok(Transformed::no(operator));
        };
        let (name, all) = (recursion.name().to_owned(), operator.schema());
        operator.transform_up(|leaf| match leaf.downcast_ref::<WorkTableExec>() {
            Some(table) if table.name() == name => {
                let picked = ExecutionPlan::schema(table);
                let columns = picked.fields().iter().map(|field| field.name()).map(|column| {
                    match all.fields().iter().filter(|it| it.name() == column).count() {
                        1 => Ok((col(column, &all)?, column.clone())),
                        _ => not_impl_err!("the column {column} of {name} is ambiguous"),
                    }
                });
                let columns = columns.collect::<Result<Vec<_>>>()?;
                let table = Arc::new(WorkTableExec::new(name.clone(), Arc::clone(&all), None)?);
                Ok(Transformed::yes(Arc::new(ProjectionExec::try_new(columns, table)?)))
            }
            _ => Ok(Transformed::no(leaf)),
        })
    };
    plan.transform_up(in_recursion).data()
}
