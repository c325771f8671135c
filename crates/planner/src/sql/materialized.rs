//! The figures of a [materialized view](apiary_table::Materialized): which are kept, and how they are merged.
//!
//! ```sql
//! SELECT date_trunc('hour', ts) AS hour, round(avg(moisture)) FROM readings GROUP BY 1
//! -- takes its groups from
//! SELECT key_1, sum(figure_1) / sum(figure_2) AS aggregate_1 FROM (
//!   SELECT date_trunc('hour', ts) AS key_1, sum(moisture) AS figure_1, count(moisture) AS figure_2
//!   FROM readings GROUP BY 1
//!   UNION ALL SELECT key_1, figure_1, figure_2 FROM "hourly$figures"
//! ) GROUP BY key_1
//! ```
//!
//! Their types, and all that is done with them, are [left to the query itself](apiary_dialect::views::figures).
//!
//! The innermost aggregate is an ordinary one, and so reads summaries. An expiry runs it alone, on the files that
//! are to go. The stored columns are numbered in the order in which this module meets them, so that must not change.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use apiary_dialect::session::SCHEMA;
use apiary_dialect::time_series::synonyms;
use apiary_dialect::walk::{Visit, VisitMut, visit_expressions, visit_expressions_mut};
use apiary_dialect::workarounds::wide_decimals::STORED_PLACES;
use apiary_dialect::workarounds::{Grammar, query_syntax, respell};
use apiary_exec::error::{Error, Result};
use apiary_table::{Definition, EXPIRY_COLUMN, MOST_COLUMNS};
use arrow::datatypes::DataType::Decimal128;
use arrow::datatypes::FieldRef;
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    self, CastKind, DataType, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, GroupByExpr, Ident, ObjectName, Query, Select, SelectItem, SetExpr,
    TableFactor, TableWithJoins, Value, Visitor, VisitorMut,
};
use datafusion::sql::sqlparser::parser::Parser;

use super::clauses::AGGREGATES;
use super::survey;
use super::views::{alias, parse_query, subquery, with_figures};

/// `"v$figures"` is the table of the figures that the view `v` has stored.
pub const FIGURES_SUFFIX: &str = "$figures";
const SUPPORTED: &str = "count, sum, avg, min, max, stddev, variance, bool_and and bool_or";

/// The parts of a query.
pub struct Split {
    /// The query, without its order.
    pub(super) query: Box<Query>,
    /// It keeps only its `FROM` and its `WHERE`.
    rows: Box<Query>,
    parts: Parts,
    /// As in [`apiary_table::Materialized`].
    wide_sums: BTreeSet<usize>,
    /// Whether no rows make no group. Constants under `GROUP BY ALL` have that effect, though they are not stored.
    is_grouped: bool,
    /// The names in `GROUP BY` that were taken for aliases. In SQL a column of the table would come first.
    pub grouped_aliases: Vec<String>,
}

#[derive(Default)]
struct Parts {
    keys: Vec<Expr>,
    /// What each is, by which equal ones share a number.
    figures: Vec<Function>,
    /// Better ways to work some of them out, by their numbers.
    formulas: BTreeMap<usize, Expr>,
    /// The numbers of those that the query asks for as sums.
    sums: BTreeSet<usize>,
    /// For the number of each sum that a variance has, an aggregate with the type of that variance's values.
    variance_sums: BTreeMap<usize, Expr>,
    /// As in [`apiary_table::Materialized`].
    exact_sums: BTreeSet<usize>,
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

/// The call of an aggregate that `value` will be planned as, and its name.
fn as_aggregate(value: &Expr) -> Option<(Function, String)> {
    let meaning = synonyms::meaning(value).ok()?;
    let value = meaning.as_ref().unwrap_or(value);
    let Expr::Function(call @ Function { over: None, .. }) = value else { return None };
    let name = call.name.0.last()?.as_ident()?.value.to_lowercase();
    AGGREGATES.contains(&name).then(|| (call.clone(), name))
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
        let mut split = Split::of(parse_query(sql)?, BTreeSet::new())?;
        let is_of_one_table = matches!(&select_of(&mut split.rows)?.from[..],
            [TableWithJoins { relation: TableFactor::Table { args: None, .. }, joins }] if joins.is_empty());
        if is_of_one_table { Ok(split) } else { Err(refusal("a join or a subquery")) }
    }

