# A restored manifest showed at another site before its data

**Found by.** An independent test of the fixes to causes.

**How it showed.** A write must not show without what its writer had seen. One session wrote a large file and then its manifest, behind a slow link. Another replaced the manifest with a plain `put`, and
`plait restore --overwrite` brought it back. The other site showed the restored manifest without the file that it called complete. It takes no fault.
The case failed in 2 of 2 runs, and in 0 of 1 with `plait cp --at`.

**Cause.** `plait_transfer::restore` reads in a session on the past and writes in the live one, and never calls `carry_on_from`. The live session has seen only the put that replaced the manifest.

**Fix.** Before each claim, the live session takes over the causes of the one on the past.

**Cost.** A restored file shows elsewhere only after its old version's causes.

**Test.** The case of this name.
