# `create` took a name that was just given up for taken

**Found by.** An independent test of locks.

**How it showed.** After another session's `rename` or a mount's `unlink` had returned, the only creator got `ExistsError`.

**Cause.** It gave up at a first look, through a view that lacked that change.

**Fix.** A look that finds the name taken is made again with all that the site has acknowledged.

**Cost.** Each loser asks every node once.

**Test.** `tests/faults/locks/a_create_finds_a_name_free_that_was_just_given_up.py`.
