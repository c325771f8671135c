//! Every clause that the parser accepts is either used or refused.
//!
//! The parser reads the syntax of a dozen databases, and DataFusion's planner passes over much of it
//! without a word. So each part of the tree is taken apart here with no `..`, and a field that a
//! newer parser adds does not compile until it has been given a place. A field that is matched with
//! `_` is one that the planner uses or refuses, or that [`query_syntax`] rewrites, or only a spelling.
//!
//! [`query_syntax`]: apiary_dialect::workarounds::query_syntax

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::LazyLock;

use apiary_dialect::functions;
use apiary_dialect::walk::Visit;
use apiary_exec::error::{Error, Result};
use datafusion::sql::sqlparser::ast::{
    Cte, Delete, DuplicateTreatment, Expr, Fetch, Function, FunctionArg, FunctionArgExpr,
    FunctionArgumentClause, FunctionArgumentList, FunctionArguments, GroupByExpr,
    GroupByWithModifier, Insert, Join, JoinConstraint, JoinOperator, LimitClause, OrderBy,
    OrderByExpr, OrderByKind, PipeOperator, Query, Select, SelectItem, SetExpr, Statement,
    TableAlias, TableAliasColumnDef, TableFactor, TableFunctionArgs, TableWithJoins, Value,
    Visitor, WildcardAdditionalOptions, With,
};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

type Verdict = ControlFlow<Error>;

const ALLOWED: Verdict = ControlFlow::Continue(());

pub(super) fn check(statement: &Statement) -> Result<()> {
    statement.visit(&mut Clauses).break_value().map_or(Ok(()), Err)
}

/// The same for the mention of a view, whose clauses are about to be lost.
pub(super) fn check_table(factor: &TableFactor) -> Verdict {
    Clauses.pre_visit_table_factor(factor)
}

/// Postgres and DuckDB join two texts that only a new line parts. The parser takes the second for an alias.
pub(super) fn check_tokens(tokens: &[TokenWithSpan]) -> Result<()> {
    let is_text = |it: &TokenWithSpan| {
        use Token::{EscapedStringLiteral, SingleQuotedString, UnicodeStringLiteral};
        matches!(
            it.token,
            SingleQuotedString(_) | EscapedStringLiteral(_) | UnicodeStringLiteral(_)
        )
    };
    match tokens.windows(2).find(|pair| pair.iter().all(is_text)) {
        Some(pair) => Err(Error::unsupported("to join two texts, write ||").at(pair[1].span.start)),
        None => Ok(()),
    }
}

fn refuse_any<const N: usize>(clauses: [(bool, &str); N]) -> Verdict {
    match clauses.iter().find(|(is_present, _)| *is_present) {
        Some((_, clause)) => refuse(format!("{clause} is not supported")),
        None => ALLOWED,
    }
}

fn refuse(message: String) -> Verdict {
    ControlFlow::Break(Error::unsupported(message))
}

struct Clauses;

impl Visitor for Clauses {
    type Break = Error;

    /// `CREATE TABLE` and `ALTER TABLE` have checks of their own, and [`super::parse`] refuses the
    /// statements that are not named here.
    fn pre_visit_statement(&mut self, statement: &Statement) -> Verdict {
        match statement {
            Statement::Insert(it) => insert(it),
            Statement::Delete(it) => delete(it),
            // Views find their tables by name, so nothing depends on one, and CASCADE and RESTRICT both hold.
            Statement::Drop {
                object_type: _,
                if_exists: _,
                names: _,
                cascade: _,
                restrict: _,
                purge: _,
                temporary: _,
                table,
            } => refuse_any([(table.is_some(), "DROP ... ON")]),
            Statement::Explain {
                describe_alias: _,
                analyze: _,
                verbose: _,
                query_plan,
                estimate,
                statement: _,
                format: _,
                options,
            } => refuse_any([(*query_plan || *estimate || options.is_some(), "this option")]),
            Statement::ExplainTable {
                describe_alias: _,
                hive_format,
                has_table_keyword: _,
                table_name: _,
            } => refuse_any([(hive_format.is_some(), "DESCRIBE EXTENDED or FORMATTED")]),
            _ => ALLOWED,
        }
    }

