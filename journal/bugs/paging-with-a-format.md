# Paging with a `format` repeated rows for ever, or skipped them

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A sort in `strict_date_time` over times with microseconds gave the same page for ever when ascending, and skipped rows when descending. A `composite` by day with an `offset` did not end (`paging_with_a_format_repeats_and_skips`). Number formats did the same, and years outside 0 to 9999 could not be read back at all.

**Cause.** A sort value or an `after_key` was printed in the format, and read back as another value.

**Fix.** `Format::print_position` reads back what it has printed. If that differs, it prints a date as `_source` does, and a number as it is. `search_after` and `after` try those forms first, so no format can mistake them.

**Test.** `search/paging.rs` pages one row or bucket at a time in 14 date formats and 7 number formats, and compares with a plain sort and count.

**Cost.** A value that its format would round is no longer printed in that format as a sort value or in an `after_key`. Each formatted sort value is parsed once more.
