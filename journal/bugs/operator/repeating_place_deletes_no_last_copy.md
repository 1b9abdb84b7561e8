# Repeating `place --force` deleted the only copy of a write

**Found by.** Reading the manual, which says to run a killed `place` again.

**How it showed.** A dead site with unflushed writes was taken away with `--force`, and the command said that it kept its copies. They were deleted all the same:

1. if the same command ran again once the site was back;
2. if an earlier run had closed the site, and was killed or could not open it again.

**Cause.** With no change of sites, `--force` meant "delete old copies", and a second run changes no sites. And a node took "closed, then left" as proof that the others
had its writes, though that proof comes after the closing, and may never have passed.

**Fix.** Only `--delete-old-copies SITE` deletes without proof. It names one site, and asks first. A closed node deletes only if the topology has `left_at`, which only a run that passed the proof writes.

**Test.** `test_forcing_a_dead_site_away_destroys_nothing` and `test_a_site_that_a_killed_command_had_closed_keeps_its_copies_when_it_is_forced_away`.
