# Rewriting a hard link overwrote another site's new file at its other name

**Found by.** An independent test of [hard links across mounts](../../hard-links.md).

**How it shows.** `work` and `result` are one file. Brisk renames a new file onto `result`. Before that arrives, Arden runs `echo scratch > work`.
Both sites end with `scratch` in `result`, and no call fails. Python's `set_attrs` on `work` likewise gives the new file its mode.
A mount's append, `truncate`, `fallocate` and changes of attributes spare the new file.

**Cause.** An opening with `O_TRUNC` and Python's `set_attrs` go to each listed name by its path, and so apply to whichever file has that path in the end.
That is right for the name that the program gave, but not for the others.

**Fix.** Both go through the file that the writer saw, and are void in any other. For `O_TRUNC` that took [a record of its own](two_rewrites_of_a_hard_link_leave_one_version.md).

**Test.** The case of this name.
