# An added site serves no reads once the older site is lost

**Found by** an independent test of adding sites, which showed a documented limit on real processes.

**How it showed.** The only older site was lost while an added one was filling. After `retire`, all reads at the survivor timed out, even of new files. `plait health` still exited 0.

**Cause.** `Floor::is_readable` waits for a bar that the lost site had set. The health check ignored the bar.

**Fix.** `plait health` fails while the site's cut is below the bar (`floor.unreached` in the status). And if that holds at every site that is left once the oldest is retired, `retire` declares
lost what they list of retired sites' lanes, with the proof and the snapshots of `declare-lost`. It does nothing while any site or node is silent.

**A wrong guess.** This was first turned down, since `retire` would "destroy data without being asked to". But it asks just that: "Whatever only that site holds is lost". And the same site,
in a cluster too young to have a bar, already served after the retirement. Serving below the bar without a declaration was the other option. Cuts, leases and renames all assume the bar, so that was not built.

**Test.** `tests/faults/stalls/added_site_outlives_the_others.py`. `floor::new_sites::a_new_site_whose_source_is_destroyed_lists_what_it_lacks_of_the_prepared_floor` shows the status.
