//! DataFusion's functions, with some amended under their own names and some replaced by [our own](own).
//!
//! [`aggregate`] and [`window`] have the aggregates and the window functions. [`time`] makes
//! bucketing right for every timestamp that a table can hold, [`calendar`] makes it quick, and
//! [`bucket`] adds `time_bucket`. [`zone`], [`span`], [`instants`], [`pattern`], [`math`],
//! [`letters`], [`matching`] and [`arrays`] give the answers of Postgres and DuckDB. [`size`] stops one call from
//! allocating more than the node has.

mod age;
pub mod aggregate;
pub mod arithmetic;
pub mod arrays;
pub mod bucket;
pub(crate) mod calendar;
mod elapsed;
mod extremes;
pub(crate) mod grouping_sets;
pub mod instants;
pub(crate) mod json;
mod letters;
pub(crate) mod matching;
mod math;
mod nested_nulls;
pub mod own;
pub mod pattern;
pub(crate) mod session_functions;
mod size;
pub mod snap;
pub mod span;
pub mod time;
mod vectors;
mod width_bucket;
pub mod window;
pub mod zone;
pub(crate) mod zone_names;

use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, new_null_array};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::sort_properties::{ExprProperties, SortProperties};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    ColumnarValue, Documentation, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature,
};

use self::own::{Call, Own};
use super::time_series;
use super::workarounds::{CAST_LIKE, VALUE_IN_ROW, common_type};

/// Every scalar function.
pub fn all() -> Vec<Arc<ScalarUDF>> {
    ALL.clone()
}

/// The function called `name`, which must exist.
pub fn named(name: &str) -> Arc<ScalarUDF> {
    Arc::clone(ALL.iter().find(|it| it.name() == name).expect("there is such a function"))
}

const OWN: [Own; 24] = [
    elapsed::DATE_DIFF,
    elapsed::EPOCH_MS,
    elapsed::EPOCH_US,
    age::AGE,
    width_bucket::WIDTH_BUCKET,
    zone::TIMEZONE,
    pattern::TO_CHAR,
    instants::TO_TIMESTAMP,
    instants::TO_DATE,
    instants::STRPTIME,
    instants::STRPTIME_TZ,
    instants::ROUND_TIME,
    instants::PART_OF_TIME,
    instants::SERIES_BOUND,
    matching::SIMILAR_TO_ESCAPE,
    matching::WITH_BACKSLASHES,
    matching::REGEXP_SPLIT_TO_ARRAY,
    json::EXTRACT_PATH,
    json::EXTRACT_PATH_TEXT,
    json::TYPEOF,
    json::ARRAY_LENGTH,
    arrays::COMPARE_ANY,
    CAST_LIKE,
    VALUE_IN_ROW,
];

static ALL: LazyLock<Vec<Arc<ScalarUDF>>> = LazyLock::new(|| {
    let others =
        [instants::now(), bucket::time_bucket(), calendar::date_of(), size::within_limit()];
    let ours: Vec<_> =
        OWN.into_iter().map(Own::udf).chain(others).chain(time_series::functions()).collect();
    let mut originals = SessionStateDefaults::default_scalar_functions();
    originals.retain(|original| ours.iter().all(|it| it.name() != original.name()));
    // These make text of times and doubles of decimals. Their names are synonyms for `coalesce` and `CASE`.
    originals.retain(|original| !matches!(original.name(), "nvl" | "nvl2"));
    originals.into_iter().map(amend).chain(ours).collect()
});

