# An upgrade undid the repair of a lost file

**Found by.** An independent test of the operator's tools.

**How it showed.** Under 0.3.0 a lost site had renamed a file over another, and its bytes were declared lost. A user repaired it in place through a mount, and
flushed. After the upgrade the path had the file from before the rename, with no error.

**Cause.** Since 0.5.0 such a put is void, and since 0.6.0 so are the writes through it. Both rules applied to the losses that earlier releases had declared.

**Fix.** Those losses have no time, and neither have those of 0.5.0, so the topology cannot say what users saw. Their writes can, since each names its file's
beginning (`repairs.rs` in the index). A put with an undated loss stands if both hold:

- It was written to later than the file before it. So whoever wrote to that one after a release had brought it back keeps that write.
- One of its writes came from another site than the lost bytes, or it was emptied. A mere patch from the same site may be
  [older than the loss](../copies/a_write_to_a_lost_file_spares_its_flushed_predecessor.md). Letting any write count would take that flushed file away again.

**Cost.** Freeing keeps the bytes of both files until the path is replaced or deleted. If the earlier file's were freed, the
[status lists them](sites_agree_on_a_file_that_was_declared_lost_before_an_upgrade.md). A cluster that went through 0.6.0 or 0.7.0 gets the repair back in the place of
the earlier file. So does one whose lost site had emptied the file itself, as the release that declared the loss showed it.

**Test.** The test of this name in `tests/test_samples.py`, on a deployment that 0.3.0 wrote, and `tests::repairs` in the index.
[Other repairs](a_lost_append_that_was_filled_in_outlasts_the_upgrade.md) are still open.
