# A later revocation hid a write that valid credentials had made

**Found by.** An independent test of the operator's commands.

**How it showed.** A site waited after a restart, and acknowledged a user's put. The operator then revoked her credentials at
those very nodes, to change her rights. The put never showed at any site.

**Cause.** Such a log is judged by the policy at the end of the wait, and a revocation had no place among the writes. One that
came after a write counted like one that the site had missed.

**Fix.** `revoke` names the keys that its directory had not revoked before. Each node that it reaches adds to the policy how far
the lanes with waiting logs go, and those keys' writes up to there are let in. Clocks would order more cases, but a wrong one
would let a revoked user in. A revocation that reaches only other sites still hides the write, since nothing then tells the two
orders apart. Cost: about 20 bytes of policy for each such
key and lane.

**Test.** The case of this name, and `unshown::a_write_from_before_its_users_first_revocation_shows` in the simulator.
