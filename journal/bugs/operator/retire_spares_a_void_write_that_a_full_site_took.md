# `retire` destroys the only copy of a void write, if the other site was once full

**Found by.** An independent test of the operator's tools.

**How it showed.** Brisk was full when a synced append at Arden turned out void. The job's file was then written anew. Brisk got room again, said "caught up" and passed
`health --strict`. `plait admin retire arden` succeeded without `--force`, and `plait lost --get` then gave 3 MiB of zeros and "data lost". The manual says that lost writes
ship to every site and stay until they are dismissed, and that `retire` first checks that no data goes with the site. It takes one full site, at any earlier time.
2 of 2 runs failed, and 0 of 2 in which Brisk was never full.

**Cause.** By reading: once the floor has passed the new file, the void write's blocks are only archived. Holders keep such blocks, and a site that took the record
without its data never seeks them. `Holdings::copies` in `crates/model/src/status/inventory.rs` counts that batch as a whole copy, so `proof::retirement` passes.
`place` uses the same proof before a site deletes its copies, and the loss of Arden would have the same result. Versions that only Arden's history has go the same way.

**Fix.** A holder seeks the bytes of void writes at every site. While it seeks any archived bytes, they count as no copy for `retire` or `place`. Earlier versions are still sought only within a site, since each site has its own history.

**Cost.** Those bytes cross the link once more.

**Test.** `tests/faults/operator/retire_spares_a_void_write_that_a_full_site_took.py`.

## The first fix was not whole

The case then failed in CI, and in 2 of 4 runs that shared one core. A sweep on a full disk forgot that it lacked the archived bytes, so the batch passed for a whole copy until
some later sweep listed that region again. A holder now goes on lacking them while it is full. What it gave up as history, within its site, it still seeks everywhere for `plait lost`.
`remove` goes by the same count as `retire`.

Three triggers that aimed at the later sweep showed nothing in 10 runs. `stays_full` retires the site before there is room: 2 of 2 runs lost the append, and none does now.
The cost is that `retire` is refused, and `health` warns, until a full site has room for such bytes or they are dismissed.
