//! The query of a [materialized view](apiary_table::Materialized), cut in two so that stored figures can join in.
//!
//! ```sql
//! SELECT date_trunc('hour', ts) AS hour, round(avg(moisture)) FROM readings GROUP BY 1
//! -- is planned as
//! SELECT key_1, round(aggregate_1) FROM (
//!   SELECT key_1, sum(figure_1) / sum(figure_2) AS aggregate_1 FROM (
//!     SELECT date_trunc('hour', ts) AS key_1, sum(moisture) AS figure_1, count(moisture) AS figure_2
//!     FROM readings GROUP BY 1
//!     UNION ALL SELECT key_1, figure_1, figure_2 FROM "hourly$figures"
//!   ) GROUP BY key_1
//! )
//! ```
//!
//! The innermost aggregate is an ordinary one, and so reads summaries. An expiry runs it alone, on the files that
//! are to go. The stored columns are numbered in the order in which this module meets them, so that must not change.

use std::ops::ControlFlow;

use apiary_dialect::session::SCHEMA;
use apiary_dialect::walk::{VisitMut, visit_expressions, visit_expressions_mut};
use apiary_dialect::workarounds::respell;
use apiary_exec::error::{Error, Result};
use apiary_table::{EXPIRY_COLUMN, MOST_COLUMNS};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    self, CastKind, DataType, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, GroupByExpr, Ident, ObjectName, Query, Select, SelectItem, SetExpr,
    TableFactor, TableWithJoins, Value, VisitorMut,
};

use super::clauses::AGGREGATES;
use super::survey;
use super::views::parse_query;

/// `"v$figures"` is the table of the figures that the view `v` has stored.
pub const FIGURES_SUFFIX: &str = "$figures";
const SUPPORTED: &str = "count, sum, avg, min, max, stddev, variance, bool_and and bool_or";

/// The parts of a query.
pub struct Split {
    /// It keeps only its `FROM` and its `WHERE`.
    rows: Box<Query>,
    parts: Parts,
    /// The columns and the `HAVING`, in terms of the keys and the aggregates.
    columns: Vec<Expr>,
    having: Option<Expr>,
    /// The names in `GROUP BY` that were taken for aliases. In SQL a column of the table would come first.
    pub grouped_aliases: Vec<String>,
}

#[derive(Default)]
struct Parts {
    keys: Vec<Expr>,
    figures: Vec<Expr>,
    /// Each with the SQL that merges its figures.
    aggregates: Vec<(Expr, String)>,
}

fn refusal(what: &str) -> Error {
    Error::unsupported(format!(
        "a materialized view is SELECT ... FROM one table [WHERE ...] [GROUP BY ...] [HAVING ...] with {SUPPORTED}; \
         it cannot have {what}, though a query that reads it can"
    ))
}

fn folded(name: &Ident) -> String {
    IdentNormalizer::default().normalize(name.clone())
}

fn has(value: &Expr, is_sought: impl Fn(&Expr) -> bool) -> bool {
    let look =
        |it: &Expr| if is_sought(it) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    visit_expressions(value, look).is_break()
}

fn as_aggregate(value: &Expr) -> Option<(&Function, String)> {
    let Expr::Function(call @ Function { over: None, .. }) = value else { return None };
    let name = call.name.0.last()?.as_ident()?.value.to_lowercase();
    AGGREGATES.contains(&name).then_some((call, name))
}

/// The number of `value` in `list`, counting from 1. It is added if it is new.
fn number_in<T: PartialEq>(list: &mut Vec<T>, value: T) -> usize {
    1 + list.iter().position(|it| *it == value).unwrap_or_else(|| {
        list.push(value);
        list.len() - 1
    })
}

fn numbered<'a>(prefix: &str, values: impl IntoIterator<Item = &'a Expr>) -> Vec<SelectItem> {
    let named = |(expr, number): (&Expr, usize)| SelectItem::ExprWithAlias {
        expr: expr.clone(),
        alias: Ident::new(format!("{prefix}_{number}")),
    };
    values.into_iter().zip(1..).map(named).collect()
}

