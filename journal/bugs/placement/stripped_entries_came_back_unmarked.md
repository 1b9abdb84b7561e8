# A site could take its own index entries back without its misplaced writes

**Found by** reading the code. It was not shown on real nodes.

**How it would show.** Another site has a batch whole, since it got that before either knew of the placement. The writer's site rebuilds an index replica from there while its own holders are silent. `plait lost` then lacks the misplaced files.

**Cause.** A feed was marked as emptied if the sender's batches lacked writes, but not if the sender took them out on the way.

**Fix.** The step that takes entries out marks the feed too.

**Test.** `a_site_is_told_when_its_own_entries_come_back_stripped` in `crates/core`.
