# The oracle counted a write's unacknowledged attempt as its second copy

**Found by** the simulator (seed 40004883 at `149a178b`).

**How it showed.** "0.2 discarded an acknowledged write".

**Cause.** The node was paused with the write unsealed, and the session sent it to another, which acknowledged it. A fault emptied one of those two disks. The first node then gave its lane up. The acknowledged attempt kept its other copy, so nothing was lost.

**Fix.** The oracle lets a node discard an attempt if a fault has struck a disk, another lane has sealed the write, and the disks still have it whole.

**Test.** The seed, on its own commit's product.
