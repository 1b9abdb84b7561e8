# A rename missed the change of name before it

**Found by.** An independent test of renames.

**How it showed.** A rename through a link that another session had just swapped replaced a file below the old target. One of a file that had just been made raised `NotFoundError`.

**Cause.** A rename between directories follows links to learn what to claim, and did that at the session's old view.

**Fix.** Beside that look it asks the voter groups of both paths and their directories, and looks again if they have news. If the look fails or meets a link, it waits for all that the site has acknowledged.

**Cost.** One question for each part of the two paths. A rename through a link asks every node.

**Test.** `tests/faults/renames/a_rename_finds_the_change_of_name_before_it.py`.
