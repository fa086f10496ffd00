# Score bounds that rest on an argument

**Decision:** a bound either calls the scoring function itself, which is monotonic, or is computed without
cancellation and compared with a margin that comes from a forward error analysis. The arguments are at
the top of `scoring/bm25.rs` and `scoring/prospects.rs`, and a compile-time assertion checks the constants in `scoring/champions.rs`.

## The problem

A review searched for `red blue` among 200,000 short titles and one of `repeat('red blue ', 20000)`, and got no hit at all.

Lucene's formula is `w − w / (1 + f / norm)`, and we must match it bit for bit. When `f / norm` is small, the subtraction
cancels: the error is about 10⁻⁷ of the *weight*, however small the score. One occurrence in a text of 40,000 words
scores 4 × 10⁻⁵ of the weight, so only two or three of its digits are right. The second ceiling multiplied exactly that number by
the gain of 20,000 occurrences, and the result fell below the true score by more than the slack of 0.1%.
The tests had never drawn a text of more than 71 words.

## Options

| option | verdict |
|---|---|
| A larger slack | No constant is enough, since the relative error grows with the length of the text. |
| Only monotonicity: bound each word by calling the scorer's own function | It is used wherever one word is bounded (block impacts). For a sum it would need each word's score at the doc's length, which is the work that the ceilings exist to avoid. The scorer also adds in another order and width, so a margin would still be needed. |
| **Ceilings without cancellation, and a margin in proportion to the total weight** | Chosen. It takes the same number of operations as before. |

The margin is `2 × (70 + 8n) × 2⁻²⁴` of the total weight, for `n` clauses. That is 0.001% for two words, which is tighter than the old slack,
and 0.1% for the largest query allowed.

## The other bounds

- **Block impacts** call `score` with a higher frequency and a shorter length, and their bytes saturate in the safe direction. They were right.
- **Champion lists** keep docs within 1% of the n-th best, while the mean length moves by under 0.2%. The gap that is left is several times the worst rounding error. They were right, and the inequality is now asserted.
- **The first threshold** comes from the real scores of real matches.
- Reading `stored` again showed that it could round up the length of a text of 2²⁴ words or more. That is fixed.

A property test checks both facts about the formula (monotonic, and within 12 roundings of exact) for frequencies and lengths up to 2³⁰.
