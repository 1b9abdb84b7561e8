# A put at a cutter that wakes cut off loses to one that was published seconds earlier

**Found by.** An independent test of the core.

**How it shows.** The cutter's machine is paused, and its network comes back later than its processes. A job elsewhere publishes a put. Three seconds later, and 0.1 to 0.35 s after the cutter has woken,
an idle session there puts the same file. That put moves to another node and succeeds, but the file keeps the earlier bytes. All clocks are right. In the same moment an open session there reads the state from before the pause.

**Promise.** "A write wins over another if it starts a second after the other was published at its site." The known issue needs slow clocks. A node that has heard no majority for 0.8 s answers no read (docs/guarantees.md).

**Cause.** After `Roster::overslept` the cutter counts its old reports as a majority, and polls itself. By reading, its second poll confirms its own answer to the first, since `Voter::polled` asks only whether this node is `behind`.
So the node is in touch, and gives its old cut's time as known. Its [clock has gone back too](a_write_is_dated_when_it_was_made_after_the_cutters_pause.md), so the put is stamped with the time at which the pause began.

**Fix.** After a pause of over half the time that makes a node suspect, the cutter's polls confirm no answer until it has published a round that began after it woke. So no node counts as in touch by its word.

**Cost.** After such a pause, writes ask other nodes for the time, and reads may wait, for one round.

**Test.** The case of this name, and `woken_cutter::a_later_put_wins_though_its_node_wakes_cut_off` in the simulation.
