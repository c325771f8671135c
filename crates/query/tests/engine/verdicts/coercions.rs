//! No function silently makes text of a value, or a float of an exact number, unless that is its job.

use std::collections::BTreeSet;

use apiary_query::session;
use arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit, TimeUnit};
use datafusion::logical_expr::type_coercion::functions::{UDFCoercionExt, fields_with_udf};

/// These are functions of text, or take the name of a zone. They write a value as a cast does.
const MAKE_TEXT: &str = "character_length concat concat_ws find_in_set from_unixtime left lpad \
    overlay regexp_count regexp_instr regexp_match regexp_replace reverse right rpad string_agg \
    substr_index translate";

/// These are computed in doubles in Postgres or DuckDB too, or take a fraction.
const MAKE_FLOATS: &str = "acos acosh approx_median approx_percentile_cont \
    approx_percentile_cont_with_weight asin asinh atan atan2 atanh cbrt ceil corr cos cosh cot \
    counter_agg covar_pop covar_samp degrees exp floor gauge_agg ln log log10 log2 median nanvl \
    percentile_cont percentile_disc power radians regr_avgx regr_avgy regr_count regr_intercept \
    regr_r2 regr_slope regr_sxx regr_sxy regr_syy signum sin sinh sqrt stddev stddev_pop tan tanh \
    to_timestamp trunc var var_pop";

#[test]
fn only_functions_of_text_or_of_doubles_convert_their_arguments_to_those() {
    let state = session::state(session::config(1), Default::default());
    let mut found = Found::default();
    state.scalar_functions().values().for_each(|it| found.note(&**it));
    state.aggregate_functions().values().for_each(|it| found.note(&**it));
    state.window_functions().values().for_each(|it| found.note(&**it));
    let words = |names: BTreeSet<String>| Vec::from_iter(names).join(" ");
    assert_eq!((&*words(found.text), &*words(found.floats)), (MAKE_TEXT, MAKE_FLOATS));
}

#[derive(Default)]
struct Found {
    text: BTreeSet<String>,
    floats: BTreeSet<String>,
}

impl Found {
    /// Tries `function` on up to three arguments of exact types.
    fn note(&mut self, function: &impl UDFCoercionExt) {
        let exact = [
            DataType::Int64,
            DataType::Decimal128(30, 2),
            DataType::Boolean,
            DataType::Date32,
            DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
            DataType::Interval(IntervalUnit::MonthDayNano),
            DataType::Binary,
        ];
        let fields = exact.map(|it| FieldRef::from(Field::new("", it, true)));
        let mut calls = vec![Vec::new()];
        for _ in 0..3 {
            let longer = |call: &Vec<_>| fields.clone().map(|it| [&call[..], &[it]].concat());
            calls = calls.iter().flat_map(longer).collect();
            let coerced = calls.iter().filter_map(|it| fields_with_udf(it, function).ok());
            for argument in coerced.flatten() {
                match argument.data_type() {
                    it if it.is_string() => self.text.insert(function.name().to_owned()),
                    it if it.is_floating() => self.floats.insert(function.name().to_owned()),
                    _ => false,
                };
            }
        }
    }
}
