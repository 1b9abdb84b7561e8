# After one late answer, a search for bytes waited long for a dead holder

**Found by.** The simulator.

**How it showed.** A site stayed short of copies for over 20 s after all faults had healed.

**Cause.** A search waits three times as long as the last answer took. That one had waited out a partition of 7.5 s, and the next
questions were lost: one with a destroyed site, one in a second partition. A longer partition or pause would have stopped refills, and so flushes, for longer.

**Fix.** It waits only the least time, 3 s, for a holder that is no longer up or has restarted. That alone left the seed failing. So the
time in which a site was out of reach no longer counts towards an answer's delay.

**Cost.** A holder that only seemed down may be asked again. Its first answer is still kept.

**What is left.** The pause of a single node still lengthens the wait for a later question that is lost on its way to a live process.

**Test.** The simulator's test of this name, and `an_answer_that_waited_out_a_partition_delays_no_later_search`.
