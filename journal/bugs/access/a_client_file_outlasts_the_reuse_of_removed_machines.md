# Reused machines make a good client file fail

**Found by** an independent test of the operator's tools.

**How it showed.** Two machines were removed, and then served another cluster on the same port. With a client file that listed them and one remaining node, 13 of 30 runs of `plait cat` were denied access.

**Cause.** `Link::run` gives up after two rejections in a row, even with nodes left to try.

**Fix.** A session ends as denied only when every node that it knows has rejected it at its last try. So with wrong credentials and a node down, a call fails as unavailable at its time-out, and the error names the mismatch.

**Test.** `tests/faults/access/a_client_file_outlasts_the_reuse_of_removed_machines.py`.
