//! Bounding one call of a function or an operator, inside which nothing can stop a thread.
//!
//! `'x' ~ repeat('a', 30000000)` takes gigabytes to compile its pattern, and `levenshtein` of two
//! long strings takes days. So the [cost](super::cost) of each row is worked out first. A row that
//! costs too much is refused. The others are evaluated a few at a time, and between those the query
//! can be cancelled. A call whose constants make it cheap, as most patterns do, is left as it is.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use apiary_exec::error::Error;
use apiary_exec::runtime::cancel;
use apiary_exec::tree::{PlanWalk, Walk};
use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue, human_readable_size, internal_err};
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs,
    ScalarUDF, ScalarUDFImpl, Signature, Volatility, ident, lit,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};

use super::cost::{self, Cost, Model, Row};
use super::searches::{Found, MOST_TIME, text_at};

/// The most that one row may cost: about as much as the largest value, and a few seconds.
pub(super) const MOST_PER_ROW: Cost = Cost { bytes: (64 << 20) as f64, steps: (1 << 30) as f64 };
/// Rows are evaluated together up to this part of that.
const SLICE_PART: f64 = 0.25;
/// Each slice compiles its pattern anew. So searches that could take this part of it at worst are timed, and
/// count for what they took.
const TIMED_PART: f64 = SLICE_PART / 4096.0;
/// The most by which the result for one batch may be larger than its arguments.
const MOST_GROWTH_BYTES: f64 = (32 << 20) as f64;
/// A call is left alone if it would have the memory for a value of the first size, and the time for
/// one of the second.
const LARGEST_VALUE_BYTES: f64 = (32 << 20) as f64;
const USUAL_BATCH_BYTES: f64 = (4 << 20) as f64;

/// The last rule of analysis, since it needs the arguments to have their final types.
#[derive(Debug)]
pub struct LimitCalls;

impl AnalyzerRule for LimitCalls {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewritten = plan.transform_up_deep(|node| {
            let names = NamePreserver::new(&node);
            node.map_exprs(|expr| {
                let name = names.save(&expr);
                Ok(expr.transform_up(limit)?.update_data(|expr| name.restore(expr)))
            })
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "limit_calls"
    }
}

/// The same for an expression that is evaluated while its statement is planned, before any rule has seen it.
pub fn limit_constant(expr: Expr) -> Result<Expr> {
    if !expr.exists(|part| Ok(Model::of(part).is_some()))? {
        return Ok(expr);
    }
    let simplifier = ExprSimplifier::new(SimplifyContext::builder().build());
    simplifier.coerce(expr, &DFSchema::empty())?.transform_up(limit).data()
}

fn limit(expr: Expr) -> Result<Transformed<Expr>> {
    let Some(model) = Model::of(&expr) else { return Ok(Transformed::no(expr)) };
    let what = match &expr {
        Expr::ScalarFunction(call) => call.name().to_owned(),
        _ => "match".to_owned(),
    };
    let mut arguments = Vec::new();
    let take = |argument| {
        arguments.push(argument);
        Ok(Transformed::yes(ident(parameter(arguments.len() - 1))))
    };
    let template = expr.map_children(take)?.data;
    let signature = Signature::variadic_any(Volatility::Immutable);
    let limited = Limited { name: format!("limited_{what}"), template, signature };
    Ok(match is_cheap(model, &arguments)? {
        true => Transformed::no(limited.applied_to(arguments)?),
        false => Transformed::yes(ScalarUDF::from(limited).call(arguments)),
    })
}

/// Whether the constants among `arguments` bound the cost, whatever the others turn out to be.
fn is_cheap(model: Model, arguments: &[Expr]) -> Result<bool> {
    if model.searches.is_some() {
        return Ok(false);
    }
    let text = |at: usize| Some(constant(arguments.get(at)?)?.try_as_str().flatten().unwrap_or(""));
    let pattern = match (text(1), model.flags.map_or(Some(""), text)) {
        _ if !model.has_regex => Cost::default(),
        (Some(pattern), Some(flags)) => cost::of_regex(pattern, flags),
        _ => return Ok(false),
    };
    let size = |it: &ScalarValue| Ok(cost::sizes(&it.to_array()?)?[0]);
    let known = arguments.iter().map(|argument| constant(argument).map(size).transpose());
    let known: Vec<Option<f64>> = known.collect::<Result<_>>()?;
    let cost_if = |unknown_bytes: f64| {
        // What `replace` looks for costs the most when it is short.
        [unknown_bytes, 1.0].map(|second_bytes| {
            let guess = |position| if position == 1 { second_bytes } else { unknown_bytes };
            let bytes = known.iter().enumerate().map(|(at, bytes)| bytes.unwrap_or(guess(at)));
            (model.cost)(&Row { bytes: &bytes.collect::<Vec<_>>(), pattern })
        })
    };
    Ok(cost_if(LARGEST_VALUE_BYTES).iter().all(|cost| cost.bytes <= MOST_PER_ROW.bytes)
        && cost_if(USUAL_BATCH_BYTES).iter().all(|cost| cost.steps <= MOST_PER_ROW.steps))
}

/// A cast from one kind of string to another has yet to be folded, and changes no size.
fn constant(expr: &Expr) -> Option<&ScalarValue> {
    match expr {
        Expr::Literal(value, _) => Some(value),
        Expr::Cast(cast) => constant(&cast.expr).filter(|value| value.data_type().is_string()),
        _ => None,
    }
}

/// What `function` evaluates, with parameters for operands, if [`LimitCalls`] has made it.
pub fn as_limited(function: &ScalarUDF) -> Option<&Expr> {
    function.inner().downcast_ref::<Limited>().map(|limited| &limited.template)
}

fn parameter(position: usize) -> String {
    format!("argument {position}")
}

/// A costly expression, as a function of its operands.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Limited {
    name: String,
    /// The expression, with a [`parameter`] in the place of each operand.
    template: Expr,
    signature: Signature,
}

