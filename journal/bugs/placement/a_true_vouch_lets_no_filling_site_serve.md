# After a true `vouch`, a site that is still filling says that flushed files do not exist

**Found by.** An independent test of the operator's tools.

**How it showed.** Brisk published and flushed a file, was taken away from the container with no `--force`, and was added back. While it filled, it lost power and its link.
`health` advised `vouch` if the disks were current, which they were. Brisk then said that the file did not exist. The manual says that an added site serves reads once it has
caught up, and that every later session at a site sees what was published there. A site that is added for the first time likewise lists only a part of the container, and passes
`health --strict` once the link is back. It takes a power cut in a partition. 2 of 2 runs failed, and 0 of 2 in which Brisk had caught up.

**Cause.** By reading: `vouch` in `crates/cli/src/commands/admin/sites.rs` vouches in every zone that the site knows of. `CatchUp::is_sure` in `crates/core/src/cutter/catch_up.rs` then
ends every wait, also that of a zone in which no disk has ever caught up. So a `vouch` beside one dead node does the same, with no restart.

**Fix.** Open. Not tried. Do not vouch for a site while it fills. That leaves its other containers waiting too.

**Test.** `tests/faults/placement/a_true_vouch_lets_no_filling_site_serve.py`.
