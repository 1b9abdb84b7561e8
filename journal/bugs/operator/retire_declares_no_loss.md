# `retire` gave data up, and an interrupted `declare-lost` took no snapshot

**Found by** reading.

**How it showed.** If only filling sites were left, `retire` declared lost all that they waited for, with no question of its own. And where no site gave views, `declare-lost` kept the cuts for its
`before-loss` snapshots in memory until after the declaration. A command that ended there left a flushed log replaced, and in no snapshot.

**Fix.** `retire` only names the next step, `declare-lost --unfilled`, which asks first. The cuts go to the file `before-loss.pending` in the deployment directory before the declaration, and every later
`declare-lost` names them first.

**Left open.** A snapshot's record needs a published cut, which a site that waits does not have. So there it still follows the declaration, and a second run must come within the retention window. It says so if it is too late.

**Cost.** One more command after the loss of the only full site.

**Tests.** `added_site_outlives_the_others`, and `a_site_without_views_gets_its_snapshot` with `interrupted`.
