# A dismissed write kept its bytes

**How it showed.** In seed 516 at `da1323f7`, and in seed 196 of a later build, four bytes stayed on disk after every file was deleted and every lost write dismissed.

**Cause.** The write was void since the beginning of its file had been declared lost. The index released a dismissed write only once a put, delete or rename had ended its file, and no file was left to delete.

**Fix.** A file whose beginning is declared lost counts as ended, for a write that is dismissed.

**Test.** The index's test of this name.
