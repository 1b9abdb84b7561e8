# A limited reader's write can wait for good behind a revoked user's log

**Found by.** A developer, by reading.

**How it showed.** A site showed a write before it heard of its user's revocation. A reader with limited credentials for another
container saw that, moved to a node that lacked the cut, and wrote. The site was then lost, before word of what it had published
left it. The other site holds the reader's write back. It had not been flushed.

**Cause.** A dependency lets a barred log in only if its node had shown it, or its writer may write that container. Otherwise any
user could bring a revoked one's writes to light by claiming to have read them.

**Fix.** None. The other site's disks are the same for this reader and for such a forger. Dropping the dependency would show an
effect without its cause. Refusing the write at a node that lacks the cut would stop writes in a partition. Left to try: nodes
sign each position and cut that they show to a limited session, as they do blocks.

**Test.** The test of this name in `crates/sim/tests/sim/unshown.rs`, which is expected to fail.
