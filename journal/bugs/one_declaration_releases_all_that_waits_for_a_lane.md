# `declare-lost` can take one round for each write that a log had read

**Found by.** A developer, by reading, and then in the simulator.

**How it showed.** A job read four small inputs in turn, and wrote after each. Its site was lost before the inputs had shipped. After
`declare-lost` the status listed the next input's range as missing.

**Cause.** A log that is stuck offers only its first need, so `due` in `round/status.rs` knows the lane no further.

**Fix.** None yet. To try: the tracker keeps the furthest offset that any need names in each lane, and offers that while a log is
stuck. `due` should use it only for lanes that a listed log awaits, or logs that never show would raise alarms.

**Test.** The test of this name in `crates/sim/tests/sim/operations.rs`, which is expected to fail.
