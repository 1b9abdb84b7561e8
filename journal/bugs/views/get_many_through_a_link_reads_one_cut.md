# One call joined reads from two cuts

**Found by.** An independent test of views.

**How it showed.** `get_many` of a marker and of a name behind a link gave the marker without the data, which no cut had.

**Cause.** A miss was looked into by further reads at the latest view. Finding a name and checking its ancestors were two such
reads as well.

**Fix.** `Reader::at_one_view` notes which view each response came from, and repeats the whole call at a fixed view if they
differ. Pinning first would cost each miss a round trip and a whole cut, also on a quiet site. Now only a call that a new cut
interrupts pays, with a second pass.

**Test.** `tests/faults/views/get_many_through_a_link_reads_one_cut.py`.
