# A write fails with "no space" while another placement's history has the room

**Found by.** An independent test of the operator's tools.

**How it showed.** Disks of 128 MiB had no file, and 44 MiB of a placed container's history. `plait put` of 85 MiB into an ordinary container failed after a second with
"no space". The manual says that history gives way before a site fills, and that a write which meets a full disk meanwhile waits for the room. It takes plain use.
2 of 2 runs failed, and 0 of 2 in which nothing was placed.

**Cause.** By reading: all zones of a node share one disk, but each has its own `Archive`. The check for room in `crates/core/src/home/write/writes.rs` asks only its own zone's
`will_make_room`, and so refuses for good. Each zone also takes its own half of the free room, so several placements together keep more history than the manual says.

**Fix.** Open. Not tried. Write again once history has given way, or shorten it with `plait admin history`.

**Test.** `tests/faults/placement/a_write_waits_for_a_placed_containers_history.py`.
