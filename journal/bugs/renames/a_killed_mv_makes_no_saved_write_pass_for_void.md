# After a killed `mv`, the status listed saved appends as void

**Found by.** An independent test of the core.

**How it showed.** `plait mv` of a large directory was killed between two parts, so nothing moved. Every later write through an
open file to a file that those parts named was listed under "GONE WHILE OPEN", though it was in its file.

**Cause.** The index took any stored put, delete or departure for a file's end, also one that no cut will ever show.

**Fix.** The row that lists a void write names the record that voids it, and counts only in a view that has that record. So a write
is listed once its cause is published, and no longer if that is declared lost. A write has a row for each of up to four causes. Rows
of earlier releases name none, and count for their week. Each such write still costs two rows of a late file, which no view shows.

**Test.** `open_files::an_end_that_no_cut_has_lists_no_write_as_void` in the index.