fn amend(original: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    let mut how = Amendments { size: size::estimator(original.name()), ..Amendments::default() };
    let takes_an_item =
        (2..=4).any(|count| arrays::roles(&original.signature().type_signature, count).is_some());
    match original.name() {
        "date_trunc" => {
            how.shortcut = Some(time::date_trunc);
            how.types = Some(time::keep_microseconds);
        }
        "date_bin" => {
            how.shortcut = Some(time::date_bin);
            how.types = Some(time::keep_microseconds);
        }
        "date_part" => how.shortcut = Some(calendar::date_part),
        "to_time"
        | "to_unixtime"
        | "to_timestamp_seconds"
        | "to_timestamp_millis"
        | "to_timestamp_micros"
        | "to_timestamp_nanos" => how.takes_patterns = true,
        "greatest" => how.shortcut = Some(extremes::greatest),
        "least" => how.shortcut = Some(extremes::least),
        "upper" => how.shortcut = Some(letters::upper),
        "lower" => how.shortcut = Some(letters::lower),
        "regexp_replace" => how.prepare = Some(matching::respell_replacement),
        "array_has_any" => how.is_strict = true,
        "array_sort" => how.prepare = Some(arrays::nulls_last),
        "array_distance" => how.finish = Some(vectors::mend_distances),
        "array_normalize" | "cosine_distance" => how.prepare = Some(vectors::rescale),
        name if arrays::OF_NUMBERS.contains(&name) => how.prepare = Some(arrays::refuse_nested),
        "lpad" | "rpad" | "array_resize" => how.prepare = Some(size::floor_length),
        "generate_series" | "range" => how.prepare = Some(instants::bounds_in_nanoseconds),
        "coalesce" => how.reads_text = true,
        "make_array" => (how.reads_text, how.shortcut) = (true, Some(arrays::of_nulls as _)),
        "array_slice" => how.prepare = Some(arrays::limit_step),
        "floor" | "ceil" => how.types = Some(math::with_room_to_round),
        name @ ("round" | "trunc") => {
            how.prepare = Some(math::limit_places);
            how.shortcut = (name == "trunc").then_some(math::whole_part);
            how.finish = Some(math::without_overflow);
        }
        "nullif" => {
            (how.shortcut, how.finish) = (Some(math::null_if as _), Some(nested_nulls::clear as _))
        }
        name if nested_nulls::READERS.contains(&name) => {
            how.prepare = Some(nested_nulls::clear_arguments)
        }
        "regexp_instr" => how.prepare = Some(matching::start_at_the_match),
        "asinh" => {
            (how.shortcut, how.types) = (Some(math::asinh as _), Some(math::in_doubles as _))
        }
        "acosh" => {
            (how.shortcut, how.types) = (Some(math::acosh as _), Some(math::in_doubles as _))
        }
        name if math::IN_DOUBLES.contains(&name) => how.types = Some(math::in_doubles),
        // Only for its order, which the original fails to work out if its argument has no known bounds.
        "abs" => {}
        _ if how.size.is_some() || takes_an_item => {}
        _ => return original,
    }
    if takes_an_item {
        how.types = Some(|_, coerced| coerced);
    }
    let signature = match how.types {
        Some(_) => Signature::user_defined(original.signature().volatility),
        None => original.signature().clone(),
    };
    Arc::new(ScalarUDF::from(Amended { original, signature, how }))
}

/// What DataFusion's `original` makes of the arguments of a call of our own.
fn delegate(call: &Call, original: &ScalarUDF) -> Result<ArrayRef> {
    let arg_fields = &call.original.arg_fields;
    let scalar_arguments = &vec![None; arg_fields.len()];
    let return_field =
        original.return_field_from_args(ReturnFieldArgs { arg_fields, scalar_arguments })?;
    original
        .invoke_with_args(ScalarFunctionArgs { return_field, ..call.original.clone() })?
        .into_array(call.rows)
}

/// Syntax such as `extract(...)` and `[a, b]` is planned as calls of the original functions,
/// whatever the session has under their names. This makes them calls of ours, and bounds `||`.
#[derive(Debug)]
pub struct UseAmended;

impl FunctionRewrite for UseAmended {
    fn name(&self) -> &str {
        "use_amended"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        _: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        if let Expr::ScalarFunction(call) = &mut expr
            && let Some(ours) = ALL.iter().find(|it| it.name() == call.name())
            && ours.inner().is::<Amended>()
        {
            call.func = Arc::clone(ours);
            return Ok(Transformed::yes(expr));
        }
        if matches!(&expr, Expr::BinaryExpr(binary) if binary.op == Operator::StringConcat) {
            return Ok(Transformed::yes(size::within_limit().call(vec![expr])));
        }
        Ok(Transformed::no(expr))
    }
}

type Shortcut = fn(&[ColumnarValue]) -> Result<Option<ColumnarValue>>;
type Correction = fn(&[ColumnarValue], ColumnarValue) -> Result<ColumnarValue>;
type Retyping = fn(&[DataType], Vec<DataType>) -> Vec<DataType>;

#[derive(Debug, Default)]
struct Amendments {
    /// Changes the types to which the original would have the given ones cast.
    types: Option<Retyping>,
    /// Changes the values of the arguments.
    prepare: Option<fn(&mut ScalarFunctionArgs) -> Result<()>>,
    /// Says how large the result would be.
    size: Option<size::Estimator>,
    /// Answers the calls that it knows, and leaves the rest to the original.
    shortcut: Option<Shortcut>,
    /// Corrects the original's answer, given the arguments.
    finish: Option<Correction>,
    /// Whether text among times, bytes or booleans is read as one of them, where the original refuses it.
    reads_text: bool,
    /// Whether it reads a time by patterns, of which the original can leave fields unused.
    takes_patterns: bool,
    /// Whether it must be NULL if an argument is, where the original can overlook that.
    is_strict: bool,
}

