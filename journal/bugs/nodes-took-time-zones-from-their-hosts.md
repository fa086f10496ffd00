# Nodes took time zones from their hosts

Harm: wrong answer
State: fixed
Found by: an independent tester of everyday use (a model)

**How it showed.** At one pin, the sales of a day in Vancouver had two sums, depending on the node. The hosts had different releases of tzdata.

**Cause.** The program bundles the zones, but `TimeZone::get` prefers the host's.

**Fix.** Nodes and the stand-in ask the bundled database. We looked for other inputs from the host, and found the C library's logarithms and exponentials, in BM25's idf, the scores of fragments and the phrase suggester. Their last bit may depend on the library and the processor, so they now use the `libm` crate, as distances and score functions did already. No difference was ever seen from those.

**Test.** `a_node_ignores_its_hosts_time_zones` in `tests/suite/search_answers.rs`. Two older tests had relied on the host's or the JDK's rules for Havana, which the bundled ones change from November 2026. One now reads the bundled rules, and the random requests use the Azores, whose clocks change at midnight in the same way.

**Cost.** It made searches [differ from the database](built-in-time-zones-differ-from-the-databases.md), whose rules the nodes now use.
