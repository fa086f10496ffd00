# Upgrading an index: convert or rebuild

**The problem.** Three changes made the shards of 86db9f1a unusable at once: the segment format, the index definition, and the terms
of Thai and similar scripts. Stored data must open with no operator, and an old index must never answer with the new analyser, because
it would miss rows.

| option | why not, or why |
|---|---|
| Convert each segment on opening | It needs the old reader for ever. An index without `_source` has no text to analyse again, so the Thai terms could not be fixed. Not built. |
| Let the old files fail their checks, and repair as for damage | A replica with only a log would replay it and look sound, while its peers called themselves damaged. It would also not notice a new analyser with an unchanged format. Not built. |
| Empty the shards when a node's folder is migrated | The same, one release at a time, and a crash halfway needs care. Not built. |
| **Record the versions in the mapping** | A node never opens a generation with other versions, and the database treats it as lost, which already leads to a rebuild. It serves later analysers too, with no new code. |

**What it costs.** Searches fail with a 503 for as long as a build takes. Writes go on. Keeping the old generation serving meanwhile
would need both readers and both analysers.

**Collations.** The release ignored a column's collation, and its manual said that keywords compare bytewise. Refusing such an index at
the upgrade would have left it stale until an operator came. Refusing only the requests whose answer depends on the collation would
still refuse every facet, since ties break by key. So the rebuild adds `"collation": "C"` to the saved body, which keeps the documented
behaviour and shows it in `_mapping`.

Following a collation was not tried. The nodes would need the same ICU or libc as the server, and a difference would be a wrong answer.

**The test** builds the release from the history (`tests/build-released`), since a PostgreSQL folder is too large and too tied to its
server's version to keep as a fixture. Its first version hung: the rebuild waits for a prepared transaction, and the test meant to
commit that only once health was green.
