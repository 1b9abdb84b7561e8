# A file was created in a directory that had been renamed

**How it showed.** `a_change_of_name_is_ordered_with_a_rename_above_it` failed once in 40 tries: `from` was renamed to `to`, another mount
created `from/sub/new`, and both succeeded. With delays around the moment at which the rename shows, on a loaded machine, 9 of 1,288 creations and 3 of 1,043 `mkdir`s did that.

**Cause.** The claims were right: the creation waited for the rename, and then found `from/sub` missing. But a mount keeps an implicit directory that has
only emptied, and it tells the two apart by asking for renames since its *anchor*. That is the key of a file in the directory or, without one, the highest
key that the session has seen. If the rename showed between the look-up that found the directory and the search for such a file, there was none, and
the highest key was past the rename. So the directory passed for emptied.

My first suspects were the claims that travel beside a look-up, and the shares that are not checked again. Neither had a part.

**Fix.** Only a key at which the directory is known to have existed excuses earlier renames. Without a file, every rename or removal that the site remembers counts.

**Test.** That case. With the same delays none of 2,745 tries failed, and a trace showed that 37 times the old question would have said "stays".

## A relative that needs no race

A program sat in an implicit directory that had really emptied, and another session renamed the directory above. From 0.1 s later the program
could create files at the old path. The mount's watch vouched for the directory, since the rename wrote nothing there. It no longer does so for one that has emptied.
`an_emptied_directory_goes_with_the_one_above_it` failed 6 of 10 such creations before.
