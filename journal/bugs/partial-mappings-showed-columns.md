# Two partial mappings showed private columns

Harm: leak
State: fixed
Found by: an independent tester of the fixes (a model)

**How it showed.** A rebuild with `{"mappings": {"dynamic_templates": []}}` showed every column. One with `{"mappings": {"_source": {"enabled": true}}}` showed those that `_source` had excluded.

**Cause.** [The merge](../partial-bodies.md) took any list of templates for a request to infer the mapping, and replaced `_source` as a whole.

**Fix.** An empty list keeps the fields, and the options of `_source` are replaced one by one. A printed mapping has its `excludes` even while `_source` is disabled, since the stand-in merges into that.

**Test.** `merging` in the parser's tests.
