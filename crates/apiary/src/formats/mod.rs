//! The formats in which rows arrive ([`decode`]) and answers leave ([`encode`]).

pub mod decode;
pub mod encode;
