# After a vouch, a rename is repeated while a dead node has its first attempt

**Found by** the simulation (seed 2040002519 at `eed5958d`).

**How it showed.** A node died with a rename on its disk alone, the rest of its site lost power, and the operator vouched. Another site had changed the target, so the session could not resend the rename. It looked, found no trace of it, and made a second one under a new key.

**Cause.** The look waits for every node that may have an acknowledged write, and a vouch ends that wait. The first attempt can still take effect when its node returns, as [a late write after two faults](../../stale-writes.md#what-is-left). Both move the same file to the same path, but the first then shows after writes that its session made later.

**Fix.** A node remembers which nodes were silent and not excluded when it was vouched for, until they are heard, and the status lists them. While there are any, a rename that may be stored
and has left no trace is not repeated. It fails as "may have taken effect", and ends its session.

**Cost.** One status call for such a rename. While that node stays dead and is not removed, such renames fail though their first attempt may never have been near it.

**Test.** `absent::a_rename_is_not_repeated_while_a_dead_node_has_its_first_attempt` in the simulation.
