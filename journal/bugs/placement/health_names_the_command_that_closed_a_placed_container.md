# After a killed `place`, `health` advised `retire`

**Found by.** An independent test of placed containers.

**How it showed.** It said to run `retire` again, which nobody had run.

**Cause.** A zone's topology does not say which command closed a site, and the text named one.

**Fix.** It names both, and advises only `apply`, which destroys nothing.

**Cost.** None.

**Test.** `tests/faults/placement/health_names_the_command_that_closed_a_placed_container.py`.