impl Limited {
    fn model(&self) -> Model {
        Model::of(&self.template).expect("only what has a model is limited")
    }

    fn applied_to(&self, arguments: Vec<Expr>) -> Result<Expr> {
        let mut arguments = arguments.into_iter();
        let next = |_| Ok(Transformed::yes(arguments.next().expect("each operand has one")));
        self.template.clone().map_children(next).data()
    }

    /// The expression over columns like `fields`. Constant text stays a constant, since a pattern
    /// is planned by it. A list does not: DataFusion spells one out whenever it is asked its type.
    fn bind(
        &self,
        fields: &[FieldRef],
        constants: &[Option<&ScalarValue>],
    ) -> Result<(Expr, DFSchema)> {
        let argument = |(position, constant): (usize, &Option<&ScalarValue>)| match constant {
            Some(value) if !value.data_type().is_nested() => lit(ScalarValue::clone(value)),
            _ => ident(parameter(position)),
        };
        let column = |(position, field): (usize, &FieldRef)| {
            Field::new(parameter(position), field.data_type().clone(), field.is_nullable())
        };
        let columns: Vec<_> = fields.iter().enumerate().map(column).collect();
        let expr = self.applied_to(constants.iter().enumerate().map(argument).collect())?;
        Ok((expr, Schema::new(columns).try_into()?))
    }

    /// The expression for one call, and the batch of `rows` rows to evaluate it on.
    fn prepare(
        &self,
        call: &ScalarFunctionArgs,
        rows: usize,
    ) -> Result<(Arc<dyn PhysicalExpr>, RecordBatch)> {
        let (constants, columns): (Vec<_>, Vec<_>) = (call.args.iter())
            .map(|argument| match argument {
                ColumnarValue::Scalar(value) => {
                    (Some(value), new_null_array(&DataType::Null, rows))
                }
                ColumnarValue::Array(values) => (None, Arc::clone(values)),
            })
            .unzip();
        let (expr, schema) = self.bind(&call.arg_fields, &constants)?;
        let mut properties = ExecutionProps::new();
        properties.config_options = Some(Arc::clone(&call.config_options));
        let expr = create_physical_expr(&expr, &schema, &properties, &Default::default())?;
        let expr = expr.transform_up(|expr| {
            Ok(match expr.downcast_ref::<Column>().and_then(|column| constants[column.index()]) {
                Some(list) => Transformed::yes(Arc::new(Literal::new(list.clone())) as _),
                None => Transformed::no(expr),
            })
        });
        Ok((expr?.data, RecordBatch::try_from_iter((0..).map(parameter).zip(columns))?))
    }

    /// Cuts `rows` rows into slices that are each worth a moment, and adds up their size.
    fn slices(&self, arguments: &[ArrayRef], rows: usize) -> Result<(Vec<Range<usize>>, f64)> {
        let model = self.model();
        let sizes = arguments.iter().map(cost::sizes).collect::<Result<Vec<_>>>()?;
        let patterns = match arguments.get(1).filter(|_| model.has_regex) {
            Some(patterns) => regex_costs(patterns, model.flags.map(|at| &arguments[at]))?,
            None => vec![Cost::default()],
        };
        let timing = model.searches.map(|searches| {
            let part = if patterns.len() == 1 { TIMED_PART } else { 1.0 };
            searches.timer(arguments).map(|time| (part * MOST_PER_ROW.steps, time))
        });
        let mut timing = timing.transpose()?;
        let (mut slices, mut bytes) = (Vec::new(), Vec::new());
        let (mut start, mut load, mut all_bytes) = (0, 0.0, 0.0);
        for row in 0..rows {
            // A constant has one entry for all rows.
            bytes.clear();
            bytes.extend(sizes.iter().map(|sizes| sizes[row % sizes.len()]));
            all_bytes += bytes[0];
            let pattern = patterns[row % patterns.len()];
            let mut cost = (model.cost)(&Row { bytes: &bytes, pattern });
            let worst_steps = cost.steps * bytes[0].max(1.0);
            // A call that would be cheap for a usual text is not refused for the time that a longer one takes.
            bytes[0] = bytes[0].min(USUAL_BATCH_BYTES);
            let steps = (model.cost)(&Row { bytes: &bytes, pattern }).steps;
            match &mut timing {
                Some((least_steps, search)) if worst_steps > *least_steps => {
                    self.allow(Cost { steps, ..pattern })?;
                    let Found { time, made_bytes } = search(row)?;
                    let part = time.div_duration_f64(MOST_TIME);
                    if part > 1.0 {
                        let why = format!("takes too long for one row; the limit is {MOST_TIME:?}");
                        self.refuse(why)?;
                    }
                    cost.steps = cost.steps.max(part * MOST_PER_ROW.steps);
                    cost.bytes = made_bytes.map_or(cost.bytes, |it| pattern.bytes + it as f64);
                }
                Some(_) => cost.steps = worst_steps,
                None => {}
            }
            self.allow(Cost { steps, ..cost })?;
            // A constant pattern is compiled once for the whole slice.
            cost.bytes -= if patterns.len() == 1 { pattern.bytes } else { 0.0 };
            let part = (cost.bytes / MOST_PER_ROW.bytes).max(cost.steps / MOST_PER_ROW.steps);
            if load + part > SLICE_PART && row > start {
                slices.push(start..row);
                (start, load) = (row, 0.0);
            }
            load += part;
        }
        slices.push(start..rows);
        Ok((slices, all_bytes))
    }