    /// For a query that has passed [`Split::parse`]. Its table may have become a subquery since.
    pub(super) fn of(mut rows: Box<Query>, exact_sums: BTreeSet<usize>) -> Result<Split> {
        if rows.with.is_some() || !rows.pipe_operators.is_empty() {
            return Err(refusal("WITH or |>"));
        } else if rows.limit_clause.is_some() || rows.fetch.is_some() {
            return Err(refusal("LIMIT"));
        } else if let SetExpr::Query(inner) = *rows.body {
            return Split::of(inner, exact_sums);
        }
        // The rows of a view have no order.
        rows.order_by = None;
        let query = rows.clone();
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
        let is_grouped = match &select.group_by {
            GroupByExpr::Expressions(listed, _) => !listed.is_empty(),
            GroupByExpr::All(_) => {
                items.iter().any(|(value, _)| !has(value, |it| as_aggregate(it).is_some()))
            }
        };

        let mut parts = Parts { keys, exact_sums, ..Parts::default() };
        for value in items.into_iter().map(|(value, _)| value).chain(select.having.take()) {
            Visit::visit(&value, &mut parts).break_value().map_or(Ok(()), Err)?;
        }
        if parts.aggregates.is_empty() && !is_grouped {
            return Err(refusal("rows that are not aggregated"));
        }
        Ok(Split { query, rows, parts, wide_sums: BTreeSet::new(), is_grouped, grouped_aliases })
    }

    pub(super) fn with_wide_sums(self, wide_sums: BTreeSet<usize>) -> Split {
        Split { wide_sums, ..self }
    }

    /// How many keys a stored row has, and how many figures follow those.
    pub fn widths(&self) -> (usize, usize) {
        (self.parts.keys.len(), self.parts.figures.len())
    }

    /// The numbers of the figures that are sums, though the query asks for no such sum.
    pub fn inner_sums(&self) -> BTreeSet<usize> {
        let sums = (1..).zip(&self.parts.figures).filter(|(_, it)| it.name.to_string() == "sum");
        sums.map(|(number, _)| number).filter(|it| !self.parts.sums.contains(it)).collect()
    }

    /// The numbers of the figures that are sums for a variance.
    pub fn variance_sums(&self) -> Vec<usize> {
        Vec::from_iter(self.parts.variance_sums.keys().copied())
    }

    /// The keys and figures of the table's rows.
    pub(super) fn figures(&self) -> Result<Box<Query>> {
        let figure = |(number, call): (usize, &Function)| match self.parts.formulas.get(&number) {
            // This is exact for any sum of up to fifteen digits.
            _ if self.wide_sums.contains(&number) => formula("round(avg * count)", call),
            _ if self.parts.exact_sums.contains(&number) => Ok(Expr::Function(of_decimals(call))),
            Some(better) if !self.parts.sums.contains(&number) => Ok(better.clone()),
            _ => Ok(Expr::Function(call.clone())),
        };
        let figures = (1..).zip(&self.parts.figures).map(figure).collect::<Result<Vec<_>>>()?;
        self.without_empty_group(self.keys_with(numbered("figure", &figures))?)
    }

    fn without_empty_group(&self, mut query: Box<Query>) -> Result<Box<Query>> {
        if self.is_grouped && self.parts.keys.is_empty() {
            let has_rows = Parser::new(&Grammar).try_with_sql("count(*) > 0")?.parse_expr()?;
            select_of(&mut query)?.having = Some(has_rows);
        }
        Ok(query)
    }

    fn aggregates(&self) -> Vec<SelectItem> {
        numbered("aggregate", self.parts.aggregates.iter().map(|(call, _)| call))
    }

    /// The keys and aggregates of the table's rows.
    pub(super) fn live(&self) -> Result<Box<Query>> {
        self.keys_with(self.aggregates())
    }

    fn keys_with(&self, totals: Vec<SelectItem>) -> Result<Box<Query>> {
        let (mut query, keys) = (self.rows.clone(), &self.parts.keys);
        let select = select_of(&mut query)?;
        select.projection = [numbered("key", keys), totals].concat();
        let places = (1..=keys.len()).map(|it| Expr::value(Value::Number(it.to_string(), false)));
        select.group_by = GroupByExpr::Expressions(places.collect(), Vec::new());
        Ok(query)
    }

