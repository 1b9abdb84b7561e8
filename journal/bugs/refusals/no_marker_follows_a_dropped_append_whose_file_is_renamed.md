# A marker followed a dropped append once someone had renamed its file

**Found by.** An independent test of the mount.

**How it showed.** Under `set -e`, `echo … >> log` passed a quota and was dropped. Another session renamed the log. `touch done` succeeded, and the job exited with 0.

**Cause.** The [fence](a_marker_never_shows_without_the_data_before_it.md) took a file that was missing at its path for removed, and forgot its loss.

**Fix.** It asks the site what became of the file, and keeps the loss of one that was renamed. Until a program has had the error, making or removing the old name does not end that loss either.
A rename that the site has forgotten by the mount's next change, after the retention window, [was fixed later](no_marker_follows_a_dropped_append_whose_rename_is_forgotten.md).

**Cost.** One more question, only after a loss.

**Test.** The case of this name in `tests/faults/refusals`.
