# `boosting` doubled the scores of pins and of wrapped functions

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** Scores of 90, 80 and 60 became 100, 160 and 120, and a `negative_boost` of 1 moved the last pin to the front.

**Cause.** It adds up `positive` twice with two boosts, unless boosts do not scale that. The test for this knew only `function_score`, and did not look inside a `wrapper`.

**Fix.** It knows pins too, and decodes wrappers. With a `negative_boost` of 1 or more, the words of `negative` are no longer highlighted.

**Test.** `boosting_multiplies_scores_that_ignore_boosts` in `tests/suite/shop_rules.rs`.
