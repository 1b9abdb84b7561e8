# An append after `declare-lost` wiped the file that it had restored

**Found by.** An independent test of the operator's tools.

**How it showed.** One survivor's clocks were fast, and it wrote while cut off from the other. A declaration then undid a rename.
A session at the other site read the restored log and appended to it, which left only the new line.

**Cause.** The declaration has the latest time of any site, and a write before that time [keeps the rename
standing](../copies/a_flushed_file_outlasts_a_lost_rewrite_and_its_rename.md). Nothing raised the other site's time to it.

**Fix.** Each cut's time is at least that of every declaration, up to a year ahead of the clock. A session that reads the restored
file in the one round before that cut can still stamp too early. Raising each session's time as it hears of the loss would close
that, but a mistyped time would then end all writing.

**Test.** The test of this name in `crates/sim/tests/sim/hollow.rs`.
