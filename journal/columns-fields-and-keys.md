# Columns, fields and keys

**The problem.** One `Field` was a column, a field and a part of `_source` at once. So a column could not be both searched by its words and sorted, a JSON
column could not be indexed at all, and of 27 tables that real applications search, only 6 had no column or key that we refused.

| decision | chosen | other options |
|---|---|---|
| `_source` for a column that no field holds unchanged | A hidden field, stored like a text without words, with the column's JSON | Storing every row's whole JSON would store most columns twice. A new kind of section would have changed the segment format. |
| uuid and composite keys | Bytes of seven bits, which are valid UTF-8: 19 for a uuid | Raw bytes save 3, but sort keys and `search_after` rely on UTF-8 leaving a byte value free. A uuid's own text takes 36. |
| Arrays that are not of text, and unbounded `numeric`s, in a row | Their JSON text | A recursive `Value` would let a peer overflow the decoder's stack, and `_source` needs the text anyway. |
| Definitions of format 7 | A marker that the old encoding cannot begin with, and one decoder | A reader in each of the five places that store one. PostgreSQL's WAL cannot be rewritten. |
| NaN in a `scaled_float` | A number above all 38-digit ones, counted apart in sums | Leaving it out would make `price > 5` differ from SQL. |
| A renamed enum label | The table's identity has the `xmin` of each updated row of `pg_enum`, and the rename rebuilds the index | Recording the labels themselves misses one that is added, used and then renamed, unless every `ADD VALUE` also rewrites the identity. |
| An inferred mapping | Inferred once, and saved as the body | Inferring at each rebuild would expose a column that was added later. |

**Several numbers in a row** are stored as an array of keywords, each an order-preserving term, so filters read postings and segments did not change. Every number
in a JSON column is stored so, since any path may hold an array. CPU in ms over 1 M rows, in the test profile on a very busy machine, so only the ratios mean anything:

| | `range` | `terms` | `stats` | sort |
|---|---|---|---|---|
| an `integer` column | 1.3 | 7 | 8 | 1.3 |
| a member of `jsonb` | 2.4 | 50 | 54 | 37 |
| an array of three | 2.7 | 79 | 71 | 70 |

I guessed that decoding each term was the cost. Gathering a block's ordinals at once, with a cache of decoded numbers, gave 48 and 49 for the member, and a tighter
loop gave the same (the two commits before "Read lists of numbers doc by doc again"). Two thirds of that profile was in the vector kernels, which read the arrays' offsets three times.
So the simple reader stayed. The real fix is a plain numeric column, with its zones and bands, in each segment where no row has two values.

**Reading values in PostgreSQL** costs a little more than before: with a text, a `text[]`, a `numeric` and a time, a build took 1.2 to 1.5 µs of the backend's CPU
for each row against 0.8 to 0.9, and an insert 4.1 to 5.9 against 3.9 to 5.4. Output functions and arrays now run in a memory context of their own. Taking `numeric` out of
that did not help measurably. A build of 1 M rows with a uuid, an enum, an `inet`, `jsonb` and an array left the backend's memory as it was.

**What the random tests found.** A sum of two decimals happened to equal the number that stands for NaN, and was printed as NaN. And a sum that was NaN was ranked by a
double's bits among exact sums, so `terms` ordered by it lost groups. The first vanished on the next run's seeds, and was only understood by replaying its seed.
