//! Long chains of `OR` or `AND`, as programs write them.
//!
//! The parser makes a tree that is as deep as the chain is long. Many rules look at all that is below each operator,
//! and so take the square of that time. Both operators are associative, so the tree is made shallow, in the same order.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Value};

const LONGEST_CHAIN: usize = 32;

pub(crate) fn balance(expr: &mut Expr) {
    let Expr::BinaryOp { op: op @ (BinaryOperator::Or | BinaryOperator::And), .. } = &*expr else {
        return;
    };
    let operator = op.clone();
    let mut links = std::iter::successors(Some(&*expr), |it| match it {
        Expr::BinaryOp { left, op, .. } if *op == operator => Some(&**left),
        _ => None,
    });
    if links.nth(LONGEST_CHAIN).is_none() {
        return;
    }
    let (mut terms, mut rest) = (Vec::new(), std::mem::replace(expr, Expr::value(Value::Null)));
    let first = loop {
        match rest {
            Expr::BinaryOp { left, op, right } if op == operator => {
                terms.push(*right);
                rest = *left;
            }
            first => break first,
        }
    };
    terms.push(first);
    *expr = joined(terms.len(), &mut terms, &operator);
}

/// The next `count` of the `terms`, which are last first.
fn joined(count: usize, terms: &mut Vec<Expr>, operator: &BinaryOperator) -> Expr {
    if count == 1 {
        return terms.pop().expect("they were counted");
    }
    let left = Box::new(joined(count / 2, terms, operator));
    let right = Box::new(joined(count - count / 2, terms, operator));
    Expr::BinaryOp { left, op: operator.clone(), right }
}
