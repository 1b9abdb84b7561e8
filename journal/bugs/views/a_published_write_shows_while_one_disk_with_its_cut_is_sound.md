# An empty disk and a stale one outvoted the only disk with the cut

**Found by.** An independent test of views.

**How it showed.** One node had missed a write, a second lost its disk, and the third was down. New sessions got the overwritten
bytes.

**Cause.** Any other site's answer ended the wait, also when the disks with data did not meet every majority.

**Fix.** Unless the site is new, it also needs all its nodes, or disks with data that meet every majority
(`Quorum::has_every_cut`). A lone site no longer goes by a majority of empty disks after 10 s. Cost: a site that has lost a disk
while another machine is dead waits for that machine, its removal or `vouch`, and a lone site's first start needs all nodes.

**Test.** `tests/faults/views/a_published_write_shows_while_one_disk_with_its_cut_is_sound.py`.