    fn allow(&self, cost: Cost) -> Result<()> {
        if cost.bytes > MOST_PER_ROW.bytes {
            let [size, limit] =
                [cost.bytes, MOST_PER_ROW.bytes].map(|bytes| human_readable_size(bytes as usize));
            return self.refuse(format!("could take {size} for one row; the limit is {limit}"));
        }
        if cost.steps > MOST_PER_ROW.steps {
            let (steps, limit) = (cost.steps, MOST_PER_ROW.steps);
            return self.refuse(format!(
                "could take {steps:.1e} steps for one row; the limit is {limit:.1e}"
            ));
        }
        Ok(())
    }

    fn refuse(&self, why: String) -> Result<()> {
        let what = match &self.template {
            Expr::ScalarFunction(call) => format!("{}()", call.name()),
            _ => "matching a pattern".to_owned(),
        };
        Err(Error::invalid(format!("{what} {why}")).into())
    }
}

/// One for each row, or one for all if the pattern and the flags are constants.
fn regex_costs(patterns: &ArrayRef, flags: Option<&ArrayRef>) -> Result<Vec<Cost>> {
    let patterns = cast(patterns, &DataType::Utf8View)?;
    let flags = flags.map(|flags| cast(flags, &DataType::Utf8View)).transpose()?;
    let (rows, mut seen) =
        (patterns.len().max(flags.as_ref().map_or(0, |it| it.len())), HashMap::new());
    let sources =
        (0..rows).map(|row| (text_at(Some(&patterns), row), text_at(flags.as_ref(), row)));
    Ok(sources.map(|it| *seen.entry(it).or_insert_with(|| cost::of_regex(it.0, it.1))).collect())
}

impl ScalarUDFImpl for Limited {
    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = call.args.iter().map(|argument| match argument {
            ColumnarValue::Scalar(value) => value.to_array(),
            ColumnarValue::Array(values) => Ok(Arc::clone(values)),
        });
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let is_constant = call.args.iter().all(|it| matches!(it, ColumnarValue::Scalar(_)));
        let rows = if is_constant { 1 } else { call.number_rows };
        let (slices, given_bytes) = self.slices(&arguments, rows)?;
        let (expr, batch) = self.prepare(&call, rows)?;
        let (mut results, mut made_bytes) = (Vec::new(), 0.0);
        for slice in slices {
            cancel::check()?;
            if made_bytes > given_bytes + MOST_GROWTH_BYTES {
                let limit = human_readable_size(MOST_GROWTH_BYTES as usize);
                self.refuse(format!("would make too much at once; the limit is {limit}"))?;
            }
            let result = expr.evaluate(&batch.slice(slice.start, slice.len()))?;
            let result = result.into_array(slice.len())?;
            made_bytes += cost::sizes(&result)?.iter().sum::<f64>();
            results.push(result);
        }
        let result = concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
        Ok(match is_constant {
            true => ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?),
            false => ColumnarValue::Array(result),
        })
    }

    /// Arguments such as `'%' || 'a' || '%'` have become constants by now.
    fn simplify(&self, arguments: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        // If all are, and have not been folded, the call will fail. It had better do so at once.
        if let Some(values) = arguments.iter().map(constant).collect::<Option<Vec<_>>>() {
            self.slices(&values.iter().map(|it| it.to_array()).collect::<Result<Vec<_>>>()?, 1)?;
        }
        Ok(match is_cheap(self.model(), &arguments)? {
            true => ExprSimplifyResult::Simplified(self.applied_to(arguments)?),
            false => ExprSimplifyResult::Original(arguments),
        })
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let (expr, schema) = self.bind(call.arg_fields, call.scalar_arguments)?;
        Ok(Field::new(&self.name, expr.get_type(&schema)?, expr.nullable(&schema)?).into())
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of {} comes with its field", self.name)
    }

    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }
}
