# An appender by `F_SETFL` missed a truncation

**Found by.** An independent test of the fixes for the mount.

**How it showed.** A program turned `O_APPEND` on after `open`. Its position was 101 in a file that another mount had cut to 3
bytes.

**Cause.** [The fix](an_appenders_position_follows_a_file_that_another_mount_has_shortened.md) went by the flags of `open`.

**Fix.** It holds for every writer, so each lock on a file that is open for writing costs a look-up.

**Test.** The case of this name.
