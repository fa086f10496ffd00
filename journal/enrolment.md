# Standbys stay enrolled

**The problem.** A failover, or five minutes of silence, ended a standby's enrolment, and its promotion then needed an operator. The drop had a purpose. Every server that may be granted an epoch was also a witness, which a restarted voter waits for.

**The rule.** Being enrolled and being a witness are now separate. A silent standby becomes *absent*, and no voter waits for it. Before it may claim again, the holder or every voter must have saved a map that names it as a witness. Those are the two ways in which a new standby and an adopted server already became known. `tests/model/epochs` checks both (`ReturnIsSaved`).

| option | why not |
|---|---|
| Keep every standby as a witness until it is forgotten. | A dead one would stop each restart of an only node, for ever. |
| Let an absent one claim through a majority. | One old disk then revives the deposed primary. The model finds that in 13 steps. |
| Mark a standby as absent within a second. | Two nodes of three would no longer wait for a dead one. But with a node down, a standby that had only restarted could not take over. |
| Detach a refused standby automatically. | A hang becomes stale answers. |

**What keeping them broke.** Dropping the other standbys also settled a race: of two that were promoted, only the first could win. Without it, one that had been promoted behind a partition could depose the real successor hours later. So a standby saves the last holder that it hears of, and after its promotion succeeds no other (`SucceedsOnlyPredecessor`). One that was down during a failover, and is promoted before it has reached any node, needs `adopt` for the same reason.

**What it costs.** A commit costs nothing more. An absent standby counts as a rival, so `suspend_index` needs `only_primary` until it is forgotten. With one voter, an absent standby's takeover is as exposed to that voter's old disk as an adoption is.
