//! Who is alive, and what a node that is not may no longer do.
