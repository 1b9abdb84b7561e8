# A small site stayed full of an upload that had been deleted

**Found by** an independent test of full sites.

**How it showed.** The site refused every write, and listed no file that could be deleted.

**Cause.** The commit and the delete lay behind data that did not fit. The site took those without their data only if it had written something itself.

**Fix.** A full site takes any site's records without their data, down to an eighth of its reserve, and beyond that what the floor waits for. The rules for [hollow copies](../../hollow-copies.md) make that safe. A backlog whose records alone exceed that room still blocks.

**Test.** The case of this name; `hollow::a_small_site_frees_what_a_large_one_deletes_behind_data_that_does_not_fit`.
