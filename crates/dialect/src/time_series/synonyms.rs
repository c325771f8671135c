//! Functions of DuckDB, Postgres and InfluxDB 3 that are only other words for what there is already.
//! Written out before planning, they use summaries just as those do.

use std::ops::ControlFlow;

use apiary_exec::error::Result;
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Interval, Value,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

use crate::walk::visit_expressions_mut;

/// A call has as many arguments as its meaning has `$n`. None is used twice, since calls can be nested.
const MEANINGS: &[(&str, &str)] = &[
    ("age", "age(current_date, $1)"),
    ("approx_count_distinct", "count(DISTINCT $1)"),
    ("approx_quantile", "percentile_cont($1, $2)"),
    ("ceiling", "ceil($1)"),
    ("count_if", "count(*) FILTER (WHERE $1)"),
    ("date", "CAST($1 AS DATE)"),
    ("date_add", "($1 + $2)"),
    ("day", "date_part('day', $1)"),
    ("dayname", "to_char($1, 'FMDay')"),
    ("dayofmonth", "date_part('day', $1)"),
    ("dayofweek", "date_part('dow', $1)"),
    ("dayofyear", "date_part('doy', $1)"),
    ("epoch", "date_part('epoch', $1)"),
    ("hour", "date_part('hour', $1)"),
    ("ifnull", "coalesce($1, $2)"),
    ("isfinite", "(abs($1) < CAST('Infinity' AS DOUBLE))"),
    ("isinf", "(abs($1) = CAST('Infinity' AS DOUBLE))"),
    ("isodow", "date_part('isodow', $1)"),
    ("isoyear", "date_part('isoyear', $1)"),
    ("last_day", "CAST(date_trunc('month', $1) + INTERVAL '1 month' - INTERVAL '1 day' AS DATE)"),
    (
        "make_interval",
        "($1 * INTERVAL '1 year' + $2 * INTERVAL '1 month' + $3 * INTERVAL '7 days' + $4 * INTERVAL '1 day' \
          + $5 * INTERVAL '1 hour' + $6 * INTERVAL '1 minute' + $7 * INTERVAL '1 second')",
    ),
    (
        "make_timestamp",
        "(make_date($1, $2, $3) + part_of_time(part_of_time($4, 24) * INTERVAL '1 hour' \
         + part_of_time($5, 59) * INTERVAL '1 minute' + part_of_time($6, 60e0) * INTERVAL '1 second', INTERVAL '24 hours'))",
    ),
    ("make_timestamptz", "CAST(make_timestamp($1, $2, $3, $4, $5, $6) AS TIMESTAMPTZ)"),
    ("make_timestamptz", "timezone($7, make_timestamp($1, $2, $3, $4, $5, $6))"),
    ("minute", "date_part('minute', $1)"),
    ("mod", "($1 % $2)"),
    ("month", "date_part('month', $1)"),
    ("monthname", "to_char($1, 'FMMonth')"),
    ("nvl", "coalesce($1, $2)"),
    ("nvl2", "CASE WHEN ($1) IS NOT NULL THEN $2 ELSE $3 END"),
    ("quarter", "date_part('quarter', $1)"),
    ("second", "date_part('second', $1)"),
    ("sign", "CAST(nanvl(signum(CAST($1 AS DOUBLE)), 0) AS DECIMAL(1, 0))"),
    ("strftime", "to_char($1, replace(replace($2, '%f', '%6f'), '%g', '%3f'))"),
    ("to_days", "($1 * INTERVAL '1 day')"),
    ("to_hours", "($1 * INTERVAL '1 hour')"),
    ("to_minutes", "($1 * INTERVAL '1 minute')"),
    ("to_seconds", "($1 * INTERVAL '1 second')"),
    ("week", "date_part('week', $1)"),
    ("weekofyear", "date_part('week', $1)"),
    ("year", "date_part('year', $1)"),
];

/// Without parentheses these may also name a column, and so are left to the planning.
pub(crate) const CLOCK_WORDS: [(&str, &str); 2] =
    [("localtime", "CAST(now() AS TIME)"), ("localtimestamp", "CAST(now() AS TIMESTAMP)")];