fn select_of(query: &mut Query) -> Result<&mut Select> {
    match &mut *query.body {
        SetExpr::Select(select) => Ok(select),
        _ => Err(refusal("a set operation")),
    }
}

impl Split {
    /// Fails unless `sql` has a form that can be materialized.
    pub fn parse(sql: &str) -> Result<Split> {
        Split::of(parse_query(sql)?)
    }

    pub(super) fn of(mut rows: Box<Query>) -> Result<Split> {
        if rows.with.is_some() || !rows.pipe_operators.is_empty() {
            return Err(refusal("WITH or |>"));
        } else if rows.limit_clause.is_some() || rows.fetch.is_some() {
            return Err(refusal("LIMIT"));
        } else if let SetExpr::Query(inner) = *rows.body {
            return Split::of(inner);
        }
        // The rows of a view have no order.
        rows.order_by = None;
        let select = select_of(&mut rows)?;
        check_clauses(select)?;
        let item = |item| match item {
            SelectItem::UnnamedExpr(expr) => Ok((expr, None)),
            SelectItem::ExprWithAlias { expr, alias } => Ok((expr, Some(folded(&alias)))),
            _ => Err(refusal("*")),
        };
        let items = std::mem::take(&mut select.projection).into_iter().map(item);
        let items = items.collect::<Result<Vec<_>>>()?;
        let (keys, grouped_aliases) = keys_of(&select.group_by, &items)?;

        let mut parts = Parts { keys, ..Parts::default() };
        let (mut columns, names): (Vec<_>, Vec<_>) = items.into_iter().unzip();
        let mut having = select.having.take();
        for value in columns.iter_mut().chain(&mut having) {
            value.visit(&mut parts).break_value().map_or(Ok(()), Err)?;
        }
        // A name that is left in `HAVING` can only be an alias.
        _ = visit_expressions_mut(&mut having, |value| {
            if let Expr::Identifier(name) = value
                && let Some(place) = names.iter().position(|it| *it == Some(folded(name)))
            {
                *value = Expr::Nested(Box::new(columns[place].clone()));
            }
            ControlFlow::<()>::Continue(())
        });
        let is_grouped =
            !matches!(&select.group_by, GroupByExpr::Expressions(it, _) if it.is_empty());
        if parts.aggregates.is_empty() && !is_grouped {
            return Err(refusal("rows that are not aggregated"));
        }
        Ok(Split { rows, parts, columns, having, grouped_aliases })
    }

    /// How many keys a stored row has, and how many figures follow those.
    pub fn widths(&self) -> (usize, usize) {
        (self.parts.keys.len(), self.parts.figures.len())
    }

    /// The keys and figures of the table's rows.
    pub(super) fn figures(&self) -> Result<Box<Query>> {
        let (mut query, Parts { keys, figures, .. }) = (self.rows.clone(), &self.parts);
        let select = select_of(&mut query)?;
        select.projection = [numbered("key", keys), numbered("figure", figures)].concat();
        let places = (1..=keys.len()).map(|it| Expr::value(Value::Number(it.to_string(), false)));
        select.group_by = GroupByExpr::Expressions(places.collect(), Vec::new());
        Ok(query)
    }

    /// A statement whose columns show the types of the keys, the figures and the aggregates.
    pub fn for_types(&self) -> Result<Tree> {
        let mut query = self.figures()?;
        let aggregates = numbered("aggregate", self.parts.aggregates.iter().map(|(call, _)| call));
        select_of(&mut query)?.projection.extend(aggregates);
        as_statement(query)
    }

    /// The view as a statement, before it has any figures.
    pub fn for_trial(&self, types: &[Option<String>]) -> Result<Tree> {
        as_statement(self.merging(None, types)?)
    }

    /// The rows of the view `name`, counting its stored figures up to `last_expiry`.
    pub(super) fn rows(
        &self,
        name: &str,
        last_expiry: Option<u64>,
        types: &[Option<String>],
    ) -> Result<Box<Query>> {
        let condition = last_expiry.map(|last| format!("WHERE {EXPIRY_COLUMN} <= {last}"));
        let stored =
            format!("{SCHEMA}.\"{name}{FIGURES_SUFFIX}\" {}", condition.unwrap_or_default());
        self.merging(Some(stored), types)
    }

