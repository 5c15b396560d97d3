//! Upload of extents, and pacing of bulk traffic (R2, R6).
