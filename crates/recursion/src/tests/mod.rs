//! Soundness and completeness tests.
