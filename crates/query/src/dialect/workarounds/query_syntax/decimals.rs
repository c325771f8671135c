//! ```sql
//! SELECT CAST(floor(share * 100) AS INT) FROM (VALUES (0.29), (1)) t(share)
//! ----
//! 29
//! 100
//! ```
//!
//! DataFusion 55 answers 28, because it makes doubles of such numbers. In a table of constants, a
//! column that holds nothing but [literals](super::super::literals) without an exponent is of decimals.

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, ExactNumberInfo, Expr, Query, SetExpr, UnaryOperator, Value,
};

/// A product of two such columns and a `BIGINT` would soon have more digits than a decimal holds.
const MOST_DIGITS: usize = 15;

pub(super) fn of_table(table: &mut Query) {
    let SetExpr::Values(values) = &mut *table.body else { return };
    let width = values.rows.iter().map(|row| row.content.len()).min().unwrap_or(0);
    for at in 0..width {
        let sizes = values.rows.iter().map(|row| size_of(&row.content[at]));
        let Some(sizes) = sizes.collect::<Option<Vec<_>>>() else { continue };
        let (whole, places) = sizes.iter().fold((1, 0), |a, b| (a.0.max(b.0), a.1.max(b.1)));
        if places == 0 || whole + places > MOST_DIGITS {
            continue;
        }
        let size = ExactNumberInfo::PrecisionAndScale((whole + places) as u64, places as i64);
        for row in &mut values.rows {
            row.content[at] = Expr::Cast {
                kind: CastKind::Cast,
                expr: Box::new(row.content[at].clone()),
                data_type: DataType::Decimal(size),
                array: false,
                format: None,
            };
        }
    }
}

/// The digits before and after the point, if `cell` is a plain number or NULL.
fn size_of(cell: &Expr) -> Option<(usize, usize)> {
    let unsigned = match cell {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => expr,
        unsigned => unsigned,
    };
    let Expr::Value(value) = unsigned else { return None };
    match &value.value {
        Value::Null => Some((0, 0)),
        Value::Number(digits, _) if !digits.contains(['e', 'E', '_']) => {
            let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
            Some((whole.len(), fraction.len()))
        }
        _ => None,
    }
}
