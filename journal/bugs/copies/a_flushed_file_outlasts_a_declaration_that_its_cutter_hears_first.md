# A declaration could free the version that it brings back

**Found by** the simulator, at seed 5028236 of `9f4043a`. It was first taken for a late file.

**How it showed.** A site had the record of a put without its bytes, and kept the flushed version under it. The bytes were declared lost, which brings that version back. It was freed in the same moment.

**Cause.** Two things protect it: the revision's `lacked`, and then the topology's losses. The cutter takes a range out of the first as soon as it knows the second. A replica that got that revision
before the topology had neither, so the put passed for sound.

**Fix.** A revision says how many losses it went by, and a replica surveys by it only once it knows as many.

**Test.** The test of this name in `crates/sim/tests/sim/hollow.rs`.
