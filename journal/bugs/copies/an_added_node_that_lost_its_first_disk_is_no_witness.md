# An added node's first disk goes unnoticed

**Open.**

**How it shows.** A new node reaches only one other, and those two acknowledge a write. The other falls silent, and the new node's disk is replaced. The status names no node as hiding a write, and a token for the site is given without that one.
The silent node still has it, so it is lost only if an operator trusts the status and removes that node.

**Cause.** The first process that the site hears of an added node is [taken for its first](../../witnesses.md), and is a witness at once.

**Options.** Neither was built.

| Option | Cost |
| --- | --- |
| An added node starts in doubt like any other. | Replacing a dead machine needs `vouch`. |
| A node's copies count for no acknowledgement until its disk has caught up once. | A new or emptied node acknowledges nothing on the small side of a split, or at a wiped site that waits. |

**Test.** The test of this name in the simulator, which is expected to fail.
