# An append beside silent voters was erased by an earlier truncation

**How it showed.** A mount in the minority of a split site appended a line after another had emptied the log. Its `fsync` succeeded once the split had healed, and the log was empty.

**Cause.** After 2 s of silence [the append went by the clock](a_slow_mounts_append_outlasts_the_truncation_before_it.md). While a site's stamps are ahead of its clocks, waiting orders nothing.

**Fix.** The append waits for the voters.

**Cost.** Without most of the site's nodes, such an append and the writes behind it stay in the mount's memory. Two machines used to store them.

**Test.** The case of this name.
