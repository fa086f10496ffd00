# What a rebuild's body leaves out

`rebuild_index` read its body as `create_index` does, so [one with only settings published every column](bugs/rebuild-published-private-columns.md). It now changes only what it gives.
`merge_bodies` in `crates/common/query` has the rule for all three databases. The options below were reasoned, and none was timed.

## The rule

- **Merging field by field,** as OpenSearch's `PUT _mapping` does, was rejected. A field could never be taken out, and a script that narrows a mapping would silently keep the private column.
- **Replacing `mappings` whenever it is present** leaks again: `{"mappings": {"collation": "C"}}`, which one of our own errors suggests, would infer every column. So only `properties`, a dynamic template or `"dynamic": true` replace the fields.
- **Settings** are merged by their dotted names, so either spelling replaces the other. A filter that changes its `type` would then keep options that the new type refuses. So a part that is given a `type` or a `tokenizer` starts afresh.

## Kept fields must mean the same columns

A body that keeps the fields gets the checks of a build that has no body. A column that has taken the name of a `copy_to` field is refused, and so is a mapping that a restore has put in doubt. The settings of such a mapping are still kept.

## The connector

It builds after the commit, so several bodies can be waiting, each by the names that the columns had when it was given. Merging in SQL would have been a second copy of the rule, and of renaming.
Instead a request lists the earlier ones that had yet to be built, and the connector gives each the present names and merges them in order. Only the name and the aliases are worked out in SQL, because they are reserved at the commit.

A dump of the schema alone has just the last body. Listing the waiting ones there would make the dump depend on timing, and applications check their dumps in.
So if that body was given while the connector was down and keeps the fields, an earlier one may have narrowed them, and the index asks for a mapping.

## The stand-in

It stores the parsed definition and no body. Storing one would need a new format, and old indexes would still lack it. So the definition is printed as a body, which loses only similarities that no field uses.
