//! Writes the session's zone into calls of scalar functions, and tells `AT TIME ZONE` and the
//! `interpolated_` functions where their times came from.

use std::sync::Arc;

use arrow::datatypes::DataType::{self, Interval};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit};

use super::expressions::{Localizer, inherited};
use super::meaning::{Kind, Meaning};
use crate::functions::bucket::{self, Edge};
use crate::functions::instants::TO_TIMESTAMP_IN_ZONE;
use crate::functions::named;
use crate::functions::pattern::{self, TO_CHAR_IN_ZONE};
use crate::functions::session_functions::{DATE_TRUNC, OFFSET_PART, SERIES};
use crate::functions::time::{instant, is_within_day, unit_named, wall_clock};
use crate::functions::zone::{FIRST_INSTANT, Zone};

/// Whether `expr` is a parameter or a call whose meaning depends on where a time came from, even in UTC.
pub(super) fn depends_on_origin(expr: &Expr) -> bool {
    matches!(expr, Expr::Placeholder(_))
        || matches!(expr, Expr::ScalarFunction(call)
        if call.name() == "timezone" || call.name().starts_with("interpolated_"))
}

/// The meaning of a field of this type, of a struct that has the meaning `whole`.
pub(super) fn of_field(whole: &Meaning, data_type: &DataType) -> Meaning {
    match (Kind::of(data_type), whole.kind) {
        (Kind::Zoned, Kind::Utc | Kind::Local) => {
            Meaning { is_of_lines: whole.is_of_lines, ..Kind::Utc.into() }
        }
        (kind, _) => kind.into(),
    }
}

