# A follower skipped the output of a `job > log` between two rotations

**Found by.** An independent test of the clients.

**How it showed.** Three jobs wrote `> log` in a mount, with `mv` between them. A follower that was busy for 4 s gave the first and the third, and no error.

**Cause.** A file in between counted as a log only if it had an append, so that a file which is only ever rewritten leaves no backlog. `>` writes at offsets.

**Fix.** A file that a rename ended counts as a log too. One with no append that was rewritten or deleted is still skipped.

**Cost.** A follower of a name that is put and renamed away again and again gets every version.

**Test.** The case of this name, and `a_follower_gets_a_file_in_between_that_a_rename_ended` in the index.
