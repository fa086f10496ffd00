# Scrolls, several indexes and other people's front ends

**The problem.** None of twelve front ends and frameworks could run its default search. Their source showed that much of what was missing was not search at all.
Wagtail scrolls through every unsliced result and reads `stored_fields`. Magento asks for `_id` as a doc value. Spring Data always sends `version`.
Searchkit and Search UI send `Authorization: ApiKey`, and may run in a browser. The Java client throws if `GET /` lacks a member.
The alternatives below were argued and not built, so they have no figures.

## A scroll keeps its place in its id

| where the place is kept | for | against |
|---|---|---|
| on the node, as in OpenSearch | the id is short, and never changes | it dies with the node, and a balancer must keep to one node. A page whose response is lost is skipped, silently |
| beside the pin, in the database | any node can serve it | every page is a write there, and a lost page is still skipped |
| **in the id** | any node can serve it, and a retry gets the same page | the id is as long as the search, and a client must send the latest |

opensearch-py, the JavaScript helper and Wagtail all send the latest id, so we first guessed that this would do. But OpenSearch's ids never change, and a hand-written loop that kept the first got the second page for ever.
So we let the first id stand for a cursor in the database's memory. That was wrong too: a retry with the first id looks just like such a loop, and [lost a page](bugs/retried-scroll-lost-a-page.md).

| when the first id comes again | a client whose reply was lost | a loop that keeps the first id |
|---|---|---|
| give the next page | loses rows | is right |
| give the same page, a few times | is right | gets rows twice, with no error if it stops at `hits.total` |
| **refuse** | must begin again | fails, and is told which id to send |

Only a refusal is never wrong. The database remembers beside the pin whether the id has been spent. A new leader of the stand-in does not know, and refuses it.
The id also holds `now`, since a decay would otherwise move rows between pages, and the names of the indexes, since a pattern would otherwise lose a dropped one without a word.

## Several indexes

Treating them as the shards of one index would need equal mappings, and would give other scores than OpenSearch does. Merging printed responses is right for hits, and wrong for
`terms` and `cardinality`. So hits are searched index by index, and merged by their order-preserving keys. Aggregations have one reducer over the leaves of all the indexes,
which needed no change in it, because its messages name values and never fields. The price is that each index finds its matches twice.
The test cuts a random table into three indexes, and expects the aggregations of the whole, byte for byte.

Aliases were going to be read from the definitions in the cluster's map. But a stale index has no generation there, so an alias of two indexes would have answered from one.
They travel in the catalogue that comes with each snapshot.

## CORS is off

A page needs the search key, which opens every index that has no row-level security. So no origin is allowed by default, `*` is refused, and credentials are never allowed, since a browser may remember the console's password.

## Wrong guesses

- That the database would pin any name. It checked the name against its catalogue, so the first scroll of two indexes was a 404.
- That `fields` shows the target of a `copy_to`. OpenSearch 3.9 does not.
- That `_field_caps` has its fields in the URL. The Java client sends them in the body.
- That `"norms": false` needs work in the scorer. Shopware, the only one to send it, also sets BM25's `b` to 0, and then a row's length moves no score anyway. It is accepted only so.

## Not done

Two of Shopware's character filters need look-behind, which the `regex` crate does not have. Search UI's suggested queries need the `completion` suggester.

## Templates that reach into JSON

ElasticPress has `path_match: "meta.*"`, and Shopware `price.*.*` and `"dynamic": true`. Refusing those refused the whole index, though their usual searches name few such members. These options were argued, and only the last was built.

| where the members' names come from | against |
|---|---|
| rows as they are written, as in OpenSearch | a mapping is fixed within a generation, and a row that rolls back would add a field |
| the rows at the build | a name that comes later is still missing, and the same body gives different mappings |
| nowhere: one hidden field holds each path with its value | it serves filters, but sorts, aggregations and BM25's statistics all need a field for each path |
| **the user lists them, and the template gives their types** | a new member needs a rebuild |

Accepting such a template is not enough. `unmapped_type`, `ignore_unmapped`, `lenient`, `exists` and patterns would then take a member that OpenSearch indexes to be empty. So the mapping keeps the names of its dynamic objects, and each of those is refused below one.
