# Directories that two sites rename to one name are mixed

**Found by** a review of the fix for one site.

**How it showed.** Both renames succeeded during a partition. Afterwards the target had files of both, and only one of the two that shared a
name.

**Cause.** A rename puts each file by itself, and [takes the target's name](two_directories_renamed_to_one_name_do_not_mix.md) only at its
own site's panel.

**Fix.** None yet, and none was tried. Neither renamer can ask the other, so a reader would have to pick the winner. Each look-up would then need the
directory's shard as well as the file's, and the loser's files, which have left their old paths, would need a place like that of late files.

**Test.** `test_directories_renamed_to_one_name_at_two_sites_do_not_mix` in `tests/test_known_issues.py`, expected to fail.
