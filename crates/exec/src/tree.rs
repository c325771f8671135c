//! DataFusion's walks over plans and expressions, compiled only once.
//!
//! Its own are compiled anew for every closure, and the pages of the program count towards `--memory`. These pass
//! each closure on as one type. [`Walk`] has the names of `TreeNode`, which it replaces. The methods of a
//! [`LogicalPlan`] itself cannot be hidden, so [`PlanWalk`] has other names for them.

#![expect(clippy::disallowed_methods, reason = "these are the only calls")]

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::ExecutionPlan;

type Next = Result<TreeNodeRecursion>;
type Changed<T> = Result<Transformed<T>>;

/// Declares a trait of walks, and implements it for some types. Each walk is a generic method that only erases
/// the type of its closure, and a plain one that calls DataFusion's.
macro_rules! walks {
    ($(#[$doc:meta])* $name:ident for $($tree:ty),+; $walks:tt) => {
        walks!(@trait $(#[$doc])* $name $walks);
        $(walks!(@impl $name $tree $walks);)+
    };
    (@trait $(#[$doc:meta])* $name:ident {
        $($walk:ident, $erased:ident = $theirs:ident<$($n:lifetime)?>($this:ty, $node:ty => $step:ty) -> $output:ty;)+
    }) => {
        $(#[$doc])*
        pub trait $name: Sized {
            $(
                #[doc = concat!("DataFusion's `", stringify!($theirs), "`.")]
                fn $walk<$($n)?>(self: $this, mut step: impl FnMut($node) -> $step) -> $output {
                    self.$erased(&mut step)
                }

                #[doc(hidden)]
                fn $erased<$($n)?>(self: $this, step: &mut dyn FnMut($node) -> $step) -> $output;
            )+
        }
    };
    (@impl $name:ident $tree:ty {
        $($walk:ident, $erased:ident = $theirs:ident<$($n:lifetime)?>($this:ty, $node:ty => $step:ty) -> $output:ty;)+
    }) => {
        impl $name for $tree {
            $(
                #[inline(never)]
                fn $erased<$($n)?>(self: $this, step: &mut dyn FnMut($node) -> $step) -> $output {
                    walks!(@call $name $theirs)(self, step)
                }
            )+
        }
    };
    (@call Walk $theirs:ident) => { TreeNode::$theirs };
    (@call PlanWalk $theirs:ident) => { LogicalPlan::$theirs };
}

walks! {
    /// A plan or an expression, logical or physical.
    Walk for Expr, LogicalPlan, Arc<dyn PhysicalExpr>, Arc<dyn ExecutionPlan>;
    {
        apply, erased_apply = apply<'n>(&'n Self, &'n Self => Next) -> Next;
        apply_children, erased_apply_children = apply_children<'n>(&'n Self, &'n Self => Next) -> Next;
        exists, erased_exists = exists<>(&Self, &Self => Result<bool>) -> Result<bool>;
        map_children, erased_map_children = map_children<>(Self, Self => Changed<Self>) -> Changed<Self>;
        transform_up, erased_up = transform_up<>(Self, Self => Changed<Self>) -> Changed<Self>;
        transform_down, erased_down = transform_down<>(Self, Self => Changed<Self>) -> Changed<Self>;
    }
}

walks! {
    /// A logical plan, with its expressions and their subqueries.
    PlanWalk for LogicalPlan;
    {
        apply_exprs, erased_apply_exprs = apply_expressions<>(&Self, &Expr => Next) -> Next;
        map_exprs, erased_map_exprs = map_expressions<>(Self, Expr => Changed<Expr>) -> Changed<Self>;
        apply_subplans, erased_apply_subplans = apply_subqueries<>(&Self, &Self => Next) -> Next;
        map_subplans, erased_map_subplans = map_subqueries<>(Self, Self => Changed<Self>) -> Changed<Self>;
        apply_deep, erased_apply_deep = apply_with_subqueries<>(&Self, &Self => Next) -> Next;
        transform_up_deep, erased_up_deep = transform_up_with_subqueries<>(Self, Self => Changed<Self>) -> Changed<Self>;
        transform_down_deep, erased_down_deep = transform_down_with_subqueries<>(Self, Self => Changed<Self>) -> Changed<Self>;
    }
}
