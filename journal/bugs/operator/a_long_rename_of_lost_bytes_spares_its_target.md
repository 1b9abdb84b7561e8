# A long rename of lost bytes replaced its flushed target

**Found by.** A tester who read the code. An index test then showed it.

**How it showed.** A file of over 2^20 pieces was renamed over another, and some of its bytes were declared lost. The target was
the damaged file, where a shorter one leaves the earlier contents.

**Cause.** Such a rename is a put and later writes. The put never counted as hollow, so that those writes could not land in the
earlier file.

**Fix.** Since 0.5.0 the later parts name their put, and are void with it. So the put is hollow if it or any of them names absent
bytes. Renames that 0.4.0 wrote keep the old rule. While bytes are lacked or lost, such a file's later pieces are read twice.
If a later part's *record* is lost, the rename still stands, and [that part fails as lost](../copies/lost_part_is_no_zeros.md).

**Test.** `lost::a_long_rename_of_lost_bytes_spares_its_target` in the index.
