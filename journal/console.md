# The demo and the console

**The problem.** The demo's best hit for "vintage boots" was "trainers kikidak vimigik boots boots boots", and the console was three tables and a box of JSON. Seeing the idea took two SQL sessions.
The alternatives below were argued and not built, so they have no figures.

## Two catalogues

The benchmark needs a million words with a long tail, and a reader needs a few hundred that go together. So the demo has its own generator, which chooses a kind of goods first, and then words, sizes and a price that suit it.
Its table begins with the benchmark's columns, so that statements written for the old demo still run. `--benchmark-data` keeps the old rows for `bench/pgbench`, and for the tests whose limits were sized to them.

Beside PostgreSQL both the table and the view are indexed, because `UPDATE listings` followed by a search of `listings` must keep working. A commit to that demo therefore writes two indexes, and is no measure of a commit's cost.

## Who holds the seller's transaction

| where | against |
|---|---|
| `dev`, on a port of its own | A second origin needs CORS, its own checks of keys and `Host`, and with TLS a second certificate warning. |
| `dev`, behind a proxy in the node | A node that can forward requests is no safer than one with the handler, and it is more code. |
| **a node that `dev` started with a hidden flag** | The handler is in the binary, although no other node has its route. |

The node's crate takes only a handler, and has no SQL client. The handler finds the database through `cluster.json`, which only `dev` writes.
The database's `idle_in_transaction_session_timeout` ends an abandoned transaction, since a timer in the node would stop if the node were paused.
The seller's pane searches over HTTP with the token of `snapdex.snapshot()`, so all three panes share their code, with any of the three databases.

`dev` puts the admin key in the link only on a terminal. Redirected output may be a log that others can read.

## Typos

With `fuzziness` on every word, "boot" would also find books and boats. So the console first counts each word as typed and as a prefix, at the pane's snapshot, and allows typos only in a word that nothing has.
A prefix does not match a stem ("hikin" and "hike"), so titles are also indexed unstemmed.

## Values of several words

"free shipping" found nothing, because each word was looked up alone and the tag is one keyword. The same first search now also counts each run of two or three words as the start of a keyword's value, in any case. A word may then match by itself or through such a run.
Giving every keyword a text subfield would have mended only the demo, and not a user's index.

## Waiting and silence

Results are marked `aria-busy` while a request is out, and fade only after 0.4 s, so the demo's polling does not flicker. A paused node accepts connections, so the page warns after 5 s and does not wait for its timeout of 30 s.
The links to other nodes carry no key: from the browser's network, a node's address might be another machine's.

## Wrong guesses

- The first version called any of the seller's hits "uncommitted" if it differed from the present row. That is also true of a row that somebody else has committed since. The node now lists the rows that the transaction has updated.
- The average price ignored the ticked facets, because aggregations come before `post_filter`. The browser's test now works it out from the table.
