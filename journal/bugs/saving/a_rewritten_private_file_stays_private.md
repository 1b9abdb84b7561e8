# A private file that was rewritten became readable by all

**Found by** an independent test of the mount.

**How it showed.** One mount renamed or removed a file of mode 600 while another opened it with `O_TRUNC`. The new bytes had mode 644.

**Cause.** A rewrite that sorts after the removal begins a new file, and carried no mode.

**Fix.** The rewrite carries the file's mode, which counts only if it begins the file. A separate change of mode would have undone another's concurrent `chmod`.

**Test.** `tests/faults/saving/a_rewritten_private_file_stays_private.py` with its variants, and `a_rewrite_sets_its_mode_only_if_it_begins_the_file` in the index.
