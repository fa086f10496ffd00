# One JSON member's name changed its value, and failed other rows' searches

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** One row with `{"$serde_json::private::RawValue": "1"}` made searches of several indexes 503, and `_doc`, `_mget` and `filter_path` 400. `pretty` and `_source_excludes` changed its value. We then found that the object's other members were not indexed either.

**Cause.** `serde_json`'s `Value` and `RawValue` reserve two names, and rows' JSON was read with them in seven places.

**Fix.** `snapdex_schema::json` takes JSON apart with `IgnoredAny`, which reserves nothing, and all those places use it. `pretty` indents the text without parsing it.

**Test.** `a_json_members_name_means_nothing_to_any_endpoint` in `tests/suite/search_answers.rs`, and `no_name_of_a_member_hides_the_others` in `schema/src/document.rs`.

**Cost.** A row with such a name that an earlier release indexed still lacks those values until it is written again or its index is rebuilt.

**Afterwards.** A tester of the fix (a model) found that a filter could now uncover a member that a later one of the same name overrides. Only the last is looked at (`an_overridden_member_is_no_child`).
