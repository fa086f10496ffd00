# Migrating a store's log of format 6

**Problem.** Format 6 gave its terms no nonces, so the running code had rules for logs that cannot be compared. They left
[a lost commit](bugs/log-without-nonces-passed-for-a-prefix.md) and [a wait](bugs/two-stores-wait-for-a-folder-without-nonces.md).
Each store must migrate alone, before it has met its peers, and stores of one history must still match afterwards.

| option | why not |
|---|---|
| One constant nonce for the whole past | A folder from before a restore passes for a prefix again. |
| A nonce for each term, from its incarnation | Stores compact at different places, so most terms' first entries are gone on some of them. |
| Apply the log, and start a new one | Format 6 saves its commit index late. An acknowledged entry can lie beyond it, and only an election decides. |
| A lineage of one term, over entries that keep their terms | A checkpoint that is ahead of its log takes its term from the lineage, and that would be the wrong one. |

**Chosen.** The log is rewritten as a single term. Its nonce is the random number of the log's last incarnation, plus the last term.
Every restore begins an incarnation, so logs that share both are prefixes of one leader's log. The term is needed because a leader's
opening entry can replace an uncommitted one before that leader has logged its incarnation.

**Cost.** A store that has missed the last change of leader counts as another history, so it sets its files aside and copies a peer.
If no majority ends with one leader, the stores report rival histories and wait. With three stores that takes a stop during an election while
the third lags, or a lagging store and a lost folder. With two, a stop during an election, or a backup from an earlier leader. Nothing is lost in any of these.

**Test.** `tests/suite/upgrade/stores_of_format_6.rs`, on folders that 160fd60 wrote.
