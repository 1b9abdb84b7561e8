# An interrupted `declare-lost` could not be made to salvage

**Found by** reading the code.

**How it showed.** If the command was killed after the declaration, or its salvage failed, flushed bytes stayed in no file. A second run said that no site reports the range as missing.

**Cause.** Only the run that declared a range salvaged for it.

**Fix.** A run for a published range that is declared already makes the salvaged files that are absent. It fails if that fails, or while another range is missing.

**Cost.** It makes a salvaged file again if that was deleted and its entry in `plait lost` was not dismissed.

**Test.** The second half of `a_rotated_log_is_salvaged_whatever_its_quota`. It deletes the salvaged file, and does not kill the command.
