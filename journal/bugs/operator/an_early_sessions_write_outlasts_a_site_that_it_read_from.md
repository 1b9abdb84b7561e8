# An early session's writes stay hidden when a site that it read from is lost

**Found by** a review of the manual, which states it as a limit.

**How it showed.** An early session read a file whose data had not left its site, and then wrote. That site was lost and retired. The
acknowledged write stayed hidden, as it does until an operator declares the data lost.

**Cause.** The write depends on what its session had read, and no write shows before its cause.

**Fix.** None exists without giving up another promise. The cause had not left the lost site. So one of four things must happen:

| Choice | It breaks |
| --- | --- |
| Show the write without its cause | No write shows without those that its writer had seen. |
| Acknowledge it only once the cause has arrived | No write waits for the WAN, and local writes go on in a partition. |
| Show the cause without its bytes, as a full site does | The survivors show all flushed data: what the cause replaced is unreadable until a declaration. Nor are early index entries kept on two disks. |
| Keep it hidden until an operator gives up the cause | Nothing that is promised of an unflushed write: it is on two disks, and shows afterwards. |

Storing the bytes that the session read would not do, since a cut needs their lane from its start, and their causes. Plait takes the last. The session's `flush`, `publish` and `close` fail, the
status lists the log and the range that it waits for, and is not "caught up".

**Kept.** [`plait lost`](../../lost-writes.md) lists the write at every site, and copies it out.

**Test.** The test of this name in `crates/sim/tests/sim/lost.rs`.
