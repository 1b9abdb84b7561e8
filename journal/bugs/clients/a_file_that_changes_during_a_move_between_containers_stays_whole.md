# A move between containers gutted a file that changed during the removal

**Found by.** An independent test of the Python clients.

**How it showed.** An append and an overwrite were published while fsspec's `mv` removed 60,000 other files. The source kept only the new bytes, with zeros before them, and the target only the old ones.

**Cause.** The move compared all files with its copy once, and then took seconds to remove them.

**Fix.** It removes about 500 files at a time. It claims their names, waits for the writes that have returned at the site, and compares them only then. Directories go last, unless they hold a file that stayed.

**Still open.** A plain write in the milliseconds after that look, or another site's unseen one, stays alone at the old path, as beside a rename. No claim [reaches those](../../looks-under-claims.md).

**Cost.** A lock for each file, and a question to each node for each group.

**Test.** `tests/faults/clients/a_file_that_changes_during_a_move_between_containers_stays_whole.py`.
