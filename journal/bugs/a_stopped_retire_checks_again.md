# A `retire` that is stopped after its check can lose acknowledged writes

**Found by.** an independent test of the operator's commands.

**How it showed.** The command was stopped for 65 s while it saved the topology. The leaving site stored results meanwhile, and
the command then went on.

**Cause.** The site's pause ends after 60 s, and the command looks at the time only before it saves.

**Fix.** None yet.

**Test.** The case of this name, which is expected to fail.
