# One user's deep deletes held up another's deep put

**Found by** a review of the known issues (K73).

**How it showed.** A put to a very deep path waited for another user's deletes of many such paths.

**Cause.** [Deep paths are paced](deep_paths_stall_no_other_container.md) for each container, and each turn went to the oldest connection.

**Fix.** Each user of a container has her own pace. One operation is still never split.

**Cost.** Several users together may add entries that much faster.

**Test.** The one of this name in the simulator.
