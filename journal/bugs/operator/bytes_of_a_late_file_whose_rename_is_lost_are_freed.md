# The bytes of a late file are never freed once its rename is declared lost

**Found by** the simulator, in about one seed of 5,000.

**How it showed.** A rename missed a write through an open file, and was then declared lost. The write's bytes stayed after every
file was deleted, and the check "room" failed.

**Cause.** A late file's record lies at the positions of both the write and the rename, so it is lost with either. Lost records
[keep their bytes](../../what-stops-freeing.md), because a rename that has read them may still be on its way.

**Failed attempt.** With such a record counted as void, the bytes were freed. But so was the last copy for an acknowledged rename of the
late file, which a third site had yet to ship. Left to try: agree on a floor that no view from before the declaration covers.

**Fix.** None yet. The oracle already let lost records keep their bytes, and now knows that this is one.

**Test.** The test of this name in the simulator, expected to fail.
`a_late_file_that_is_renamed_before_its_cause_is_declared_lost_keeps_its_bytes` fails with that attempt.