impl Localizer<'_> {
    pub(super) fn call(&self, expr: &mut Expr, parts: &[Meaning], schema: &DFSchema) -> Meaning {
        let Expr::ScalarFunction(call) = expr else { return Meaning::default() };
        let (function, arguments) = (Arc::clone(&call.func), &mut call.args);
        let (name, count) = (function.name(), arguments.len());
        let meet = |arguments: &mut [Expr], is_chosen: &dyn Fn(usize) -> bool| {
            let operands = arguments.iter_mut().zip(parts).enumerate();
            self.meet(operands.filter(|it| is_chosen(it.0)).map(|it| it.1).collect(), schema)
        };
        let met = match (name, count) {
            ("timezone", 2) => return at_time_zone(expr, &parts[1]),
            ("cast_like", 2) if let Ok(to) = arguments[1].get_type(schema) => {
                return self.cast((&mut arguments[0], &parts[0]), &to, false, schema);
            }
            ("time_bucket" | "time_bucket_gapfill", 2..) => {
                return self.bucket(name, arguments, parts, schema);
            }
            _ if name.starts_with("interpolated_") && count >= 3 => {
                self.interpolate(arguments, parts, schema);
                return Meaning::default();
            }
            ("concat" | "concat_ws" | "array_to_string", _) => {
                arguments.iter_mut().zip(parts).for_each(|it| self.print(it, schema));
                return Kind::Text.into();
            }
            // Its result has the type of its first argument.
            ("nullif", 2) if parts[0].kind == Kind::Local => {
                self.cast((&mut arguments[1], &parts[1]), &wall_clock(), false, schema);
                return parts[0].clone();
            }
            ("coalesce" | "nullif" | "greatest" | "least" | "make_array", _) => {
                return meet(arguments, &|_| true);
            }
            ("date_bin" | "date_bin_gapfill", _) => {
                let met = meet(arguments, &|at| at > 0);
                Some(Meaning {
                    kind: met.kind,
                    is_of_lines: met.is_of_lines,
                    grid: Some(Arc::from([])),
                    ..Meaning::default()
                })
            }
            ("date_diff", _) => Some(meet(arguments, &|at| at > 0)),
            ("compare_any", _) => Some(meet(arguments, &|at| at != 1)),
            ("age" | "generate_series" | "range" | "locf", _) => {
                Some(meet(arguments, &|at| at < 2))
            }
            ("array_sort", _) => None,
            _ if name.starts_with("array_") || name == "contains_all" => {
                Some(meet(arguments, &|_| true))
            }
            _ => None,
        };
        let parts = met.as_ref().map_or(parts, std::slice::from_ref);
        if let Some(meaning) = self.in_session_zone(expr, parts, schema) {
            return meaning;
        }
        let by_type = || expr.get_type(schema).unwrap_or(DataType::Null);
        match name {
            "named_struct" | "struct" if let Expr::ScalarFunction(call) = &*expr => {
                let name_of = |at: usize| match name {
                    "struct" => Some(format!("c{at}")),
                    _ => constant_text(&call.args[at.checked_sub(1)?]).map(str::to_owned),
                };
                let in_utc = (0..parts.len()).filter(|&at| parts[at].kind == Kind::Utc);
                Meaning {
                    utc_fields: in_utc.filter_map(name_of).collect(),
                    ..inherited(expr, parts, schema)
                }
            }
            "get_field"
                if let Expr::ScalarFunction(call) = &*expr
                    && let Some(field) = call.args.get(1).and_then(constant_text)
                    && parts[0].utc_fields.iter().any(|it| it == field) =>
            {
                of_field(&Kind::Utc.into(), &by_type())
            }
            "get_field" | "arrow_cast" | "arrow_try_cast" | "first_time" | "last_time" => {
                of_field(&parts[0], &by_type())
            }
            "date_trunc" => match inherited(expr, parts, schema) {
                local @ Meaning { kind: Kind::Local, .. } => local,
                instant => Meaning { is_of_lines: instant.is_of_lines, ..instant.kind.into() },
            },
            _ if name.starts_with("to_") => Kind::of(&by_type()).into(),
            _ => inherited(expr, parts, schema),
        }
    }

    /// Rewrites a call if its answer depends on the session's zone. If its arguments have met, `parts`
    /// is what they have in common.
    fn in_session_zone(
        &self,
        expr: &mut Expr,
        parts: &[Meaning],
        schema: &DFSchema,
    ) -> Option<Meaning> {
        let (zone, Expr::ScalarFunction(call)) = (self.zone?, &mut *expr) else { return None };
        let time = parts.iter().max_by_key(|it| it.kind).cloned().unwrap_or_default();
        let function = Arc::clone(&call.func);
        let (name, arguments) = (function.name(), &mut call.args);
        let unit = arguments.first().and_then(|it| unit_named(it.as_literal()?));
        let is_within_day = unit.as_deref().is_some_and(is_within_day);
        let with_zone = |arguments: &mut Vec<Expr>| {
            Vec::from_iter(std::mem::take(arguments).into_iter().chain([lit(zone)]))
        };
        match (name, &mut arguments[..]) {
            ("current_date" | "current_time", []) => {
                let mut now = named("now").call(Vec::new());
                self.to_local(&mut now, schema);
                let is_date = name == "current_date";
                *expr = named(if is_date { "to_date" } else { "to_time" }).call(vec![now]);
                Some(if is_date { Kind::Local } else { Kind::Other }.into())
            }
            ("to_timestamp", [value]) => {
                Some(self.cast((value, &parts[0]), &instant(), false, schema))
            }
            ("to_timestamp", [_, patterns @ ..]) => {
                let is_by_clock = patterns.iter().all(lacks_zone);
                *expr = TO_TIMESTAMP_IN_ZONE.call(with_zone(arguments));
                Some(Meaning { kind: Kind::Zoned, is_by_clock, ..Meaning::default() })
            }
            _ if time.kind != Kind::Zoned => None,
            ("date_trunc", [_, _]) => {
                *expr = DATE_TRUNC.call(with_zone(arguments));
                let is_by_clock = time.is_by_clock || !is_within_day;
                Some(Meaning {
                    kind: Kind::Zoned,
                    is_by_clock,
                    grid: self.grid(),
                    ..Meaning::default()
                })
            }
            ("date_part", [_, value]) => {
                match unit.as_deref() {
                    Some("epoch") => {}
                    Some(part) if part.starts_with("timezone") => {
                        *expr = OFFSET_PART.call(with_zone(arguments))
                    }
                    _ => self.to_local(value, schema),
                }
                Some(Meaning::default())
            }
            ("to_char", [value, pattern]) => {
                match lacks_zone(pattern) {
                    true => self.to_local(value, schema),
                    false => *expr = TO_CHAR_IN_ZONE.call(with_zone(arguments)),
                }
                Some(Kind::Text.into())
            }
            ("to_date" | "to_local_time" | "to_time", [value]) => {
                self.to_local(value, schema);
                let kind = if name == "to_time" { Kind::Other } else { Kind::Local };
                Some(Meaning { kind, grid: self.grid(), ..Meaning::default() })
            }
            ("date_diff", _) if is_within_day => None,
            ("age", [from, to]) | ("date_diff", [_, from, to]) => {
                [from, to].into_iter().for_each(|it| self.to_local(it, schema));
                Some(Meaning::default())
            }
            ("generate_series" | "range", [_, _, _]) => {
                let mut arguments = with_zone(arguments);
                arguments.push(lit(name != "range"));
                *expr = SERIES.call(arguments);
                Some(time)
            }
            _ => None,
        }
    }

    /// As in TimescaleDB, buckets are in UTC unless the call names a zone.
    fn bucket(
        &self,
        name: &str,
        arguments: &mut [Expr],
        parts: &[Meaning],
        schema: &DFSchema,
    ) -> Meaning {
        let is_filled = name != "time_bucket";
        let has_zone = parts.get(2).is_some_and(|it| it.kind == Kind::Text)
            && !(is_filled && arguments.len() == 4);
        let kind = match parts[1].kind {
            Kind::Text => Kind::Zoned,
            Kind::Local if has_zone => Kind::Zoned,
            kind => kind,
        };
        // The time, and then the origin or else the start and the finish.
        let after_zone = 2 + usize::from(has_zone);
        let is_time = |at: usize| at == 1 || at == after_zone || is_filled && at > after_zone;
        for (_, operand) in arguments.iter_mut().zip(parts).enumerate().filter(|it| is_time(it.0)) {
            self.convert(operand, kind, schema);
        }
        let alignment = &arguments[2..if is_filled { after_zone } else { arguments.len() }];
        let grid = match kind {
            Kind::Local => parts[1].grid.clone(),
            _ => Some(Arc::from(alignment)).filter(|_| alignment.iter().all(is_constant)),
        };
        Meaning {
            kind: if has_zone { Kind::Zoned } else { kind },
            grid,
            is_of_lines: parts[1].is_of_lines,
            ..Meaning::default()
        }
    }

    /// Gives `interpolated_delta(aggregate, start, width, ...)` and its like the two ends of their bucket
    /// in place of its start and width, since a local day can have 23 or 25 hours.
    fn interpolate(&self, arguments: &mut [Expr], parts: &[Meaning], schema: &DFSchema) {
        let [_, start, width, ..] = arguments else { return };
        let (points, bucket) = (&parts[0], &parts[1]);
        let session = || self.grid().filter(|_| points.kind.max(bucket.kind) == Kind::Zoned);
        let Some(grid) = bucket.grid.clone().or_else(session) else { return };
        if grid.is_empty() || points.kind == Kind::Local || parts[2].kind.is_time() {
            return;
        }
        let span = cast(width.clone(), Interval(MonthDayNano));
        if bucket.kind == Kind::Local {
            let local = cast(start.clone(), wall_clock());
            let edge = |time| FIRST_INSTANT.call(vec![grid[0].clone(), time]);
            (*start, *width) = (edge(local.clone()), edge(local + span));
        } else if is_constant(width) {
            self.convert((start, bucket), points.kind.max(bucket.kind), schema);
            let given = Vec::from_iter([span, start.clone()].into_iter().chain(grid.to_vec()));
            let edge = |edge| bucket::edge(edge).call(given.clone());
            (*start, *width) = (edge(Edge::Start), edge(Edge::End));
        }
    }
}

