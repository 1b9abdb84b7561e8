# A step at another site read part of a finished file

**How it showed.** With standing mounts and a slow link, a step that a scheduler started after its input's job had ended read about 6 of 30 MB, with no error.

**Cause.** A view shows a prefix of each log, and nothing said that the file's writer had written more.

**Fix.** Writes through an open file are marked, its last close is a record, and a reader of a file that lacks one [asks the writer's site](../../hand-offs-without-tokens.md).

**Test.** The case of this name, `tests/test_whole_files.py`, and the rule `whole` of the checker of all interfaces.
