# A rename in overload failed with an expired lock, and ended its session

**How it showed.** On 102 overloaded machines, 11 writers of the hand-off with `--workflow` failed. The simulation gave the same error when a site restarted
between a rename and the append that followed it.

**Causes.** A write to a name that its session has claimed names that claim, if it comes over 0.1 s later or is sent again. So did an append that was pipelined behind a slow
rename. The rename gives its claim up without waiting for later writes, and the append was then refused.

A rename that had really lost its claim was made anew. That is impossible once a write has followed it, so it failed and ended the session.

**Fix.** No write names a claim whose rename is already queued. A file's rename that has lost its claim now does what a creation does: the session regains the locks,
looks at both names, and sends the same operation again in its old place. Only if someone else has changed them does it begin anew.

**Test.** The script of this name in `crates/sim/tests/sim/names.rs`.
