# An added node's first disk went unnoticed

**How it showed.** A new node reached only one other, and those two acknowledged a write. The other fell silent, and the new node's disk was replaced. The status named no node as hiding a write, and a token for the site was given without that one.
The same happened if most of the site had heard the first process, and one node had missed it.

**Cause.** Any node that heard a process of an added node for the first time [took it for the first](../../witnesses.md), and made it a witness.

**Fix.** In any topology but the first, a process on an empty disk greets its site. It helps to acknowledge only once it has caught up, or two other machines with data have answered, or one that knew an
earlier process to have caught up, or all. At a site without any data, all machines but one will do. It ends its own first doubt once it has caught up, all machines but one have answered, one has run since before
it was added, and none knows of another process.

| Option | Cost |
| --- | --- |
| An added node starts in doubt like any other. | Replacing a dead machine needs `vouch`. |
| `plait admin apply` vouches for the new process. | Tokens and locks fail from its start until then, and for good if `apply` came first. |
| No copy counts until its disk has caught up once. | A wiped site acknowledges nothing while it waits. |
| **The greeting** | After a change of topology, an empty disk and one restarted machine acknowledge nothing while they hear no third and cannot catch up. |

**Test.** `old_disks::added` in the simulator.
