# A rename that awaits votes at a hung node voids what was flushed since

**Found by.** An independent test of the core.

**How it shows.** A job renames `new` onto `log`, and dies. Its node hangs with the rename, which nobody was told is saved. Another job reads the old log, appends through an open file, and flushes.
When the node goes on, the rename shows at both sites. The flushed line is void, and only `plait lost` has it.
It is a race: the node must read the votes before its next tick, and before the end of the job's connection. After `SIGSTOP` it did so in 1 of 33 runs. The case holds the node at `epoll_wait`, where it nearly always does.
If the job only stood still and another has renamed the same file meanwhile, the file ends at both targets. The first rename then fails, and says so.

**Promise.** Flushed data survives, and a dead job's write [does not take effect much later](../../stale-writes.md) unless its node's partner fails too.

**Cause.** A write can wait in a fourth place: the fence in `crates/core/src/locks/fence.rs`, while its node asks the voters. It goes there if its claim is over 0.1 s old.
By reading, so does each write of a mount that holds a file lock. It has passed the challenge by then and is in no batch yet, so `note_standstill` misses it.
The woken node finds the old votes in its sockets, and `Polls::review` counts them whatever their age.

**Fix.** After a standstill of 1 s, the node drops each connection whose writes wait in a fence, for their causes or for a count of their quota.

**Cost.** A live session reconnects and sends them again.

**Test.** The case of this name.
