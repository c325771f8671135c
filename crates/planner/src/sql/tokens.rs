//! From text to tokens, with comments that end where they do in Postgres.

use std::any::TypeId;

use apiary_dialect::workarounds::Grammar;
use apiary_exec::error::Result;
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect};
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use super::limits;

/// Adds to `tokens` those of `sql`, as far as it can be read. Whoever cuts a script into statements
/// must agree with the engine on what is a comment and what is in quotes.
pub fn tokenize(sql: &str, tokens: &mut Vec<TokenWithSpan>) -> Result<()> {
    tokenize_as(&Grammar, sql, tokens)
}

/// The tokens of `sql` that are not white space, unless it is too long or too deeply nested.
pub(super) fn tokens_within_limits(
    dialect: &'static dyn Dialect,
    sql: &str,
) -> Result<Vec<TokenWithSpan>> {
    limits::check_length(sql)?;
    let mut tokens = Vec::new();
    tokenize_as(dialect, sql, &mut tokens)?;
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    limits::check_depth(&tokens)?;
    Ok(tokens)
}

fn tokenize_as(
    dialect: &'static dyn Dialect,
    sql: &str,
    tokens: &mut Vec<TokenWithSpan>,
) -> Result<()> {
    let dialect = if dialect.is::<PostgreSqlDialect>() { dialect } else { &AsPostgres(dialect) };
    let outcome = Tokenizer::new(dialect, sql).tokenize_with_location_into_buf(tokens);
    // Postgres lacks DuckDB's `//`.
    tokens.dedup_by(|second, first| {
        let are_one = first.token == Token::Div && second.token == Token::Div;
        if are_one {
            *first = TokenWithSpan::new(Token::DuckIntDiv, first.span.union(&second.span));
        }
        are_one
    });
    Ok(outcome.map_err(ParserError::from)?)
}

/// A dialect that the tokenizer takes for Postgres's, the only one in which a CR ends a comment.
#[derive(Debug)]
struct AsPostgres(&'static dyn Dialect);

macro_rules! passed_on {
    ($($question:ident($($letter:ident)?))*) => {$(
        fn $question(&self $(, $letter: char)?) -> bool {
            self.0.$question($($letter)?)
        }
    )*};
}

impl Dialect for AsPostgres {
    fn dialect(&self) -> TypeId {
        PostgreSqlDialect {}.dialect()
    }

    passed_on! {
        is_delimited_identifier_start(letter) is_identifier_start(letter) is_identifier_part(letter)
        supports_nested_comments() supports_numeric_literal_underscores()
        supports_quote_delimited_string() supports_string_escape_constant()
        supports_unicode_string_literal() supports_pipe_operator()
    }
}
