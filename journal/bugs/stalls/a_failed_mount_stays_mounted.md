# A mount that failed to start stayed mounted

**How it showed.** At a site that waits after a restart, `plait run` exited with 125. Its directory then answered "Transport endpoint is not
connected", so every retry failed too, even after the site had caught up.

**Cause.** A mount stats its root once it is mounted. If that failed, it returned the error without unmounting.

**Fix.** It unmounts first.

**Test.** `test_a_run_that_cannot_read_its_root_leaves_the_directory_fit_for_the_next`