    /// Only our own names pass through text. The user's expressions are put into the tree.
    fn merging(&self, stored: Option<String>, types: &[Option<String>]) -> Result<Box<Query>> {
        let names =
            |prefix: &str, count| Vec::from_iter((1..=count).map(|it| format!("{prefix}_{it}")));
        let keys = names("key", self.parts.keys.len());
        let all = [keys.clone(), names("figure", self.parts.figures.len())].concat().join(", ");
        let mut merged = keys.clone();
        for (number, ((_, merge), sql_type)) in (1..).zip(self.parts.aggregates.iter().zip(types)) {
            let value =
                sql_type.as_ref().map_or(merge.clone(), |it| format!("CAST({merge} AS {it})"));
            // A mean is a DOUBLE, unless it is of decimals.
            let one = if sql_type.as_deref() == Some("DOUBLE") { "CAST(1 AS DOUBLE)" } else { "1" };
            merged.push(format!("{} AS aggregate_{number}", value.replace("$one", one)));
        }
        let stored =
            stored.map(|it| format!("UNION ALL SELECT {all} FROM {it}")).unwrap_or_default();
        let grouping = if keys.is_empty() { "" } else { "GROUP BY" };
        let mut query = parse_query(&format!(
            "SELECT 1 FROM (SELECT {} FROM (SELECT {all} FROM live AS live {stored}) AS figures {grouping} {}) AS merged",
            merged.join(", "),
            keys.join(", "),
        ))?;
        _ = query.visit(&mut FirstTable(Some(self.figures()?)));
        let select = select_of(&mut query)?;
        (select.projection, select.selection) =
            (numbered("column", &self.columns), self.having.clone());
        Ok(query)
    }
}

fn as_statement(query: Box<Query>) -> Result<Tree> {
    let mut tree = Tree::Statement(Box::new(ast::Statement::Query(query)));
    survey::survey(&mut tree)?;
    respell(&mut tree)?;
    Ok(tree)
}

/// The other clauses are refused in any query.
fn check_clauses(select: &Select) -> Result<()> {
    let is_of_one_table = matches!(&select.from[..],
        [TableWithJoins { relation: TableFactor::Table { args: None, .. }, joins }] if joins.is_empty());
    if !is_of_one_table {
        Err(refusal("a join or a subquery"))
    } else if select.distinct.is_some() {
        Err(refusal("DISTINCT"))
    } else if select.qualify.is_some() || !select.named_window.is_empty() {
        Err(refusal("QUALIFY or WINDOW"))
    } else {
        Ok(())
    }
}

/// What the rows are grouped by, and the aliases that stood for some of that.
fn keys_of(
    group_by: &GroupByExpr,
    items: &[(Expr, Option<String>)],
) -> Result<(Vec<Expr>, Vec<String>)> {
    let (mut keys, mut aliases) = (Vec::new(), Vec::new());
    // A column without an aggregate has one value in each group, so it can be a key too, however `GROUP BY` spells it.
    let is_call = |it: &Expr| {
        as_aggregate(it).is_some() || matches!(it, Expr::Function(Function { over: Some(_), .. }))
    };
    let is_name = |it: &Expr| matches!(it, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
    for (value, _) in items.iter().filter(|(it, _)| has(it, is_name) && !has(it, is_call)) {
        number_in(&mut keys, value.clone());
    }
    let listed = match group_by {
        GroupByExpr::All(modifiers) if modifiers.is_empty() => &[][..],
        GroupByExpr::Expressions(listed, modifiers) if modifiers.is_empty() => listed,
        _ => return Err(refusal("grouping sets")),
    };
    for key in listed {
        let item = match key {
            Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_) | Expr::Tuple(_) => {
                return Err(refusal("grouping sets"));
            }
            Expr::Value(_) => {
                key.to_string().parse::<usize>().ok().and_then(|it| items.get(it.checked_sub(1)?))
            }
            Expr::Identifier(name) if !keys.contains(key) => {
                let item = items.iter().find(|(_, alias)| *alias == Some(folded(name)));
                item.inspect(|_| aliases.push(folded(name)))
            }
            _ => None,
        };
        number_in(&mut keys, item.map_or(key, |(value, _)| value).clone());
    }
    Ok((keys, aliases))
}