/// `time AT TIME ZONE zone`, which is `timezone(zone, time)`.
///
/// On a column that was declared `TIMESTAMP`, the zone UTC only says that its times are instants, as in
/// Postgres. Any other zone gives its local time.
fn at_time_zone(expr: &mut Expr, time: &Meaning) -> Meaning {
    let Expr::ScalarFunction(call) = expr else { return Meaning::default() };
    let zone = constant_text(&call.args[0]).and_then(|it| Zone::parse(it).ok());
    if time.kind == Kind::Utc && zone.is_some_and(Zone::is_utc) {
        *expr = call.args.swap_remove(1);
        return Meaning { kind: Kind::Zoned, ..time.clone() };
    }
    // A prepared statement is described with NULL for each parameter. The first of two zones is
    // most likely to be UTC.
    if let Expr::ScalarFunction(first) = &mut call.args[1]
        && first.name() == "timezone"
        && is_null(&first.args[0])
        && time.is_of_utc_column
    {
        call.args[1] = cast(std::mem::take(&mut call.args[1]), instant());
        return Kind::Local.into();
    }
    let grid = Some(&call.args[0]).filter(|it| is_constant(it)).map(|it| Arc::from([it.clone()]));
    let kind = if time.kind == Kind::Local { Kind::Zoned } else { Kind::Local };
    Meaning { kind, grid, is_of_utc_column: time.kind == Kind::Utc, ..Meaning::default() }
}

fn uncast(expr: &Expr) -> &Expr {
    match expr {
        Expr::Cast(it) if it.field.data_type().is_string() => uncast(&it.expr),
        other => other,
    }
}

fn constant_text(expr: &Expr) -> Option<&str> {
    uncast(expr).as_literal()?.try_as_str()?
}

fn is_null(expr: &Expr) -> bool {
    uncast(expr).as_literal().is_some_and(|it| it.is_null())
}

fn is_constant(expr: &Expr) -> bool {
    !expr.any_column_refs() && !expr.contains_outer() && !expr.is_volatile()
}

/// Whether `pattern` is known to have no field for a zone or an offset.
fn lacks_zone(pattern: &Expr) -> bool {
    constant_text(pattern).is_some_and(|it| !pattern::has_zone(it))
}
