# A full quota does not hold while the majority pauses

**Found by.** An independent test of the fixes.

**How it showed.** With two of three nodes paused for 1.7 s, a container with a quota of 100,000 bytes came to hold 190,000.

**Cause.** A node forgets a container's count after a minute without writes, and goes by zero if no new one comes in time. Release
0.6.0 does so after a pause of 4 s. A node without a majority now waits less, so that its sessions' writes are acknowledged at
all.

**Fix.** None yet. Left to try: keep the last count of each container that has a quota, and tell it to all nodes.

**Test.** The case of this name, which is expected to fail.
