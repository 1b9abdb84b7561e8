# A site of three refused writes beside an empty disk

**Found by.** A review of the fix for surplus copies.

**How it showed.** A site was two thirds full, and one disk was replaced after `repair_after`. The other two were then 88% full
and the new one 19%, and every put failed with "no space".

**Cause.** A write needs two machines with room. Repair had filled the other two, and no copy ever moved to an emptier node.

**Fix.** A node with over half its disk free copies ranges below the floor from one with under a third (`lane/relief.rs`). It
deletes nothing. The scarce node then has a [surplus copy](one_nodes_outage_does_not_fill_the_site.md), and gives that up on proof
as before. The gap between the two marks keeps copies from moving back. The cost is one copy and three reads of what moves, paced
as a repair is, and a field in each node's card. Moving only from full nodes would have refused some writes each time that they
filled again.

A first version counted other sites' holders too, and so moved nothing in a cluster of several.

**Test.** The case of this name, and `a_replaced_disk_does_not_leave_one_of_two_sites_full`.
