//! Tests of whole clusters: one module a subject, in one binary so that they run side by side.

mod command_line;