impl Parts {
    /// The SQL that merges the figures of `call`, which are added.
    fn merge_of(&mut self, call: &Function, name: &str) -> Result<String> {
        let is_plain = matches!(&call.args, FunctionArguments::List(it)
            if it.duplicate_treatment != Some(DuplicateTreatment::Distinct) && it.clauses.is_empty());
        if !is_plain {
            return Err(refusal("DISTINCT or ORDER BY in an aggregate"));
        }
        let mut figure = |call: &Function, name: &str| {
            let call = Function { name: ObjectName::from(vec![Ident::new(name)]), ..call.clone() };
            format!("figure_{}", number_in(&mut self.figures, Expr::Function(call)))
        };
        let mut variance = |rows_less: u8| {
            let doubles = &of_doubles(call);
            let (count, sum) = (figure(call, "count"), figure(doubles, "sum"));
            let variance = figure(doubles, "var_pop");
            format!(
                "CASE WHEN sum({count}) > {rows_less} THEN merged_m2({count}, {sum}, {variance} * {count}) \
                 / CAST(sum({count}) - {rows_less} AS DOUBLE) END"
            )
        };
        Ok(match name {
            "var" | "var_samp" | "var_sample" | "variance" => variance(1),
            "var_pop" | "var_population" => variance(0),
            "stddev" | "stddev_samp" => format!("sqrt({})", variance(1)),
            "stddev_pop" => format!("sqrt({})", variance(0)),
            "count" => format!("coalesce(sum({}), 0)", figure(call, name)),
            "sum" | "min" | "max" | "bool_and" | "bool_or" => {
                format!("{name}({})", figure(call, name))
            }
            "avg" | "mean" => format!(
                "sum({}) * $one / nullif(CAST(sum({}) AS BIGINT), 0)",
                figure(call, "sum"),
                figure(call, "count")
            ),
            _ => return Err(refusal(name)),
        })
    }
}

fn of_doubles(call: &Function) -> Function {
    let mut call = call.clone();
    if let FunctionArguments::List(list) = &mut call.args
        && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(value))] = &mut list.args[..]
    {
        let (expr, data_type) = (Box::new(value.clone()), DataType::DoublePrecision);
        *value = Expr::Cast { kind: CastKind::Cast, expr, data_type, array: false, format: None };
    }
    call
}

/// Puts their names in the place of the keys and the aggregates.
impl VisitorMut for Parts {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        ControlFlow::Break(refusal("a join or a subquery"))
    }

    fn pre_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Error> {
        let name = if self.keys.len() + self.figures.len() >= MOST_COLUMNS {
            return ControlFlow::Break(refusal("so many keys and aggregates"));
        } else if let Some(place) = self.keys.iter().position(|key| key == value) {
            format!("key_{}", place + 1)
        } else if let Some((call, name)) = as_aggregate(value) {
            let merge = self
                .merge_of(call, &name)
                .map_or_else(ControlFlow::Break, ControlFlow::Continue)?;
            format!("aggregate_{}", number_in(&mut self.aggregates, (value.clone(), merge)))
        } else {
            return ControlFlow::Continue(());
        };
        *value = Expr::CompoundIdentifier(vec![Ident::new("merged"), Ident::new(name)]);
        ControlFlow::Continue(())
    }
}

/// Puts a query in the place of the first table.
struct FirstTable(Option<Box<Query>>);

impl VisitorMut for FirstTable {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { alias, .. } = factor
            && let Some(subquery) = self.0.take()
        {
            *factor = TableFactor::Derived {
                lateral: false,
                subquery,
                alias: alias.take(),
                sample: None,
            };
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }
}
