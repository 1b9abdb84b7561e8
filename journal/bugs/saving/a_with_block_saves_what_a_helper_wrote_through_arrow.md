# A `with` block lost what a helper had written through Arrow

**Found by.** An independent test of the fixes.

**How it showed.** A function wrapped the block's file in an Arrow stream, and returned. The block ended well and the old file
stayed.

**Cause.** An unreleased [fix](a_compressed_arrow_stream_that_a_crash_drops_leaves_the_old_file.md) took the destructor's `close`
for a drop.

**Fix.** That part is undone, since this takes plainer use than the bug that it ended.

**Test.** The case of this name, and `an_arrow_stream_given_to_a_writer_in_one_line_is_saved`.