#[derive(Debug)]
struct Amended {
    original: Arc<ScalarUDF>,
    signature: Signature,
    how: Amendments,
}

impl PartialEq for Amended {
    fn eq(&self, other: &Self) -> bool {
        self.original == other.original
    }
}

impl Eq for Amended {}

impl Hash for Amended {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.original.hash(state);
    }
}

impl ScalarUDFImpl for Amended {
    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if let Some(prepare) = self.how.prepare {
            prepare(&mut call)?;
        }
        if let Some(estimate) = self.how.size {
            size::check(self.name(), estimate, &call)?;
        }
        if let Some(shortcut) = self.how.shortcut
            && let Some(answer) = shortcut(&call.args)?
        {
            return answer.cast_to(call.return_type(), None);
        }
        if self.how.takes_patterns
            && let Some(times) = pattern::parsing::for_datafusion(self.name(), &call.args)?
        {
            return times.cast_to(call.return_type(), None);
        }
        if let Some(finish) = self.how.finish {
            let arguments = call.args.clone();
            return finish(&arguments, self.original.invoke_with_args(call)?);
        }
        if !self.how.is_strict {
            return self.original.invoke_with_args(call);
        }
        let (arguments, rows) = (call.args.clone(), call.number_rows);
        let mut answers = self.original.invoke_with_args(call)?.into_array(rows)?;
        for argument in arguments {
            answers = match argument {
                ColumnarValue::Array(values) => nullif(&answers, &is_null(&values)?)?,
                ColumnarValue::Scalar(it) if it.is_null() => {
                    new_null_array(answers.data_type(), rows)
                }
                ColumnarValue::Scalar(_) => answers,
            };
        }
        Ok(ColumnarValue::Array(answers))
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        if self.how.reads_text
            && let Some(bytes) = common_type(types).filter(DataType::is_binary)
        {
            return Ok(vec![bytes; types.len()]);
        }
        if self.how.reads_text
            && let Some(other) =
                types.iter().find(|it| it.is_temporal() || **it == DataType::Boolean)
        {
            let read = types.iter().map(|it| if it.is_string() { other } else { it });
            // No text can be cast to a difference of times.
            let read = Vec::from_iter(read.map(|it| match it {
                DataType::Duration(_) => DataType::Interval(IntervalUnit::MonthDayNano),
                it => it.clone(),
            }));
            return self
                .original
                .coerce_types(types)
                .or_else(|_| self.original.coerce_types(&read));
        }
        let Some(amend) = self.how.types else { return self.original.coerce_types(types) };
        let types = &arrays::with_items_alike(&self.original.signature().type_signature, types);
        let fields: Vec<_> =
            types.iter().map(|it| Field::new("", it.clone(), true).into()).collect();
        let coerced = fields_with_udf(&fields, &*self.original)?;
        let coerced = coerced.iter().map(|field| field.data_type().clone()).collect();
        Ok(amend(types, coerced))
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn name(&self) -> &str {
        self.original.name()
    }

    fn aliases(&self) -> &[String] {
        self.original.aliases()
    }

    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        self.original.schema_name(args)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.original.return_type(types)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.original.return_field_from_args(args)
    }

    fn is_strict(&self) -> bool {
        self.original.inner().is_strict()
    }

    fn simplify(&self, args: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        match self.how.shortcut.is_some() || self.name() == "coalesce" {
            true => self.original.simplify(args, context),
            // `concat` would become a call of the original, which has no limit.
            false => Ok(ExprSimplifyResult::Original(args)),
        }
    }

    fn short_circuits(&self) -> bool {
        self.original.short_circuits()
    }

    fn conditional_arguments<'a>(
        &self,
        args: &'a [Expr],
    ) -> Option<(Vec<&'a Expr>, Vec<&'a Expr>)> {
        self.original.conditional_arguments(args)
    }

    fn preimage(
        &self,
        args: &[Expr],
        value: &Expr,
        context: &SimplifyContext,
    ) -> Result<PreimageResult> {
        // A year that nanoseconds do not reach is given the bounds NULL.
        Ok(match self.original.preimage(args, value, context)? {
            PreimageResult::Range { interval, .. }
                if interval.lower().is_null() || interval.upper().is_null() =>
            {
                PreimageResult::None
            }
            preimage => preimage,
        })
    }

    fn output_ordering(&self, inputs: &[ExprProperties]) -> Result<SortProperties> {
        // `acos` and its like fail unless they can prove their argument to be in range.
        Ok(self.original.output_ordering(inputs).unwrap_or(SortProperties::Unordered))
    }

    fn documentation(&self) -> Option<&Documentation> {
        self.original.documentation()
    }
}
