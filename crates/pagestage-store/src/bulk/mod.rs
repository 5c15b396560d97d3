//! Extent storage and admission control.
