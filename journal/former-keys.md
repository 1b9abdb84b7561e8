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
let a short command finish first. An answer that comes later still ends the connection. A failover does not ask the node that it has just left.

A removal enters the list only once a site has taken that topology. One that is only in `topology.toml` can still be dropped, and the list cannot shrink.

## Cost

Opening a session and one `exists`, the median of 400, at a site of three. Debug builds, on a machine with a load of 30 to 40, alternately:

| | Before | After |
| --- | --- | --- |
| ms | 10.3, 7.9, 8.0 | 12.6, 8.5, 8.0 |
| Processor time of all three nodes, with their idle work, ms | 6.1, 4.7, 4.1 | 7.4, 5.9, 4.4 |

## What a second reader found

The proof holds when a client hears only former nodes. The code is weaker than that: it also goes on when a present node answers over 50 ms after the first, or is not
among the four that it asks. That gap is open. Closing it means waiting for a majority at each opening, which would stop writes at a site that has lost one.
