# `link` gave `ENOENT` for a name that another mount was replacing

**Found by.** The seeded test of serial orders, with seed 14 on a busy machine.

**How it showed.** One mount linked `d/b` while another renamed a file onto it. The old file had a second name, so a local disk would have linked one of the two. A loop of that game alone passed 737 times.

**Cause.** After any `ESTALE`, the mount keeps what that thread looks up next, for up to 10 s. `link` took such a kept file for one that a program has open, and so answered `ENOENT` and not `ESTALE`, on which the kernel tries the path again.

**Fix.** Only a program's own descriptor counts. A file that is replaced or removed during both tries now gives `ESTALE`.

**Test.** `test_a_name_that_is_being_replaced_can_be_linked_by_a_thread_that_has_had_estale`.
