# A follower started over though its file had only grown

**How it showed.** `a_replica_in_memory_answers_as_the_reference_does` failed once, with the seed 2898355181535266460.

**Cause.** A void truncation can take the bytes of earlier appends, so a follower started over whenever the set of void truncations changed. Here a late delete had ended one
that had taken nothing. The reference kept a slightly different set, and so disagreed.

**Fix.** A follower starts over only if an append that it was shown has lost its bytes, or has them back. The reference now asks just that, which is stricter.

**Test.** `a_follower_goes_on_when_a_late_delete_ends_a_truncation_that_took_nothing` runs that seed.

**Two more**, from about 20,000 further cases:

- A run of last gains was found in the file as folded up to the newest record of its span, and then read in the file as folded up to the run's own end. A rename between the two made those differ, and the
  follower missed a write. The cursor now names the first. The test is `a_follower_gets_the_last_gains_that_lie_under_a_rename_that_it_has_seen`.
- An append was sent twice, and a void truncation had seen only the copy that showed later. The file then lost those bytes, and the follower was not told.
  The test is `a_follower_starts_over_when_a_truncation_has_seen_the_second_copy_of_an_append`.