/// What `expr` means, if it is a synonym.
pub fn meaning(expr: &Expr) -> Result<Option<Expr>> {
    // DuckDB's `INTERVAL 1 HOUR`, which a window's frame takes only with quotes, and `INTERVAL (n) HOUR`.
    if let Expr::Interval(interval @ Interval { value, leading_field: Some(_), .. }) = expr
        && let Expr::Value(count) = &**value
        && let Value::Number(digits, _) = &count.value
    {
        return Ok(Some(Expr::Interval(Interval {
            value: Box::new(text(digits)),
            ..interval.clone()
        })));
    }
    if let Expr::Interval(interval @ Interval { value, leading_field: Some(_), .. }) = expr
        && let Expr::Nested(count) = &**value
    {
        let one = Box::new(text("1"));
        let unit = Expr::Interval(Interval { value: one, ..interval.clone() });
        return written_out("($1 * $2)", &[count, &unit]).map(Some);
    }
    let Some((name, arguments)) = plain_call(expr) else { return Ok(None) };
    match (&*name, &arguments[..]) {
        ("date_bin_wallclock", [width, time, origin @ ..]) => {
            return on_wall_clock(width, time, origin);
        }
        ("date_trunc", [Expr::Value(unit), time, zone]) => {
            let unit = unit.clone().into_string().unwrap_or_default().to_lowercase();
            let width = match &*unit {
                "quarter" => "3 months".to_owned(),
                "second" | "minute" | "hour" | "day" | "week" | "month" | "year" => {
                    format!("1 {unit}")
                }
                _ => return Ok(None),
            };
            return written_out("time_bucket($1, $2, $3)", &[&text(&width), time, zone]).map(Some);
        }
        // As in DuckDB, a pattern that has a zone gives an instant.
        ("strptime", [time, pattern @ Expr::Value(letters)])
            if letters.to_string().replace("%%", "").to_lowercase().contains("%z") =>
        {
            return written_out("strptime_tz($1, $2)", &[time, pattern]).map(Some);
        }
        // The exact answer is as good an approximation as any.
        ("approx_percentile", [fraction, sketch])
            if let Some((name, values)) = plain_call(sketch)
                && let ("percentile_agg", [value]) = (&*name, &values[..]) =>
        {
            return written_out("percentile_cont($1, $2)", &[value, fraction]).map(Some);
        }
        _ => {}
    }
    let is_it = |(known, meaning): &&(&str, &str)| {
        *known == name && meaning.matches('$').count() == arguments.len()
    };
    let is_bare = matches!(expr, Expr::Function(call) if call.args == FunctionArguments::None);
    let mut meanings = MEANINGS.iter().chain(CLOCK_WORDS.iter().filter(|_| !is_bare));
    meanings.find(is_it).map(|(_, meaning)| written_out(meaning, &arguments)).transpose()
}

/// InfluxDB's `date_bin_wallclock(width, tz(time, 'zone') [, origin])`, whose origin is a local time.
fn on_wall_clock(width: &Expr, time: &Expr, origin: &[&Expr]) -> Result<Option<Expr>> {
    let (time, zone) = match (time, plain_call(time)) {
        (Expr::AtTimeZone { timestamp, time_zone }, _) => (&**timestamp, &**time_zone),
        (_, Some((name, arguments))) if name == "tz" && arguments.len() == 2 => {
            (arguments[0], arguments[1])
        }
        _ => (time, &text("UTC")),
    };
    let origin = match origin {
        _ if !matches!(zone, Expr::Value(_)) => return Ok(None),
        [] => &text("1970-01-01"),
        [origin] => origin,
        _ => return Ok(None),
    };
    let meaning = "time_bucket($1, $2, $3, timezone($3, CAST($4 AS TIMESTAMP)))";
    written_out(meaning, &[width, time, zone, origin]).map(Some)
}

/// The check of clauses has refused `FILTER`, `OVER` and the like with all but aggregates and windows.
pub fn plain_call(expr: &Expr) -> Option<(String, Vec<&Expr>)> {
    let Expr::Function(call) = expr else { return None };
    let list = match &call.args {
        FunctionArguments::None => return Some((call.name.to_string().to_lowercase(), Vec::new())),
        FunctionArguments::List(list) => list,
        FunctionArguments::Subquery(_) => return None,
    };
    let arguments = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) => Some(it),
        _ => None,
    });
    Some((call.name.to_string().to_lowercase(), arguments.collect::<Option<_>>()?))
}

fn text(text: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(text.to_owned()))
}

/// The expression `meaning`, with the `arguments` in the places of its `$n`.
pub fn written_out(meaning: &str, arguments: &[&Expr]) -> Result<Expr> {
    let mut expr = Parser::new(&GenericDialect).try_with_sql(meaning)?.parse_expr()?;
    _ = visit_expressions_mut(&mut expr, |part| {
        if let Expr::Value(value) = part
            && let Value::Placeholder(name) = &value.value
            && let Ok(number) = name[1..].parse::<usize>()
        {
            *part = arguments[number - 1].clone();
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(expr)
}
