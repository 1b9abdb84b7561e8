# fsspec's `get` could leave its local target half written

**Found by.** A reading of the fix for targets that are open.

**How it showed.** A kill, Ctrl-C or a full disk in the last step left neither the old bytes nor the new.

**Cause.** The finished download was copied into the emptied file. A rename had been tried first, and left a program that had the file open with the old bytes.

**Fix.** The download is renamed where nobody can tell: the file has one name, Linux grants a write lease, which shows that nobody has it open, and its owner and attributes can be kept.
Otherwise its space is taken first, it is overwritten without being emptied, and an interrupted copy is finished.

**Still open.** A kill during that overwrite, or a full disk that copies on write, leaves a mixture. Linux has no general call that swaps the bytes of an inode at once.

**Failed attempt.** A prototype left the overwrite to `dd` in a session of its own, which outlasts a kill of the program. With 256 MiB, the file was still a mixture when the program's parent learned of its death, in five runs of five.
In all five, the copier then undid a write that the parent had made after that. So it would trade a half-written file for a lost write, and a scheduler that kills a whole job would still leave the mixture.

**Cost.** A file that is overwritten has its new part written twice. One that is renamed gets a new inode number.

**Test.** The test of this name, and `test_a_download_into_a_linked_file_is_never_cut_short`, whose kill is expected to fail.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `test_a_download_into_a_linked_file_ends_whole_or_stays_beside_it` asserts that.