    /// A statement whose columns show the types of the keys, the figures, the aggregates, and the values that each
    /// of [`Split::variance_sums`] adds up.
    pub fn for_types(&self) -> Result<Tree> {
        let mut query = self.figures()?;
        let values = numbered("value", self.parts.variance_sums.values());
        select_of(&mut query)?.projection.extend([self.aggregates(), values].concat());
        as_statement(query)
    }

    /// The query as a statement.
    pub fn as_written(&self) -> Result<Tree> {
        as_statement(self.query.clone())
    }

    /// The view as a statement, before it has any figures.
    pub fn for_trial(&self) -> Result<Tree> {
        let query = subquery(self.query.clone(), alias(Ident::new("trial"), &[]));
        let from = with_figures(query, self, self.merging(None, &BTreeMap::new())?)?;
        as_statement(Box::new(query_syntax::rows_of(vec![from], None)))
    }

    /// What [`Split::live`] would give for the view `name` with the rows that have expired, up to `last_expiry`.
    /// Some of their keys have been rounded to so many `places`.
    pub(super) fn merged(
        &self,
        name: &str,
        last_expiry: Option<u64>,
        places: &BTreeMap<String, i8>,
    ) -> Result<Box<Query>> {
        let condition = last_expiry.map(|last| format!("WHERE {EXPIRY_COLUMN} <= {last}"));
        let stored =
            format!("{SCHEMA}.\"{name}{FIGURES_SUFFIX}\" {}", condition.unwrap_or_default());
        self.merging(Some(stored), places)
    }

    /// Only our own names pass through text. The user's expressions are put into the tree.
    fn merging(&self, stored: Option<String>, places: &BTreeMap<String, i8>) -> Result<Box<Query>> {
        let names =
            |prefix: &str, count| Vec::from_iter((1..=count).map(|it| format!("{prefix}_{it}")));
        let keys = names("key", self.parts.keys.len());
        let figures = names("figure", self.parts.figures.len());
        let as_stored = |key: &String| {
            places.get(key).map_or(key.clone(), |places| format!("round({key}, {places}) AS {key}"))
        };
        let live = Vec::from_iter(keys.iter().map(as_stored).chain(figures.clone())).join(", ");
        let all = [keys.clone(), figures].concat().join(", ");
        let merges = (1..).zip(&self.parts.aggregates);
        let merges = merges.map(|(number, (_, merge))| format!("{merge} AS aggregate_{number}"));
        let stored =
            stored.map(|it| format!("UNION ALL SELECT {all} FROM {it}")).unwrap_or_default();
        let grouping = if keys.is_empty() { "" } else { "GROUP BY" };
        let mut query = parse_query(&format!(
            "SELECT {} FROM (SELECT {live} FROM live AS live {stored}) AS figures {grouping} {}",
            Vec::from_iter(keys.iter().cloned().chain(merges)).join(", "),
            keys.join(", "),
        ))?;
        _ = VisitMut::visit(&mut query, &mut FirstTable(Some(self.figures()?)));
        self.without_empty_group(query)
    }
}

/// By name, the places of each column of `figures` that may be of a bare `NUMERIC`, which has more than are stored.
pub(super) fn rounded_columns(figures: &Definition) -> BTreeMap<String, i8> {
    const PLACES_IN_FORMAT_2: i8 = 10;
    let rounded = |column: &FieldRef| match *column.data_type() {
        Decimal128(38, places @ (STORED_PLACES | PLACES_IN_FORMAT_2)) => {
            Some((column.name().clone(), places))
        }
        _ => None,
    };
    figures.schema.fields().iter().filter_map(rounded).collect()
}

/// `call` as a call of the function `name`.
fn renamed(call: &Function, name: &str) -> Function {
    Function { name: ObjectName::from(vec![Ident::new(name)]), ..call.clone() }
}

