//! Dates as text, and the calendar. A row's dates and a request's are read by the same code.

mod calendar;
mod layout;
mod print;
mod read;

pub use calendar::{CalendarUnit, DateBucketing, DateInterval};
pub use layout::DateFormat;
pub use print::iso_8601;
pub use read::{Rounding, time_zone};
