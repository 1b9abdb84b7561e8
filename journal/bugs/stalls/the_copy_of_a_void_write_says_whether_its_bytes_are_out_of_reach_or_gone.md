# `plait lost --get` timed out for bytes that no site had

**How it showed.** Seed 8100758 at `4f951f29`. A full site took a void write without its bytes, the path was written anew, and the writer's site was destroyed. The entry was listed,
and its copy timed out with no reason, also once that site was retired.

**Cause.** Such bytes are kept but never sought, so the status does not list them and nobody declares them lost. The read asked again and again.

**Fix.** The read of a lost write ends like that of a past version. It fails as "data lost" once every node is up and none has the bytes. If only nodes that are down can have them,
it fails after 2.5 s and says what an operator can do. That also covers a held-back rename of a dead site's bytes.

**Test.** `the_copy_of_a_void_write_says_whether_its_bytes_are_out_of_reach_or_gone`.

Seed 11000984 was the same case. The oracle excused such a copy for a while, but that also hid the entry's surviving writes, so the excuse was taken out.

The copy now goes past bytes that no site has, piece by piece, and then fails with their ranges. The oracle asks for exactly the surviving bytes, and for that error if any others are absent.
