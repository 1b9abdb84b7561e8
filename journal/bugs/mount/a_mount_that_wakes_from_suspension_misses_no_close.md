# A mount misses a `close` after its machine was suspended

**Found by.** a reading of the manual's limits (K138).

**How it showed.** A mount with a read lease was stopped, and its monotonic clock with it. After the waking, an `open` gave a file that another mount had rewritten and closed.

**Cause.** Sessions counted time by `CLOCK_MONOTONIC`, which leaves suspensions out. So the lease seemed to last.

**Fix.** They use `CLOCK_BOOTTIME`. The kernel's own 0.5 s for attributes still leave a suspension out, and no clock shows a pause that a hypervisor hides.

**Cost.** A call that is under way during a long suspension times out.

**Test.** The case of this name. It imitates the suspension with libfaketime.
