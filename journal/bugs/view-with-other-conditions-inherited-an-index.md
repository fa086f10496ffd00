# A view with other conditions inherited an index, and published private rows

Harm: leak
State: fixed
Found by: an independent tester (a model)

**How it showed.** The index was of `… WHERE is_public`. An older dump without that condition was restored, or a migration made such a view in the session that had run a dumped baseline.

**Cause.** Only the marks of the columns behind the mapped ones were compared.

**Fix.** The index records the view's query and the mark of every column that it reads, and a new view needs both. A tester then hid the condition in a function, so it needs their bodies too, and another hid it in an argument's default and in `STRICT`, so it needs those. The record follows renamings. At first a loaded definition was trusted if its session had created any relation, or had several jobs. A tester leaked through both, so it is now compared unless that session has made this very view.

**Test.** `managed::column_marks::views`.

**Cost.** A view's row of `snapdex.indexes` has its query. A dump from before any change to that needs a body, even a harmless one.
