# `plait put` and fsspec left a file under a directory's name

**Found by.** An independent test of the commands.

**How it showed.** A piped put replaced a directory that was made while it waited. Two fsspec writers of `N` and `N/part` both succeeded for 49 of 50 names.

**Cause.** The command looked before it read its input, and no claim covered fsspec's look.

**Fix.** Each commit looks [under its claim](../../looks-under-claims.md), which includes the directories that it would make.

**Cost.** See [the measurements](../../looks-under-claims.md#cost).

**Test.** `tests/faults/clients/k66_a_command_puts_no_file_in_a_directorys_place.py`.
