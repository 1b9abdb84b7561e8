# A site's token left out a write that a revoked administrator hid for a while

**Found by.** A developer, by reading, and then in the simulator.

**How it showed.** A site missed an administrator's revocation, started cut off and was vouched for. She revoked a user whose write
it had acknowledged. A token for the whole site then lacked that write, which shows once her act is undone.

**Cause.** `Tracker::exempt` took a withheld log for one that never shows, also while the revocation was unchecked.

**Fix.** Only a log that is withheld for good is exempt. Tokens, a site's flush and locks wait for any other, until the revocation is checked or undone.

At first locks did not wait, or an intruder's hidden write would have stopped them all until the heal, and so a lock's next holder could miss a write. Now the revocations of
whoever shows `authority.key` count as firm, and every `vouch` brings the directory's that way. They can still be undone, but nothing waits for that.

**Cost.** At a vouched site, tokens and locks in a container wait if its withheld write rests only on the word of an administrator without that key.

**Test.** The test of this name in `crates/sim/tests/sim/access.rs`, and the two after it.
