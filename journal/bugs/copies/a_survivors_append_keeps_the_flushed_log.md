# `declare-lost` destroyed a flushed log that a survivor had appended to

**Found by.** An independent test of the operator's tools.

**How it showed.** A site appended to a flushed log, renamed it, and was lost with the append. The others still showed the flushed
part, and a job there appended to it. After the declaration the log had only that line.

**Cause.** Any write by path before the declaration passed for the beginning of a new file, which [keeps a rename from being
undone](a_flushed_file_outlasts_a_lost_rewrite_and_its_rename.md). But nobody at a site that was left could have seen this rename.

**Fix.** A range that no surviving cut had is declared lost as of the beginning of time, so every write goes on with the old file.
The price is that a new file which the lost site began there by an append or at an offset joins the old one, as it does if the
rename's own record is lost.

**Test.** The case of this name. With `rm` or `put` it tests [another bug](../operator/a_rotated_log_keeps_what_was_flushed.md).
