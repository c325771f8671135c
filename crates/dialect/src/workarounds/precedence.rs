//! Operators bind as they do in Postgres and DuckDB, and `^` is a power.
//!
//! ```sql
//! SELECT 3.5 ^ 2, -2 ^ 2, 1 + 2 ^ 3, 7 | 3 << 2
//! ----
//! 12.25 4.0 9.0 28
//! ```
//!
//! ```sql
//! SELECT true IS DISTINCT FROM true OR true
//! ----
//! true
//! ```
//!
//! ```sql
//! SELECT 2 IN ((SELECT 1), 2)
//! ----
//! true
//! ```
//!
//! DataFusion parses with sqlparser's generic dialect, which takes `^` for an exclusive or, ranks
//! `||` with `*`, and gives `IS DISTINCT FROM` everything to its right. This is that dialect with
//! Postgres's ranks.

use std::any::TypeId;

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator, Value};
use datafusion::sql::sqlparser::dialect::{Dialect, GenericDialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword::{DISTINCT, FROM, IN, INTERVAL, IS, NOT};
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::frame_exclusion::{excluded_by, without};
use crate::limits::parsing;

#[derive(Debug)]
pub struct Grammar;

/// The trait has no way to inherit from another dialect, so each switch is passed on by name.
macro_rules! as_generic {
    ($($switch:ident)*) => {$(
        fn $switch(&self) -> bool {
            parsing::step();
            GenericDialect.$switch()
        }
    )*};
}

/// The test that comes next, if it is `ISNULL` or `NOTNULL`, which would be taken for aliases.
fn null_test(parser: &Parser) -> Option<fn(Box<Expr>) -> Expr> {
    let Token::Word(word) = &parser.peek_token_ref().token else { return None };
    let is = |name| word.quote_style.is_none() && word.value.eq_ignore_ascii_case(name);
    is("isnull").then_some(Expr::IsNull as _).or(is("notnull").then_some(Expr::IsNotNull as _))
}

/// Whether `interval - 1` or the like comes next. The parser would take it for a span, though it has no unit.
fn is_column_called_interval(parser: &mut Parser) -> bool {
    if !parser.peek_keyword(INTERVAL)
        || !matches!(parser.peek_nth_token_ref(1).token, Token::Plus | Token::Minus)
    {
        return false;
    }
    (0..3).for_each(|_| parser.advance_token());
    let has_unit = parser.next_token_is_temporal_unit();
    (0..3).for_each(|_| parser.prev_token());
    !has_unit
}

/// Takes `IN (` or `NOT IN (` if another bracket follows, and returns whether it was the latter.
fn in_before_brackets(parser: &mut Parser) -> Option<bool> {
    let negated = parser.peek_keyword(NOT);
    let [first, second] =
        [1, 2].map(|at| &parser.peek_nth_token_ref(at + usize::from(negated)).token);
    let words: &[_] = if negated { &[NOT, IN] } else { &[IN] };
    let is_it = [first, second] == [&Token::LParen; 2] && parser.parse_keywords(words);
    (is_it && parser.consume_token(&Token::LParen)).then_some(negated)
}

/// The generic dialect takes a list that opens with a subquery for that subquery alone.
fn parse_members(parser: &mut Parser, expr: Box<Expr>, negated: bool) -> Result<Expr, ParserError> {
    let whole_query = parser.maybe_parse(|parser| {
        let query = parser.parse_query()?;
        parser.expect_token(&Token::RParen).map(|_| query)
    })?;
    if let Some(subquery) = whole_query {
        return Ok(Expr::InSubquery { expr, subquery, negated });
    }
    let list = parser.parse_comma_separated(Parser::parse_expr)?;
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::InList { expr, list, negated })
}

impl Dialect for Grammar {
    fn supports_alter_column_type_using(&self) -> bool {
        true
    }

    /// The parser also asks which dialect it has.
    fn dialect(&self) -> TypeId {
        parsing::step();
        GenericDialect.dialect()
    }

    fn supports_insert_table_alias(&self) -> bool {
        true
    }

    fn prec_value(&self, precedence: Precedence) -> u8 {
        PostgreSqlDialect {}.prec_value(precedence)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        use Token::*;
        if null_test(parser).is_some() {
            return Some(Ok(self.prec_value(Precedence::Is)));
        }
        if excluded_by(&parser.peek_token_ref().token).is_some() {
            return Some(Ok(u8::MAX));
        }
        let is_unranked = matches!(
            parser.peek_token_ref().token,
            StringConcat
                | CaretAt
                | Overlap
                | Sharp
                | ShiftLeft
                | ShiftRight
                | Tilde
                | TildeAsterisk
                | ExclamationMarkTilde
                | ExclamationMarkTildeAsterisk
                | DoubleTilde
                | DoubleTildeAsterisk
                | ExclamationMarkDoubleTilde
                | ExclamationMarkDoubleTildeAsterisk
        );
        is_unranked.then(|| Ok(self.prec_value(Precedence::PgOther)))
    }

