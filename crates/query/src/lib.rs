//! SQL over Apiary's tables, on DataFusion.
