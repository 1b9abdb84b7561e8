# A `retire` that is stopped after its check can lose acknowledged writes

**Found by.** an independent test of the operator's commands.

**How it showed.** The command was stopped for 65 s while it saved the topology. The leaving site stored results meanwhile, and
the command then went on.

**Cause.** The site's pause ended after 60 s, and the command looked at the time only before it saved.

**Fix.** A [closed site](../../witnesses.md#inventories) waits for the outcome, however long. No later look at the clock would do: the word
of its retirement can be slow too. The cost is that a `retire` which is killed leaves the site closed until an operator acts.

**Test.** The case of this name.
