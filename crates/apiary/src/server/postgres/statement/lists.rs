//! Tells from its tokens whether a parameter is a whole column of a `SELECT`, or a whole key.

use datafusion::sql::sqlparser::keywords::Keyword::{
    ASC, BY, CUBE, DESC, DISTINCT, EXCEPT, FETCH, FROM, GROUP, HAVING, INTERSECT, LIMIT, NULLS,
    OFFSET, ON, ORDER, QUALIFY, RETURNING, ROLLUP, SELECT, SETS, UNION, WHERE, WINDOW,
};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::keyword;

/// What is being listed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum List {
    /// These are named after their values, and no two may be named alike.
    Columns,
    /// Those of `ORDER BY`, `GROUP BY` or `DISTINCT ON`, among which a number would be the position of a column.
    Keys,
}

/// The list, if any, in each bracket that is open.
#[derive(Default)]
pub(super) struct Lists {
    outer: Vec<Option<List>>,
    innermost: Option<List>,
}

impl Lists {
    pub(super) fn pass(&mut self, before: &[&Token], token: &Token) {
        self.innermost = match token {
            Token::LParen | Token::LBracket | Token::LBrace => {
                self.outer.push(self.innermost);
                match before {
                    [.., a, b] if [a, b].map(|it| keyword(it)) == [DISTINCT, ON] => {
                        Some(List::Keys)
                    }
                    [.., last]
                        if begins_item(last) || matches!(keyword(last), ROLLUP | CUBE | SETS) =>
                    {
                        self.innermost.filter(|it| *it == List::Keys)
                    }
                    _ => None,
                }
            }
            Token::RParen | Token::RBracket | Token::RBrace => self.outer.pop().flatten(),
            _ if keyword(token) == SELECT => Some(List::Columns),
            _ if keyword(token) == BY
                && before.last().is_some_and(|it| matches!(keyword(it), ORDER | GROUP)) =>
            {
                Some(List::Keys)
            }
            _ => self.innermost.filter(|_| !ends_list(token)),
        };
    }

    /// The list of which the token between these two is a whole item.
    pub(super) fn with_item_between(
        &self,
        before: Option<&&Token>,
        after: Option<&&Token>,
    ) -> Option<List> {
        let ends_item = |it: &&Token| {
            matches!(it, Token::Comma | Token::RParen)
                || matches!(keyword(it), ASC | DESC | NULLS)
                || ends_list(it)
        };
        self.innermost
            .filter(|_| before.is_some_and(|it| begins_item(it)) && after.is_none_or(ends_item))
    }
}

fn begins_item(token: &Token) -> bool {
    matches!(token, Token::Comma | Token::LParen) || matches!(keyword(token), SELECT | BY)
}

fn ends_list(token: &Token) -> bool {
    matches!(
        keyword(token),
        FROM | WHERE | GROUP | HAVING | WINDOW | QUALIFY | ORDER | LIMIT | OFFSET | FETCH
    ) || matches!(keyword(token), UNION | INTERSECT | EXCEPT | RETURNING)
}
