# A write was acknowledged on one disk after its partner had lost the other

**Found by** a review of the rule for witnesses, and shown in the simulator.

**How it showed.** A partner confirmed a batch while the author's disk was slow, and restarted with an empty disk. The author then acknowledged
the write. By then the partner could be a witness again, so one silent machine could hide that write from `plait flush`.

**Cause.** A confirmation counted for good. The roundup that ends a doubt looks only at what is sealed.

**Fix.** A node asks again for the copies of all that it has not sealed when it hears that a node of its site is in doubt anew, and before it answers
a roundup that ends doubts. A confirmation repeats the count of those events, so one that was still on its way is ignored. A roundup also no longer
ends a doubt that began after it.

A loss that the author has not heard of is no different from one just after the acknowledgement, and the partner is then still in doubt.

**Cost.** Each restart has the site's nodes send their unsealed batches twice more.

**Test.** `last_copies::a_partner_that_has_lost_its_disk_since_it_confirmed_is_asked_again` in the simulator.
