# After an upgrade, sites disagreed about a file whose bytes had been declared lost

**Found by** an independent test of upgrades.

**How it showed.** Under 0.4.0 a put over a file lost some bytes, which were declared lost. After the upgrade one site rebuilt its index. At one cut that site showed the
replaced file, whose read timed out, and the other showed the new one. Nothing was listed as missing.

**Cause.** Since 0.5.0 such a put is void. 0.4.0 had pruned the replaced record and freed its bytes, so a kept index lacked what a new one had.

**Fix.** A table now says by which rules it was pruned. One from an earlier release is rebuilt if a lost range lies below its floor. While the topology has a loss from such a
release, a node checks its thinned copies at each start and change of topology, so the status lists the freed bytes. Flushes fail until those are declared lost too, or the file is
deleted or replaced. Keeping the old meaning for old losses would hide the files that 0.5.0 has brought back, since the topology does not say which release declared a range.

**Test.** `a_table_that_an_earlier_release_pruned_after_a_loss_is_rebuilt` in the index.
