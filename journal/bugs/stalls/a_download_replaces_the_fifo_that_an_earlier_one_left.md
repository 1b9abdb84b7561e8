# A download hung at the FIFO that an earlier one had left

**Found by** an independent test of the copy commands.

**How it showed.** A source changed from a FIFO to a file. The repeated `plait cp -r` never ended, whatever its time-out.

**Cause.** Any target that was no regular file was opened as the caller's own pipe.

**Fix.** A FIFO whose name comes from the container is replaced. One that the caller names, and that [a download may have
left](../saving/repeated_download_stays_inside_its_target.md), is written only if it has a reader already.

**Test.** The case of this name, and `test_a_download_does_not_wait_at_a_fifo_that_another_one_left`.
