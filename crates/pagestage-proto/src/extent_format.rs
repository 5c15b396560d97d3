//! Byte layout of an extent.
