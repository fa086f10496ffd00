# A range filter highlighted every word

Harm: wrong answer
State: fixed
Found by: an independent tester of searches (a model)

**How it showed.** With `require_field_match: false`, the filter `price >= 10` marked every word of every highlighted field.

**Cause.** The highlighter took any range for a set of terms, and a text sorts above every number.

**Fix.** Only a range of texts marks words.

**Test.** `a_range_of_numbers_or_dates_highlights_no_word` in `tests/suite/search_answers.rs`.

**Cost.** None.
