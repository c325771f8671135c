//! The parser's walks over a syntax tree, under the same names, but compiled only once.
//!
//! The parser's own are compiled anew for every visitor and closure, at half a megabyte each, and the pages of
//! the program count towards `--memory`. These show it a single visitor, which passes each call on.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, ObjectName, Query, Select, Statement, TableFactor, ValueWithSpan, Visitor,
    VisitorMut,
};

/// Stands for any visitor.
struct Erased<'a, V: ?Sized>(&'a mut V);

/// Keeps what its visitor breaks with, so that all have one type of `Break`.
struct Keeper<'a, V, B>(&'a mut V, ControlFlow<B>);

macro_rules! walk {
    ($visit:ident, $visitor:ident $(, $mut:tt)?) => {
        pub trait $visit {
            fn visit<V: $visitor>(&$($mut)? self, visitor: &mut V) -> ControlFlow<V::Break>;
        }

        impl<T: ast::$visit> $visit for T {
            fn visit<V: $visitor>(&$($mut)? self, visitor: &mut V) -> ControlFlow<V::Break> {
                let mut keeper = Keeper(visitor, ControlFlow::Continue(()));
                _ = ast::$visit::visit(self, &mut Erased::<dyn $visitor<Break = ()>>(&mut keeper));
                keeper.1
            }
        }

        pass_on! {
            $visitor,
            pre_visit_query post_visit_query: &$($mut)? Query,
            pre_visit_select post_visit_select: &$($mut)? Select,
            pre_visit_relation post_visit_relation: &$($mut)? ObjectName,
            pre_visit_table_factor post_visit_table_factor: &$($mut)? TableFactor,
            pre_visit_expr post_visit_expr: &$($mut)? Expr,
            pre_visit_statement post_visit_statement: &$($mut)? Statement,
            pre_visit_value post_visit_value: &$($mut)? ValueWithSpan,
        }
    };
}

macro_rules! pass_on {
    ($visitor:ident, $($($method:ident)+: $node:ty,)+) => {
        #[deny(clippy::missing_trait_methods, reason = "a later parser may have more")]
        impl $visitor for Erased<'_, dyn $visitor<Break = ()> + '_> {
            type Break = ();

            $($(fn $method(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$method(node)
            })+)+
        }

        impl<V: $visitor> $visitor for Keeper<'_, V, V::Break> {
            type Break = ();

            $($(fn $method(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$method(node).map_break(|it| self.1 = ControlFlow::Break(it))
            })+)+
        }
    };
}

walk!(Visit, Visitor);
walk!(VisitMut, VisitorMut, mut);

struct Expressions<F>(F);
struct Relations<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&ObjectName) -> ControlFlow<B>> Visitor for Relations<F> {
    type Break = B;

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<B> {
        self.0(name)
    }
}

/// Shows each expression before its parts.
pub fn visit_expressions<B>(
    tree: &impl Visit,
    look: impl FnMut(&Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    Visit::visit(tree, &mut Expressions(look))
}

/// Shows each expression after its parts.
pub fn visit_expressions_mut<B>(
    tree: &mut impl VisitMut,
    change: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    VisitMut::visit(tree, &mut Expressions(change))
}

pub fn visit_relations<B>(
    tree: &impl Visit,
    look: impl FnMut(&ObjectName) -> ControlFlow<B>,
) -> ControlFlow<B> {
    Visit::visit(tree, &mut Relations(look))
}
