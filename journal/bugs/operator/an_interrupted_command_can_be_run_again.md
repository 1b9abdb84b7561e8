# A command that was killed could not be run again

**Found by.** A test of `health` that kills `place` at varying moments.

**How it showed.** The next `place` failed with "has changes that the cluster lacks".

**Cause.** A change goes to the directory first, and nothing told one that a command had left there from an edit.

**Fix.** Commands keep a copy in `topology.sending` until a site has the change. The next command sends it. If it destroys anything its proof is stale, so it is dropped instead, provided that every site answers and none has it.

**Cost.** None.

**Test.** `tests/faults/placement/health_names_the_command_that_closed_a_placed_container.py`, in the runs that kill the command at that moment.
