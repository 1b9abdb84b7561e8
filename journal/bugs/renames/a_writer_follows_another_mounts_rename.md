# Rotating a log from another mount breaks its writer

**How it showed.** At one sound site, with no race: a program had a log open, and another mount renamed it. The next line went to a late file, and `fsync`, `write` and `close` gave `ESTALE`.

**Cause.** A departure did not name its target, so the writer could tell only that its file had gone.

**Fix.** It does now. The writer [moves its late writes there](../../following-names.md), and goes on at the new name.

**Test.** `tests/test_moved_files.py`.
