# Odd spellings and extreme values silently differed from PostgreSQL

Harm: wrong answer
State: fixed

**How it showed.** About 45,000 generated literals and expressions were run on both. These gave other values:

- the time `12:30.5`, which PostgreSQL reads as minutes and seconds, and the zone `+0030`, which it reads as 30 hours;
- an instant late in 9999, less a day, in a zone to the east;
- half a microsecond in an interval, and an interval times a fraction;
- `1e-600 * 1e-600`, which was 0, a `bigint` cast to `real`, and `-(9223372036854775808) / 3`;
- `IN` with a column among floats and integers, and `INSERT … (VALUES …)` in brackets;
- a vertical tab in an array, a space before a JSON path's index, and a `jsonb` key that the JSON library reserves.

Others were accepted though PostgreSQL rejects them, such as `interval '3 hours 1:30'`, `\u0000` in a `jsonb`, `COLLATE` on a number and `SELECT 1x`.

**Cause.** The parsers of values were looser than PostgreSQL's, and some arithmetic rounded twice, or clamped where it should have failed.

**Fix.** Each now follows PostgreSQL, or is an error. A few statements that PostgreSQL rejects and that have only one meaning are still accepted, and docs/sql.md lists them.

**Test.** The last parts of `times.sql`, `values.sql` and `writes.sql` in the parity corpus, and `differences.rs` in the SQL crate's tests.

**Cost.** The refused forms no longer run. A `json` is scanned once more for escapes when a part of it is taken.
