# A flush succeeded while the other site lacked the bytes

**Found by** an independent test of full sites.

**How it showed.** After a power cut at the writer's site, or with two of its machines down, a flush succeeded at once. With that site lost, most flushed files were unreadable.

**Cause.** A search for bytes took the empty cards of nodes that had yet to start, and holders that had been silent for 30 s, for proof that nobody had them. Bytes that were "gone" then counted for flushes.

**Fix.** Rule 3 of [hollow copies](../../hollow-copies.md). A search also concludes nothing until every node has said what it holds, and every holder has answered.

**Test.** The case of this name, also with `two-down`; the simulator's `hollow::holders_that_have_yet_to_start_after_a_power_cut_make_no_flush_succeed`.
