# A transaction that lost had replaced the winner's file

**Found by.** An independent test of Python and fsspec.

**How it showed.** The loser raised for its manifest, and its table stood beside the winner's manifest.

**Cause.** Each condition was tested in its own file's commit.

**Fix.** The transaction first claims all its files in mode `"x"` or `"r+"` and tests them. It saves the others without claims of their own, since two transactions could otherwise wait for each other.
At first one with more such files than a session may lock saved nothing. Beyond 4,096 names it now tests them all, and then claims each in turn, so a rival at that very moment can still leave it half saved.

**Cost.** None.

**Test.** `tests/faults/saving/a_transaction_that_loses_to_another_saves_no_file.py`.