    /// A sign binds more tightly than `^` and `AT TIME ZONE`.
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        parsing::step();
        if is_column_called_interval(parser) {
            return Some(parser.parse_identifier().map(Expr::Identifier));
        }
        // DataFusion has no `~n`, which is `n # -1`.
        if parser.consume_token(&Token::Tilde) {
            let ones = Box::new(Expr::value(Value::Number("-1".to_owned(), false)));
            let operand = parser.parse_subexpr(self.prec_value(Precedence::PgOther));
            let op = BinaryOperator::PGBitwiseXor;
            return Some(operand.map(|it| Expr::BinaryOp { left: Box::new(it), op, right: ones }));
        }
        let op = match parser.peek_token_ref().token {
            Token::Minus => UnaryOperator::Minus,
            Token::Plus => UnaryOperator::Plus,
            _ => return None,
        };
        parser.advance_token();
        let operand = parser.parse_subexpr(self.prec_value(Precedence::AtTz));
        Some(operand.map(|it| Expr::UnaryOp { op, expr: Box::new(it) }))
    }

    fn parse_infix(
        &self,
        parser: &mut Parser,
        left: &Expr,
        precedence: u8,
    ) -> Option<Result<Expr, ParserError>> {
        if let Some(test) = null_test(parser) {
            parser.advance_token();
            return Some(Ok(test(Box::new(left.clone()))));
        }
        if let Some(excluded) = excluded_by(&parser.peek_token_ref().token) {
            parser.advance_token();
            return Some(without(left, excluded));
        }
        if let Some(negated) = in_before_brackets(parser) {
            return Some(parse_members(parser, Box::new(left.clone()), negated));
        }
        type Join = fn(Box<Expr>, Box<Expr>) -> Expr;
        let join: Join = if parser.consume_token(&Token::Caret) {
            |left, right| Expr::BinaryOp { left, op: BinaryOperator::PGExp, right }
        } else if parser.consume_token(&Token::Sharp) {
            |left, right| Expr::BinaryOp { left, op: BinaryOperator::PGBitwiseXor, right }
        } else if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
            Expr::IsDistinctFrom
        } else if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) {
            Expr::IsNotDistinctFrom
        } else {
            return None;
        };
        Some(
            parser
                .parse_subexpr(precedence)
                .map(|right| join(Box::new(left.clone()), Box::new(right))),
        )
    }

    fn supports_order_by_all(&self) -> bool {
        true
    }

    /// Or else `1_000` would be a 1 that is called `_000`.
    fn supports_numeric_literal_underscores(&self) -> bool {
        true
    }

    fn is_delimited_identifier_start(&self, letter: char) -> bool {
        GenericDialect.is_delimited_identifier_start(letter)
    }

    fn is_identifier_start(&self, letter: char) -> bool {
        GenericDialect.is_identifier_start(letter)
    }

    fn is_identifier_part(&self, letter: char) -> bool {
        GenericDialect.is_identifier_part(letter)
    }

    as_generic! {
        supports_unicode_string_literal supports_partition_by_after_order_by
        supports_array_join_syntax supports_group_by_expr supports_group_by_with_modifier
        supports_left_associative_joins_without_parens supports_connect_by supports_match_recognize
        supports_pipe_operator supports_start_transaction_modifier
        supports_window_function_null_treatment_arg supports_dictionary_syntax
        supports_window_clause_named_window_reference supports_parenthesized_set_variables
        supports_select_wildcard_except support_map_literal_syntax allow_extract_custom
        allow_extract_single_quotes supports_extract_comma_syntax
        supports_create_view_comment_syntax supports_parens_around_table_factor
        supports_values_as_table_factor supports_create_index_with_clause
        supports_explain_with_utility_options supports_limit_comma supports_update_order_by
        supports_from_first_select supports_projection_trailing_commas
        supports_asc_desc_in_column_definition supports_try_convert supports_bitwise_shift_operators
        supports_comment_on supports_load_extension supports_named_fn_args_with_assignment_operator
        supports_struct_literal supports_empty_projections supports_nested_comments
        supports_user_host_grantee supports_string_escape_constant
        supports_array_typedef_with_brackets supports_match_against supports_set_names
        supports_comma_separated_set_assignments supports_filter_during_aggregation
        supports_select_wildcard_exclude supports_data_type_signed_suffix supports_interval_options
        supports_quote_delimited_string supports_select_wildcard_replace
        supports_select_wildcard_ilike supports_select_wildcard_rename supports_optimize_table
        supports_install supports_detach supports_prewhere supports_with_fill supports_limit_by
        supports_interpolate supports_settings supports_select_format
        supports_comment_optimizer_hint supports_constraint_keyword_without_name
        supports_key_column_option supports_comma_separated_trim supports_cte_without_as
        supports_select_item_multi_column_alias supports_xml_expressions
    }
}
