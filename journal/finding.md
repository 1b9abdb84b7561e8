# Finding files

A steward could not list the containers, or say what used the space. `plait ls -r` could, but it sends every name to one client, which merges about a million a second.

## The design

Each shard goes through its own files at one cut, and sends only sums or matches. The client asks each shard for its next page by itself, so a slow shard holds up no other, and no node keeps
state between pages. A page ends after eight pages of a listing, or at its first matches, and other reads then get their turn. The price is that `find` prints in no order.

| Instead | Why not |
| --- | --- |
| Totals for each folder | A put does not know what it replaces, so each would have to read the index. |
| Secondary indexes by size, time or metadata | They add rows to every write, for a rare read. |
| Merging the shards' pages in order | Every page then waits for the slowest shard, and the others' work past its end is done twice. |

None of those was built. `--user` asks the shards for each match's last log, and the client looks up who opened that log. Patterns are the `glob` crate's.

`plait ls` seeks from one container's rows to the next at each shard, so its cost follows the containers and not the files. The node's guard drops those that the caller may not read.

## Speed

A scan uses one thread for each shard. [The results](../docs/results.md) have its rate. To use more cores at a site with few shards, the client could split each shard's range of names.
