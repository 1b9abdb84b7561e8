# A site's token left out a write that a revoked administrator hid for a while

**Found by.** A developer, by reading, and then in the simulator.

**How it showed.** A site missed an administrator's revocation, started cut off and was vouched for. She revoked a user whose write
it had acknowledged. A token for the whole site then lacked that write, which shows once her act is undone.

**Cause.** `Tracker::exempt` took a withheld log for one that never shows, also while the revocation was unchecked.

**Fix.** Such an exemption is marked as provisional, and a token or a site's flush waits until the revocation is for good or undone.
Locks still go by it, or an intruder's hidden write would stop them all until the heal. So a lock's next holder there can
miss a write that shows later.

**Cost.** At a vouched site with a withheld write, `plait token` for that container fails until the site hears another, or the others
are retired, also if the revocation is valid. One more byte in a roundup's answer, which changes the wire format.

**Test.** The test of this name in `crates/sim/tests/sim/access.rs`.
