# `declare-lost` can take one round for each write that a log had read

**Found by.** A developer, by reading, and then in the simulator.

**How it showed.** A job read four small inputs in turn, and wrote after each. Its site was lost before the inputs had shipped. After
`declare-lost` the status listed the next input's range as missing.

**Cause.** A log that is stuck offers only its first need, so `due` in `round/status.rs` knows the lane no further.

**Fix.** The tracker keeps the furthest position that a log's needs name in each lane. In thorough rounds it offers those of up to eight lanes that the first
need awaits, which changes the wire. `due` uses them only for listed logs, so those that never show raise no alarm. A log that waits for several lanes still takes a declaration for each.

**Test.** The test of this name in `crates/sim/tests/sim/operations.rs`.
