# An append after `declare-lost` wiped the file that it had restored

**Found by.** An independent test of the operator's tools.

**How it showed.** One survivor's clocks were fast, and it wrote while cut off from the other. A declaration then undid a rename.
A session at the other site read the restored log and appended to it, which left only the new line.

**Cause.** The declaration has the latest time of any site, and a write before that time [keeps the rename
standing](../copies/a_flushed_file_outlasts_a_lost_rewrite_and_its_rename.md). Nothing raised the other site's time to it.

**Fix.** Each cut's time is at least that of every declaration, up to a year ahead of the clock. A session can read the restored
file in the one round before that cut, so it also raises its own time as it hears of the loss. It passes over a time that is more than
a year ahead, which would end all writing.

**Test.** The test of this name, and `an_append_before_a_declarations_first_round_keeps_the_restored_file`, in the simulator.
