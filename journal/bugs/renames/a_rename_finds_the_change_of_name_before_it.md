# Python's `rename` and `plait mv` missed a change of name that had returned, and replaced the wrong file

**Found by.** An independent test of the core.

**How it showed.** Within a site, renames and exclusive creations happen one after another, and the later call finds what the earlier one did. It takes only plain use:
two sessions, of which the second acts as soon as the first's call has returned.

- The first renamed `new/1` to `taken/1`, or made a file with `create`. The second's rename of that file into another directory raised `NotFoundError`, in 179 of 180 turns.
  `plait mv` failed in that way in 10 of 100.
- The first swapped the link `current` from `run1` to `run2` by a rename. The second's rename to `current/result` succeeded and replaced `run1/result`, in 90 of 90 turns. Only history has that file.

The case failed in 3 of 3 runs, and in 0 of 2 in which the second waited for the first's token.

**Cause.** Unless both names are in one directory, `Session::mv` calls `ends` before it claims anything. That look is at the session's latest view, which lacks
a change that is acknowledged and not yet published. Its errors are final, and the links that it has followed are neither claimed nor looked at again.

**Fix.** Open. Not tried. Pass a token, or rename in a mount.

**Test.** The case of this name.
