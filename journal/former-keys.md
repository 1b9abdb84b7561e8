# Former keys: a signed list that a client gets from other nodes

## The problem

Nodes shut out a key that was replaced, and ignore a node that was removed. Clients did neither. Two removed machines that came back from old
images formed a site of their own, and answered the sessions that happened to dial them
([the bug](bugs/access/a_former_nodes_key_cannot_pose_as_a_node.md)). The only cure was to replace the authority.

## What cannot be had

Take a client whose file is older than the removal, and which hears only from former nodes. Now take the run in which nobody was removed, and
the other nodes are down. The file and all messages are the same, and in the second run the session must work. Only a clock could tell them apart, and only
with something that expires and that a former node cannot renew. So news of a removal must come from another node, or in the file.

## Options

| Option | Why not |
| --- | --- |
| Node certificates that expire soon | The authority would have to be online. A missed renewal or a wrong clock stops the cluster. |
| The dialled node brings another's signature on the handshake | Two former keys vouch for each other, and it takes two nodes to give a wrong answer with the real program. A lone node could serve nobody. |
| The list comes in the welcome, and is cached in the user's home | The first session on a machine is unprotected, and jobs in containers are always the first. |
| Ask other nodes over TLS, with no signature | A former node could denounce the present ones. Three to five handshakes for each session. |
| Only put the list in new client files | Old files are the ones that have the old addresses. |

Chosen: the authority signs the list, so a client can take it from anyone, in one plain TCP exchange beside its dial. New client files have it too.

A session waits up to 250 ms for one answer, and 50 ms more for the rest. Waiting for all would make one silent node cost every session a dial's time-out. Waiting for none would
let a short command finish first. An answer that comes later ends the session. A failover does not ask the node that it has just left.

A removal enters the list only once a site has taken that topology. One that is only in `topology.toml` can still be dropped, and the list cannot shrink.

## Cost

Opening a session and one `exists`, the median of 400, at a site of three. Debug builds, on a machine with a load of 30 to 40, alternately:

| | Before | After |
| --- | --- | --- |
| ms | 10.3, 7.9, 8.0 | 12.6, 8.5, 8.0 |
| Processor time of all three nodes, with their idle work, ms | 6.1, 4.7, 4.1 | 7.4, 5.9, 4.4 |

## Slow answers

A second reader found the code weaker than the proof: a session also went on when a present node answered over 50 ms after the first, or was not among the four that it
asked. With the present nodes 0.4 s away, some of twelve sessions were served by former nodes, and found no file.

**No rule closes all of this.** Take any rule, and a file that lists the nodes X, Y and Z.

1. In one run nobody was removed, and Z is paused. X and Y are a majority, so the session must be served. The rule therefore lets it go on without Z, after some time T.
2. In another run X and Y were replaced by two nodes that the file lacks, and have come back from images. They cannot reach Z, and Z's answer takes longer than T.

Up to T the client has the same file and gets the same bytes, signed with the same keys. So it is served in the second run too. Waiting for a majority changes nothing, since
X and Y are one. A single key will do for a read at a fixed view, which one node must serve when all others are silent. A longer T only moves the gap, and is paid by every session
and every failover beside a paused node. A second node's signature on the handshake would stop the thief of exactly one key from serving other reads, and no thief of two.

Three parts of the gap did not follow from that, and are closed:

| Case | Now |
| --- | --- |
| The dialled node has never heard of the silent address. A present node knows all that its site has ever had, so this is not the first run. | The session waits 3 s for that address. It asks the dialled node only when one is silent, so a sound site pays nothing. |
| The four that were asked are all gone. | Another is asked for each that fails. |
| The answer comes after the session has been served. It used to move to another node, and a reader never learned. | The session ends, with an error that says who served it. |

A former node that reaches a present one is told of its removal, and stops. So with the real program, what is left takes former nodes that know the slow node and cannot reach it.
