//! The object store, and the one decision that it can make: who wrote a key first.
