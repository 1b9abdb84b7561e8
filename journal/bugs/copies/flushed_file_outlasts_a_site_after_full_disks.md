# A flushed file was freed for an overwrite whose bytes had not come

**Found by** reading the code, and then an independent test of full sites.

**How it showed.** Two sites filled up in a partition, and one was lost after it healed. Flushed files timed out at the other, and the status listed nothing to declare lost.

**Cause.** The survivor had taken the overwrites without their data. The floor passed them, and it freed the flushed versions.

**Fix.** Rules 2, 3 and 5 of [hollow copies](../../hollow-copies.md).

**Test.** The case of this name; `hollow::a_flushed_file_outlasts_replacements_whose_bytes_never_came`. The oracle now lets a write supersede a flushed one only at a site that has had its bytes.
