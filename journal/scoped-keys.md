# Keys with a scope

The one search key read every row of every index, and could be changed only with the secret. So it could not be given to a tenant or put in a page.

## Where keys live

| option | verdict |
|---|---|
| Tokens signed with the secret, and a list of revoked ones | Not built. It takes any number of keys, but losing the list revives them, nobody can list what was issued, and replacing the secret ends them all. |
| A table in the database | Not built. It would be written three times, for the stand-in, the extension and the connector. |
| Hashes in the cluster's map | Chosen. Losing them shuts the door. The whole map is sent at each change, hence the limit of 1 MiB. |

A key for each of millions of users would need tokens that an application signs with a scoped key. Those are not built.

## Revocation

A node's copy of the map may be stale, which was harmless until it held keys. A node that restarts from its disk would accept a revoked key. Asking the leader for each request would add a round trip, and stop searches at each election.
So a node trusts its copy for 3 s after the leader has confirmed it, and a revocation waits that long before it returns. The price is that scoped keys, unlike the search key, stop working 3 s after the map loses its leader.

When every node loses its folder, a new map is made from nothing, which would have lost the keys. It now takes them from the database's copy, and a change to the keys waits until that copy is saved.

## The filter

Row-level security had already made `restriction` narrow the visible rows before anything reads them, so no feature of the engine needs to know of keys. What was left was to miss no way in.
`search_together` takes the caller and applies the filter itself, and a route is shut until `rights.rs` lists it.

Going through the ways in found one hole. A scroll's id is made by the client, and holds `now`. With a filter such as `published <= now`, a forged id would have read the future. A scoped key's ids are now signed.
`_cat/indices` hides its sizes from a key with a filter, and `profile` is refused.

The test compares all that a filtered key sees of a shared index with what the admin sees of an index that has only that tenant's rows.
