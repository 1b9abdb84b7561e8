# `drain` and `remove` destroyed the only copy with bytes

**Found by** an independent test of full sites.

**How it showed.** The status said "short of copies 0 B", both commands succeeded, and flushed files were unreadable.

**Cause.** The census counted the hollow copy on a full machine, and a new copy that was made from it.

**Fix.** Rule 1 of [hollow copies](../../hollow-copies.md). Repair prefers a source with the bytes, and replaces a full node's hollow copy if another has room. The drain waits until two machines have room.

**Test.** The case of this name.