/// The expression `sql`, in which each name stands for that aggregate of the arguments of `call`.
fn formula(sql: &str, call: &Function) -> Result<Expr> {
    let mut formula = Parser::new(&Grammar).try_with_sql(sql)?.parse_expr()?;
    _ = visit_expressions_mut(&mut formula, |part| {
        if let Expr::Identifier(name) = part {
            *part = Expr::Function(renamed(call, &name.value));
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(formula)
}

fn as_statement(query: Box<Query>) -> Result<Tree> {
    let mut tree = Tree::Statement(Box::new(ast::Statement::Query(query)));
    survey::survey(&mut tree)?;
    respell(&mut tree)?;
    Ok(tree)
}

/// The other clauses are refused in any query.
fn check_clauses(select: &Select) -> Result<()> {
    if select.distinct.is_some() {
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
        Ok(match name {
            "var" | "var_samp" | "var_sample" | "variance" => self.variance(call, 1)?,
            "var_pop" | "var_population" => self.variance(call, 0)?,
            "stddev" | "stddev_samp" => format!("sqrt({})", self.variance(call, 1)?),
            "stddev_pop" => format!("sqrt({})", self.variance(call, 0)?),
            "count" => format!("coalesce(sum(figure_{}), 0)", self.figure(call, name)),
            "sum" | "min" | "max" | "bool_and" | "bool_or" => {
                let number = self.figure(call, name);
                self.sums.extend((name == "sum").then_some(number));
                format!("{name}(figure_{number})")
            }
            "avg" | "mean" => {
                let (sum, count) = (self.figure(call, "sum"), self.figure(call, "count"));
                let cast = if self.exact_sums.contains(&sum) { "::DOUBLE" } else { "" };
                format!("sum(figure_{sum}){cast} / nullif(sum(figure_{count}), 0)")
            }
            _ => return Err(refusal(name)),
        })
    }

    /// The number of the figure that is the aggregate `name` of the arguments of `call`.
    fn figure(&mut self, call: &Function, name: &str) -> usize {
        number_in(&mut self.figures, renamed(call, name))
    }

    /// Equal values have a variance of exactly zero. So their sum is a product, which is rounded only once, and
    /// means that differ by no more than that rounding are the same.
    fn variance(&mut self, call: &Function, rows_less: u8) -> Result<String> {
        let doubles = &of_doubles(call);
        let numbers = [(call, "count"), (doubles, "sum"), (doubles, "var_pop")];
        let numbers = numbers.map(|(call, name)| self.figure(call, name));
        let sum = formula("CASE WHEN min = max THEN min * count ELSE sum END", doubles)?;
        // A double may not hold a `BIGINT`.
        self.formulas.extend([(numbers[1], sum), (numbers[2], formula("var_pop", call)?)]);
        let [count, sum, variance] = numbers.map(|it| format!("figure_{it}"));
        self.variance_sums.insert(numbers[1], formula("min", call)?);
        if self.exact_sums.contains(&numbers[1]) {
            return Ok(format!(
                "CASE WHEN sum({count}) > {rows_less} THEN \
                 merged_whole_m2({count}, {sum}, {variance} * {count}) / (sum({count}) - {rows_less}) END"
            ));
        }
        let mean = format!("{sum} / nullif({count}, 0)");
        Ok(format!(
            "CASE WHEN sum({count}) <= {rows_less} THEN NULL \
             WHEN max({variance}) = 0 AND max({mean}) - min({mean}) <= abs(max({mean})) * 5e-16 THEN 0 \
             ELSE merged_m2({count}, {sum}, {variance} * {count}) / nullif(sum({count}) - {rows_less}, 0) END"
        ))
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

/// What [`of_doubles`] gave, with a cast to whole decimals in place of its own.
fn of_decimals(call: &Function) -> Function {
    let mut call = call.clone();
    if let FunctionArguments::List(list) = &mut call.args
        && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(value))] = &mut list.args[..]
        && let Expr::Cast { data_type, .. } = value
    {
        *data_type = DataType::Decimal(ast::ExactNumberInfo::PrecisionAndScale(28, 0));
    }
    call
}

/// Collects the aggregates.
impl Visitor for Parts {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        ControlFlow::Break(refusal("a join or a subquery"))
    }

    fn pre_visit_expr(&mut self, value: &Expr) -> ControlFlow<Error> {
        if self.keys.len() + self.figures.len() >= MOST_COLUMNS {
            return ControlFlow::Break(refusal("so many keys and aggregates"));
        } else if let Some((call, name)) = as_aggregate(value) {
            let merge = self
                .merge_of(&call, &name)
                .map_or_else(ControlFlow::Break, ControlFlow::Continue)?;
            number_in(&mut self.aggregates, (value.clone(), merge));
        }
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
