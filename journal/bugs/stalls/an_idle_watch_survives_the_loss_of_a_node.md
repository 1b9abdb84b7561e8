# An idle watch failed when its node died

**Found by.** An independent test of stalls.

**How it showed.** With a time-out under 10 s, a quiet watch or `tail -f` failed some seconds after its node was killed.

**Cause.** The call was sent to the next node with its whole wait again, which ran past its deadline.

**Fix.** The session counts the wait down.

**Test.** `tests/faults/stalls/an_idle_watch_survives_the_loss_of_a_node.py`.
