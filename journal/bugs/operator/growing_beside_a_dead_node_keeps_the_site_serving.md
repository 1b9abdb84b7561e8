# Adding machines beside a dead one stopped the site

**Found by.** An independent test of the operator's commands.

**How it showed.** One node of three was dead, and the site grew by two. It gave no views from then on. So did a site of two that
had lost one and got another. 0.4.0 went on serving.

**Cause.** The [fix for growth](../views/growing_keeps_the_site_serving.md) let only disks with data make a majority, which was counted
among the new members. Those get data only from a published cut.

**Fix.** It is also enough that the nodes which have caught up are a majority of the earlier members, as long as none of them
has known a new one to have data. The site then asks another, as after a restart. So it pauses for a round trip, or until the heal
of a partition, or for 3 s if it is alone.

**Test.** The case of this name, also with `two`.
