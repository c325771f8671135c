//! Comparisons with each item of an array, and the order of `array_sort`.
//!
//! ```sql
//! SELECT 0 > ANY(ARRAY[1, NULL]), NULL = ANY(CAST(ARRAY[] AS INT[]))
//! ----
//! NULL false
//! ```
//!
//! ```sql
//! SELECT array_sort(ARRAY[3, NULL, 1])[1]
//! ----
//! 1
//! ```
//!
//! ```sql
//! SELECT ARRAY[1, NULL] > ARRAY[1, 2], array_has(ARRAY[CAST(1 AS DECIMAL(3, 1))], 1)
//! ----
//! true true
//! ```

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int64Array, UInt32Array, make_comparator,
};
use arrow::compute::{SortOptions, is_null, nullif, or, take};
use arrow::datatypes::DataType::{
    self, Boolean, FixedSizeList, Int64, LargeList, List, Null, Utf8,
};
use arrow::datatypes::Int64Type;
use datafusion::common::utils::{base_type, coerced_type_with_base_type_only, list_ndims};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::functions_nested::array_has::array_has_all_udf;
use datafusion::logical_expr::binary::{comparison_coercion, type_union_resolution};
use datafusion::logical_expr::{
    ArrayFunctionArgument, ArrayFunctionSignature, ColumnarValue, Operator, ScalarFunctionArgs,
    TypeSignature,
};
use datafusion::physical_expr_common::datum::apply_cmp;

use super::own::{Call, Own, Types};
use crate::workarounds::{by_length, common_type, compared_type};

/// `x < ANY(array)` is planned as `compare_any(x, '<', array)`, and `ALL` as the negation of the
/// opposite comparison.
pub(super) const COMPARE_ANY: Own = Own::new(
    "compare_any",
    "a value, a comparison and an array of such values",
    types,
    compare_any,
)
.nullable();

/// `whole @> part`. DataFusion's `array_has_all` takes a NULL for an empty array.
pub(crate) const CONTAINS: Own = Own::new("contains_all", "two arrays", contains_types, contains);

/// -1, 0 or 1, as the first array is less than the second, equal or greater. To DataFusion's `<` a NULL
/// item is the least, and to the peers the greatest.
pub const ORDER: Own = Own::new(
    "order_of_arrays",
    "two arrays",
    |given| Some((given.to_vec(), Int64)),
    |call| {
        let (left, right) = (call.array(0)?, call.array(1)?);
        let order = make_comparator(&left, &right, SortOptions::default().nulls_last())?;
        let of_row =
            |row| (left.is_valid(row) && right.is_valid(row)).then(|| order(row, row) as i64);
        Ok(Arc::new(Int64Array::from_iter((0..call.rows).map(of_row))))
    },
);

/// What each argument is, for the form of a function that takes `count`, with an item among them.
pub(super) fn roles(signature: &TypeSignature, count: usize) -> Option<&[ArrayFunctionArgument]> {
    match signature {
        TypeSignature::OneOf(forms) => forms.iter().find_map(|it| roles(it, count)),
        TypeSignature::ArraySignature(ArrayFunctionSignature::Array { arguments, .. }) => {
            let has_item = arguments.contains(&ArrayFunctionArgument::Element);
            (has_item && arguments.len() == count).then_some(arguments)
        }
        _ => None,
    }
}

/// The `given` types, with one kind of number for arrays and items. DataFusion casts no item to a decimal.
pub(super) fn with_items_alike(signature: &TypeSignature, given: &[DataType]) -> Vec<DataType> {
    use ArrayFunctionArgument::{Array, Element};
    let mut types = given.to_vec();
    let roles = roles(signature, given.len()).unwrap_or_default();
    let holders = types.iter_mut().zip(roles).filter(|(_, role)| matches!(role, Array | Element));
    let holders = Vec::from_iter(holders.map(|(it, _)| it).filter(|it| !it.is_null()));
    let items = Vec::from_iter(holders.iter().map(|it| base_type(it)));
    if items.iter().any(DataType::is_decimal)
        && let Some(common) = common_type(&items).or_else(|| type_union_resolution(&items))
    {
        holders
            .into_iter()
            .for_each(|it| *it = coerced_type_with_base_type_only(it, &common, None));
    }
    types
}

