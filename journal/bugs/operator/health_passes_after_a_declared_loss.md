# `health --strict` failed for good after a declared loss

**Found by** an independent test of the operator's tools.

**How it showed.** After `declare-lost`, `plait health --strict` said that files were on no disk, though every file could be read.

**Cause.** It counted the declared bytes too, which a void put still names.

**Fix.** The status gives them apart as `declared_bytes`, and `health` warns only of the rest.

**Test.** `bytes_that_are_declared_lost_raise_no_warning` in the command's tests, and `a_flushed_file_outlasts_replacements_whose_bytes_never_came` in the simulator.
