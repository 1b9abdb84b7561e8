# The status said "unflushed 0 B" of data that no other site had

**Found by** an independent test of full sites.

**How it showed.** With both sites full, the status said "caught up", and `retire` destroyed acknowledged files without `--force`.

**Cause.** Both went by the other site's cut, which had passed records without their data.

**Fix.** Rule 1 of [hollow copies](../../hollow-copies.md): a digest says which parts of its cut the site lacks.

**Test.** The case of this name; `hollow::the_status_counts_no_record_without_its_bytes`.