    fn pre_visit_query(&mut self, query: &Query) -> Verdict {
        let Query {
            with,
            body,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        refuse_any([
            (!locks.is_empty(), "FOR UPDATE or FOR SHARE"),
            (for_clause.is_some(), "FOR XML, JSON or BROWSE"),
            (settings.is_some(), "SETTINGS"),
            (format_clause.is_some(), "FORMAT"),
        ])?;
        if let Some(Fetch { with_ties, percent, quantity: _ }) = fetch {
            let has_limit = match limit_clause {
                Some(LimitClause::LimitOffset { limit, offset: _, limit_by: _ }) => limit.is_some(),
                Some(LimitClause::OffsetCommaLimit { offset: _, limit: _ }) => true,
                None => false,
            };
            refuse_any([
                (*with_ties, "FETCH ... WITH TIES"),
                (*percent, "FETCH ... PERCENT"),
                (has_limit, "FETCH together with LIMIT"),
            ])?;
        }
        if let Some(OrderBy { kind, interpolate: _ }) = order_by {
            match kind {
                OrderByKind::Expressions(keys) => keys.iter().try_for_each(sort_key)?,
                OrderByKind::All(_) => refuse_any([(
                    body.as_select().is_none(),
                    "ORDER BY ALL after a set operation",
                )])?,
            }
        }
        if let Some(With { with_token: _, recursive, cte_tables }) = with {
            cte_tables.iter().try_for_each(|it| with_query(it, *recursive))?;
        }
        pipe_operators.iter().try_for_each(pipe_operator)
    }

    fn pre_visit_select(&mut self, select: &Select) -> Verdict {
        let Select {
            select_token: _,
            // These are comments, and could change no answer.
            optimizer_hints: _,
            distinct: _,
            select_modifiers,
            top: _,
            top_before_distinct: _,
            projection,
            exclude,
            into,
            from,
            lateral_views: _,
            prewhere,
            selection: _,
            connect_by,
            group_by,
            cluster_by: _,
            distribute_by: _,
            sort_by: _,
            having: _,
            named_window: _,
            qualify: _,
            window_before_qualify: _,
            value_table_mode,
            flavor: _,
        } = select;
        let has_other_modifiers = match group_by {
            GroupByExpr::All(modifiers) => !modifiers.is_empty(),
            GroupByExpr::Expressions(_, modifiers) => !matches!(
                modifiers[..],
                [] | [GroupByWithModifier::Rollup | GroupByWithModifier::Cube]
            ),
        };
        refuse_any([
            (select_modifiers.is_some(), "a modifier of SELECT"),
            (exclude.is_some(), "EXCLUDE after the list of columns"),
            (into.is_some(), "SELECT INTO"),
            (prewhere.is_some(), "PREWHERE"),
            (!connect_by.is_empty(), "CONNECT BY"),
            (has_other_modifiers, "this modifier of GROUP BY"),
            (value_table_mode.is_some(), "SELECT AS STRUCT or AS VALUE"),
        ])?;
        projection.iter().try_for_each(select_item)?;
        from.iter().try_for_each(joins)
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> Verdict {
        let alias = match factor {
            TableFactor::Table {
                name: _,
                alias,
                args,
                with_hints,
                version,
                with_ordinality,
                partitions,
                json_path,
                sample,
                index_hints,
            } => {
                let has_settings =
                    matches!(args, Some(TableFunctionArgs { args: _, settings: Some(_) }));
                refuse_any([
                    (has_settings, "SETTINGS"),
                    (!with_hints.is_empty() || !index_hints.is_empty(), "a table hint"),
                    (version.is_some(), "this way of naming an earlier version"),
                    (*with_ordinality, "WITH ORDINALITY"),
                    (!partitions.is_empty(), "PARTITION"),
                    (json_path.is_some(), "a path after the name of a table"),
                    (sample.is_some(), "TABLESAMPLE"),
                ])?;
                alias
            }
            TableFactor::Derived { lateral: _, subquery: _, alias, sample } => {
                refuse_any([(sample.is_some(), "TABLESAMPLE")])?;
                alias
            }
            TableFactor::Function { lateral: _, name: _, args, with_ordinality, alias } => {
                let has_names = args.iter().any(|it| !matches!(it, FunctionArg::Unnamed(_)));
                refuse_any([
                    (*with_ordinality, "WITH ORDINALITY"),
                    (has_names, "naming the arguments of a table function"),
                ])?;
                alias
            }
            TableFactor::UNNEST {
                alias,
                array_exprs: _,
                with_offset: _,
                with_offset_alias: _,
                with_ordinality: _,
            } => alias,
            TableFactor::NestedJoin { table_with_joins, alias } => {
                joins(table_with_joins)?;
                alias
            }
            // The planner refuses every other kind.
            _ => return ALLOWED,
        };
        alias.iter().try_for_each(table_alias)
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> Verdict {
        match expr {
            Expr::Function(it) => call(it),
            _ => ALLOWED,
        }
    }
}

fn insert(insert: &Insert) -> Verdict {
    let Insert {
        insert_token: _,
        optimizer_hints: _,
        or,
        ignore: _,
        into: _,
        table: _,
        table_alias: _,
        columns: _,
        overwrite,
        source: _,
        assignments: _,
        partitioned: _,
        after_columns: _,
        has_table_keyword: _,
        on: _,
        returning: _,
        output: _,
        replace_into,
        priority: _,
        insert_alias: _,
        settings: _,
        format_clause: _,
        multi_table_insert_type: _,
        multi_table_into_clauses: _,
        multi_table_when_clauses: _,
        multi_table_else_clause: _,
    } = insert;
    if *overwrite || *replace_into || or.is_some() {
        return refuse("INSERT can only add rows, not replace them".to_owned());
    }
    ALLOWED
}

fn delete(delete: &Delete) -> Verdict {
    let Delete {
        delete_token: _,
        optimizer_hints: _,
        tables,
        from: _,
        using: _,
        selection: _,
        returning,
        output,
        order_by,
        limit,
    } = delete;
    if !tables.is_empty()
        || returning.is_some()
        || output.is_some()
        || !order_by.is_empty()
        || limit.is_some()
    {
        return refuse("DELETE takes only a table and a WHERE".to_owned());
    }
    ALLOWED
}

fn with_query(query: &Cte, is_recursive: bool) -> Verdict {
    let Cte { alias, query, from, materialized: _, closing_paren_token: _ } = query;
    // Of a union under WITH RECURSIVE, the planner takes the two sides and nothing else.
    let is_bare = query.with.is_none()
        && query.order_by.is_none()
        && query.limit_clause.is_none()
        && query.fetch.is_none()
        && query.pipe_operators.is_empty();
    let is_union = matches!(*query.body, SetExpr::SetOperation { .. });
    refuse_any([
        (from.is_some(), "FROM after a WITH query"),
        (is_recursive && is_union && !is_bare, "WITH, ORDER BY or LIMIT on a recursive union"),
    ])?;
    table_alias(alias)
}

fn table_alias(TableAlias { explicit: _, name: _, columns, at }: &TableAlias) -> Verdict {
    let has_type = |TableAliasColumnDef { name: _, data_type }: &_| data_type.is_some();
    refuse_any([
        (columns.iter().any(has_type), "a type in a list of column names"),
        (at.is_some(), "AT after an alias"),
    ])
}

fn sort_key(OrderByExpr { expr, options: _, with_fill: _ }: &OrderByExpr) -> Verdict {
    match expr {
        Expr::Value(constant) if matches!(constant.value, Value::SingleQuotedString(_)) => {
            refuse(format!("ORDER BY {constant} sorts nothing; names take double quotes"))
        }
        _ => ALLOWED,
    }
}

fn select_item(item: &SelectItem) -> Verdict {
    match item {
        SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) => {
            let WildcardAdditionalOptions {
                wildcard_token: _,
                opt_ilike,
                opt_exclude,
                opt_except,
                opt_replace: _,
                opt_rename: _,
                opt_alias: _,
            } = options;
            refuse_any([
                (opt_ilike.is_some(), "* ILIKE"),
                (opt_exclude.is_some() && opt_except.is_some(), "EXCLUDE together with EXCEPT"),
            ])
        }
        SelectItem::UnnamedExpr(_)
        | SelectItem::ExprWithAlias { expr: _, alias: _ }
        | SelectItem::ExprWithAliases { expr: _, aliases: _ } => ALLOWED,
    }
}

fn joins(TableWithJoins { relation: _, joins }: &TableWithJoins) -> Verdict {
    joins.iter().try_for_each(|Join { relation: _, global, join_operator }| {
        use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
        let lacks_condition = matches!(
            join_operator,
            Join(it) | Inner(it) | Left(it) | LeftOuter(it) | Right(it) | RightOuter(it)
            | FullOuter(it) if *it == JoinConstraint::None
        );
        refuse_any([(*global, "GLOBAL JOIN"), (lacks_condition, "JOIN without ON or USING")])
    })
}

fn pipe_operator(operator: &PipeOperator) -> Verdict {
    match operator {
        PipeOperator::Select { exprs } | PipeOperator::Extend { exprs } => {
            exprs.iter().try_for_each(select_item)
        }
        PipeOperator::Aggregate { full_table_exprs, group_by_expr } => {
            let mut orders = full_table_exprs.iter().chain(group_by_expr).map(|it| it.order_by);
            let is_ordered = orders.any(|it| it.asc.is_some() || it.nulls_first.is_some());
            refuse_any([(is_ordered, "ASC or DESC in |> AGGREGATE")])
        }
        PipeOperator::Join(_) => refuse_any([(true, "|> JOIN")]),
        _ => ALLOWED,
    }
}

/// The planner drops whatever modifiers do not apply to the kind of function that is called.
fn call(call: &Function) -> Verdict {
    let Function {
        name,
        uses_odbc_syntax: _,
        parameters,
        args,
        filter,
        null_treatment,
        over,
        within_group,
    } = call;
    refuse_any([(*parameters != FunctionArguments::None, "a second list of arguments")])?;
    let (mut is_distinct, mut is_ordered) = (false, !within_group.is_empty());
    let mut treats_nulls = null_treatment.is_some();
    if let FunctionArguments::List(FunctionArgumentList { duplicate_treatment, args, clauses }) =
        args
    {
        is_distinct = *duplicate_treatment == Some(DuplicateTreatment::Distinct);
        let is_star = |it: &_| {
            use FunctionArgExpr::{QualifiedWildcard, Wildcard};
            matches!(it, FunctionArg::Unnamed(Wildcard | QualifiedWildcard(_)))
        };
        refuse_any([(is_distinct && args.iter().any(is_star), "DISTINCT * in a function")])?;
        for clause in clauses {
            match clause {
                FunctionArgumentClause::OrderBy(_) => is_ordered = true,
                FunctionArgumentClause::IgnoreOrRespectNulls(_) => treats_nulls = true,
                other => return refuse(format!("{other} is not supported in a function")),
            }
        }
    }

    let last_part = name.0.last().and_then(|it| it.as_ident());
    let name = last_part.map_or_else(String::new, |it| it.value.to_lowercase());
    // With OVER, a name that is both means the window function.
    let is_window = over.is_some() && WINDOW_FUNCTIONS.contains(&name);
    let is_aggregate = !is_window && AGGREGATES.contains(&name);
    let can_skip_nulls =
        ["lag", "lead", "first_value", "last_value", "nth_value", "array_agg"].contains(&&*name);
    let misplaced = [
        (over.is_some() && !is_window && !is_aggregate, "OVER"),
        (is_distinct && !is_aggregate, "DISTINCT"),
        (filter.is_some() && !is_aggregate, "FILTER"),
        (is_ordered && !is_aggregate, "ORDER BY or WITHIN GROUP"),
        (treats_nulls && !can_skip_nulls, "IGNORE NULLS or RESPECT NULLS"),
    ];
    match misplaced.iter().find(|(is_present, _)| *is_present) {
        Some((_, modifier)) => refuse(format!("{modifier} is not supported with {name}")),
        None => ALLOWED,
    }
}

pub(super) static AGGREGATES: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let all = functions::aggregate::all();
    all.iter().flat_map(|it| [it.aliases(), &[it.name().to_owned()]].concat()).collect()
});

static WINDOW_FUNCTIONS: LazyLock<HashSet<String>> =
    LazyLock::new(|| functions::window::all().iter().map(|it| it.name().to_owned()).collect());
