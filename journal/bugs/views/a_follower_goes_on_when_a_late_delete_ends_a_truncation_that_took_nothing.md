# A follower started over though its file had only grown

**How it showed.** `a_replica_in_memory_answers_as_the_reference_does` failed once, with the seed 2898355181535266460.

**Cause.** A void truncation can take the bytes of earlier appends, so a follower started over whenever the set of void truncations changed. Here a late delete had ended one
that had taken nothing. The reference kept a slightly different set, and so disagreed.

**Fix.** A follower starts over only if an append that it was shown has lost its bytes, or has them back. The reference now asks just that, which is stricter.

**Test.** `a_follower_goes_on_when_a_late_delete_ends_a_truncation_that_took_nothing` runs that seed.
