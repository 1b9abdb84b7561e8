# A second rotation brought back appends that the first had carried

**Found by.** an independent test of renames.

**How it showed.** Two sites began one log before they heard of each other, and it was rotated twice. A line that the first rename had
carried was also in a late file of the second. If its bytes had been freed, that file was unreadable and every flush failed. A
replica that had pruned the write made no such file, so two sites listed different files at one cut.

**Cause.** The file that the first rename left behind began before the one that it took. The second rename named each session's last
operation, which also covers the beginning of that other file. So every write to that file seemed to be one that it had missed.

**Fix.** A rename also names, for each of its sessions, where an earlier rename stopped, and takes only the files that began after
that. One key for all sessions would not do: it drops the late writes of a third writer who began the file in between. The cost is up to
one more key for each session in such a rename.

**Test.** The case of this name, and `a_second_rename_leaves_behind_no_write_to_the_file_that_the_first_took` in `crates/index`.
