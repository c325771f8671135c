//! What it takes to be one of DataFusion's scalar functions, written once for all of our own.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue, plan_datafusion_err};
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};

/// The types to which the arguments are cast, and the type of the result.
pub type Types = (Vec<DataType>, DataType);

type Preimage = fn(&[Expr], &Expr, &SimplifyContext) -> Result<PreimageResult>;

type Simplify = fn(&[Expr]) -> Option<Expr>;

/// Is given the names of the arguments.
type ColumnName = fn(&[String]) -> String;

/// A function whose result depends only on its arguments. Its name identifies it.
#[derive(Debug, Clone, Copy)]
pub struct Own {
    name: &'static str,
    aliases: &'static [&'static str],
    /// Completes "NAME takes ...", for arguments that `types` does not accept.
    usage: &'static str,
    types: fn(&[DataType]) -> Option<Types>,
    compute: fn(&Call) -> Result<ArrayRef>,
    preimage: Option<Preimage>,
    simplify: Option<Simplify>,
    column_name: Option<ColumnName>,
    /// Whether the result can be NULL although no argument is.
    may_give_null: bool,
}

impl Own {
    pub const fn new(
        name: &'static str,
        usage: &'static str,
        types: fn(&[DataType]) -> Option<Types>,
        compute: fn(&Call) -> Result<ArrayRef>,
    ) -> Own {
        Own {
            name,
            aliases: &[],
            usage,
            types,
            compute,
            preimage: None,
            simplify: None,
            column_name: None,
            may_give_null: false,
        }
    }

    pub(crate) const fn with_aliases(self, aliases: &'static [&'static str]) -> Own {
        Own { aliases, ..self }
    }

    /// `preimage` gives the range of the argument in which the result is a given constant.
    pub(crate) const fn with_preimage(self, preimage: Preimage) -> Own {
        Own { preimage: Some(preimage), ..self }
    }

    /// `simplify` gives another expression for a call with these arguments, if it knows a better one.
    pub(crate) const fn with_simplify(self, simplify: Simplify) -> Own {
        Own { simplify: Some(simplify), ..self }
    }

    /// Names a call that has no `AS`. Programs and stored views know its column by that.
    pub(crate) const fn with_column_name(self, name: ColumnName) -> Own {
        Own { column_name: Some(name), ..self }
    }

    pub const fn nullable(self) -> Own {
        Own { may_give_null: true, ..self }
    }

    pub(crate) fn udf(self) -> Arc<ScalarUDF> {
        let aliases = self.aliases.iter().map(|it| it.to_string()).collect();
        let signature = Signature::user_defined(Volatility::Immutable);
        Arc::new(Registered { own: self, aliases, signature }.into())
    }

    pub fn call(self, arguments: Vec<Expr>) -> Expr {
        self.udf().call(arguments)
    }

    fn resolve(&self, given: &[DataType]) -> Result<Types> {
        // A function of NULL is NULL, and the optimiser tries conditions on NULLs that have no type.
        let of_null = || given.contains(&DataType::Null).then(|| (given.to_vec(), DataType::Null));
        (self.types)(given)
            .or_else(of_null)
            .ok_or_else(|| plan_datafusion_err!("{} takes {}", self.name, self.usage))
    }
}

/// The arguments for one batch of rows.
pub struct Call {
    pub original: ScalarFunctionArgs,
    /// One if all the arguments are constants.
    pub rows: usize,
}

impl Call {
    pub fn value(&self, index: usize) -> &ColumnarValue {
        &self.original.args[index]
    }

    /// An argument with a value for each row, even if it is a constant.
    pub fn array(&self, index: usize) -> Result<ArrayRef> {
        self.value(index).to_array(self.rows)
    }

    /// An argument that is constant text, and not NULL.
    pub(crate) fn constant_text(&self, index: usize) -> Option<&str> {
        match self.original.args.get(index)? {
            ColumnarValue::Scalar(text) => text.try_as_str()?,
            ColumnarValue::Array(_) => None,
        }
    }
}

/// What was made of the last text, since a column of zones or patterns seldom changes.
pub(super) struct Last<T>(Option<(String, T)>);

impl<T> Last<T> {
    pub(super) fn new() -> Last<T> {
        Last(None)
    }

    pub(super) fn get(
        &mut self,
        text: &str,
        make: impl FnOnce(&str) -> Result<T>,
    ) -> Result<&mut T> {
        if self.0.as_ref().is_none_or(|(last, _)| last != text) {
            self.0 = Some((text.to_owned(), make(text)?));
        }
        Ok(&mut self.0.as_mut().expect("it has just been made").1)
    }
}

pub fn is_text(data_type: &DataType) -> bool {
    data_type.is_string() || data_type.is_null()
}

#[derive(Debug)]
struct Registered {
    own: Own,
    aliases: Vec<String>,
    signature: Signature,
}

impl PartialEq for Registered {
    fn eq(&self, other: &Self) -> bool {
        self.own.name == other.own.name
    }
}

impl Eq for Registered {}

impl Hash for Registered {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.own.name.hash(state);
    }
}

impl ScalarUDFImpl for Registered {
    fn name(&self) -> &str {
        self.own.name
    }

    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        let names = Vec::from_iter(args.iter().map(|it| it.schema_name().to_string()));
        Ok(self
            .own
            .column_name
            .map_or_else(|| format!("{}({})", self.name(), names.join(",")), |it| it(&names)))
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        Ok(self.own.resolve(types)?.0)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(self.own.resolve(types)?.1)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let types: Vec<_> = args.arg_fields.iter().map(|it| it.data_type().clone()).collect();
        let is_nullable =
            self.own.may_give_null || args.arg_fields.iter().any(|it| it.is_nullable());
        Ok(Field::new(self.name(), self.return_type(&types)?, is_nullable).into())
    }

    fn invoke_with_args(&self, original: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if original.return_type().is_null() {
            return Ok(ColumnarValue::Scalar(ScalarValue::Null));
        }
        let rows = original.args.iter().find_map(|it| match it {
            ColumnarValue::Array(array) => Some(array.len()),
            ColumnarValue::Scalar(_) => None,
        });
        let result = (self.own.compute)(&Call { original, rows: rows.unwrap_or(1) })?;
        Ok(match rows {
            Some(_) => ColumnarValue::Array(result),
            None => ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?),
        })
    }

    fn simplify(&self, args: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        Ok(match self.own.simplify.and_then(|it| it(&args)) {
            Some(simpler) => ExprSimplifyResult::Simplified(simpler),
            None => ExprSimplifyResult::Original(args),
        })
    }

    fn preimage(
        &self,
        args: &[Expr],
        value: &Expr,
        context: &SimplifyContext,
    ) -> Result<PreimageResult> {
        self.own.preimage.map_or(Ok(PreimageResult::None), |it| it(args, value, context))
    }
}
