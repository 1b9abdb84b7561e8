# `vouch` did not reach a site behind gateways

**Found by.** An independent test of the operator's commands.

**How it showed.** A site behind gateways lost one machine and restarted another. `plait flush` failed there until the operator
vouched, and from another site `vouch` could not open a session.

**Cause.** The command spoke only to the site itself.

**Fix.** It then goes through a site that hears the other (`home/proxies.rs`). The node that takes the word first gives a token
that lasts 9 s, so a delayed message cannot vouch for disks that are restored later. The command waits for its direct attempts to
time out first.

**Test.** The case of this name, and `restarts::an_operator_vouches_through_another_site_and_only_for_that_moment` in the
simulator.
