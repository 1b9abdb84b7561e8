# Renames to one name time out one after another

**Open.** Four threads of one session rename files to one name while their site is silent. They fail after 6, 12, 18 and 24 s.

**Cause.** A session's renames to one name take turns, and the wait for a turn does not count against the time-out.

**Fix.** None yet. A rename that has waited should fail with the one before it, if the site has stayed silent.

**Test.** `renames_to_one_name_time_out_together`, in the simulation.
