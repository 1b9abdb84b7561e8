# The second node of a dead machine could not be removed

**Found by.** An independent test of the operator's commands.

**How it showed.** After the first node's removal, `drain --wait` of the second never ended, `remove` refused, and `plait flush`
timed out.

**Cause.** The removal put every survivor [in doubt](../../witnesses.md), so the second node seemed to hide writes. But the two nodes
were one copy.

**Fix.** While the removed node's machine has other nodes, only those go into doubt. It costs nothing.

**Test.** The case of this name.
