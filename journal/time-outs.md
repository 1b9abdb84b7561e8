# Calls that timed out at a site that could serve them

Random seeds found each, some only with the session's time-out cut from 6 s to 3.8 s, which made such failures far more common.
The cases are in `crates/sim/tests/sim/timeouts.rs`.

| Cause | Fix | Not chosen |
| --- | --- | --- |
| After any change of topology, a site that had published nothing waited 10 s for a dead node, in case the site that answered was added since. | An answer counts if it comes from a lower id, or from a site in the first topology. | Storing when each site was added, which changes the stored topology. |
| One slow acknowledgement earned a node four times as long, even once it was split from its site or full. | A session whose acknowledgement is late asks for the time, which such a node refuses. | Refusing at a slow disk too. It was tried, and where all disks were slow the session went round and never got an answer. |
| A flush was asked for through another node, but confirmed only straight from the cutter. | The confirmation goes both ways. | |
| A write waited 5 s for a quota's count, and again at each node. | 2 s. | |
| Only nodes that had caught up could store a cut for a majority, so one stuck disk and one restart stopped a site of three. | All that report can, as they already could at sites of even size. | |
| Index entries for early views went out at twice a link's cap, and their debt starved the lanes. | Large answers to scans wait for the ration. | |
| Only a read found out that a session had lost its past. | Site tokens and locks do too. | |

## A poll that comes late

A node took a poll's arrival as proof that it had the site's time. With 1.6 s of delay from the cutter, its writes lost to ones
published over a second before. Comparing the cutter's clock with the node's cannot see a delay that was there from the start,
and asking a majority each time costs a message to every node. So a poll names the nodes whose answer to a recent one is missing,
and any other node knows that it was sent after that answer. This also covers a pause, which had a rule of its own.