fn contains_types(given: &[DataType]) -> Option<Types> {
    let [whole, part] = given else { return None };
    Some((vec![comparison_coercion(whole, part).filter(DataType::is_nested)?; 2], Boolean))
}

fn contains(call: &Call) -> Result<ArrayRef> {
    let is_unknown = or(&is_null(&call.array(0)?)?, &is_null(&call.array(1)?)?)?;
    Ok(nullif(&super::delegate(call, &array_has_all_udf())?, &is_unknown)?)
}

fn types(given: &[DataType]) -> Option<Types> {
    let (value, item) = match given {
        [value, _, List(item) | LargeList(item) | FixedSizeList(item, _)] => {
            (value, item.data_type())
        }
        // Text such as '{1,2}' is read as a list of what it is compared with.
        [value, _, Null | Utf8] => (value, value),
        _ => return None,
    };
    let ours = compared_type(&[value.clone(), item.clone()]);
    let common = match ours.or_else(|| comparison_coercion(value, item))? {
        Null => Boolean,
        common => common,
    };
    Some((vec![common.clone(), Utf8, DataType::new_list(common, true)], Boolean))
}

fn compare_any(call: &Call) -> Result<ArrayRef> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let sign = call.constant_text(1).unwrap_or_default();
    let Some(operator) =
        [Eq, NotEq, Lt, LtEq, Gt, GtEq].into_iter().find(|it| it.to_string() == sign)
    else {
        return plan_err!("{sign} is not a comparison");
    };
    let values = by_length(call.array(0)?)?;
    let any = |row: usize, items: ArrayRef| -> Result<Option<bool>> {
        let value = take(&values, &UInt32Array::from_value(row as u32, items.len()), None)?;
        let tests =
            apply_cmp(operator, &ColumnarValue::Array(value), &ColumnarValue::Array(items))?;
        let tests = tests.into_array(1)?;
        let is_true = tests.as_boolean().true_count() > 0;
        Ok((is_true || tests.null_count() == 0).then_some(is_true))
    };
    // A constant array is not written out for each row.
    let lists = call.value(2).to_array(1)?;
    let lists = lists.as_list::<i32>();
    let answers = (0..call.rows).map(|row| match row % lists.len() {
        at if lists.is_null(at) => Ok(None),
        at => any(row, by_length(lists.value(at))?),
    });
    Ok(Arc::new(answers.collect::<Result<BooleanArray>>()?))
}

/// Makes a call of `array_sort` put NULLs last, unless it says otherwise.
pub(super) fn nulls_last(call: &mut ScalarFunctionArgs) -> Result<()> {
    let defaults = ["ASC", "NULLS LAST"].into_iter().skip(call.args.len().saturating_sub(1));
    call.args.extend(defaults.map(|it| ColumnarValue::Scalar(it.into())));
    Ok(())
}

/// These accept an array of arrays, and then fail as if DataFusion were at fault.
pub(super) const OF_NUMBERS: [&str; 7] = [
    "array_add",
    "array_avg",
    "array_product",
    "array_scale",
    "array_subtract",
    "array_sum",
    "inner_product",
];

pub(super) fn refuse_nested(call: &mut ScalarFunctionArgs) -> Result<()> {
    match call.arg_fields.iter().any(|it| list_ndims(it.data_type()) > 1) {
        true => plan_err!("this function takes an array of numbers, not an array of arrays"),
        false => Ok(()),
    }
}

/// If no argument has a type, `make_array` would make one array of all their rows.
pub(super) fn of_nulls(items: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    let nulls = || ScalarValue::new_list_nullable(&vec![ScalarValue::Null; items.len()], &Null);
    Ok(items.iter().all(|it| it.data_type().is_null()).then(|| ScalarValue::List(nulls()).into()))
}

/// `array_slice` adds its step to a position in 32 bits. No array is as long as the step that this leaves.
pub(super) fn limit_step(call: &mut ScalarFunctionArgs) -> Result<()> {
    const LONGEST: i64 = 1 << 30;
    if let Some(step) = call.args.get_mut(3).filter(|it| it.data_type() == DataType::Int64) {
        let steps = step.to_array(call.number_rows)?;
        let limited: Int64Array =
            steps.as_primitive::<Int64Type>().unary(|it| it.clamp(-LONGEST, LONGEST));
        *step = ColumnarValue::Array(Arc::new(limited));
    }
    Ok(())
}
