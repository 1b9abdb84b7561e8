# A site's token can leave out a write that a revoked administrator hides for a while

**Found by.** A developer, by reading, and then in the simulator.

**How it showed.** A site missed an administrator's revocation, started cut off and was vouched for. She revoked a user whose write
it had acknowledged. A token for the whole site then lacked that write, which shows once her act is undone.

**Cause.** `Tracker::exempt` takes a withheld log for one that never shows, also while the revocation is unchecked.

**Fix.** None yet. To try: mark such an exemption, and let `Call::Gather` ignore it until the revocation is for good. Locks should
keep it, or an intruder's hidden write would stop them until the heal.

**Test.** The test of this name in `crates/sim/tests/sim/access.rs`, which is expected to fail.
