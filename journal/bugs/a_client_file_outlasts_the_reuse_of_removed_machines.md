# Reused machines make a good client file fail

**Found by** an independent test of the operator's tools.

**How it showed.** Two machines were removed, and then served another cluster on the same port. With a client file that listed them and one remaining node, 13 of 30 runs of `plait cat` were denied access.

**Cause.** `Link::run` gives up after two rejections in a row, even with nodes left to try.

**Fix.** None yet. Left to try: try every listed node first.

**Test.** `tests/faults/access/a_client_file_outlasts_the_reuse_of_removed_machines.py`, which is expected to fail.
