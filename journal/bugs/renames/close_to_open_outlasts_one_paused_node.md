# Close-to-open lapsed by itself

**Found by** an independent test of the mount.

**How it showed.** With `--timeout 1` and one node paused, closed appends were in no file after another mount renamed
it, and no call failed.

**Cause.** Once a panel had been silent for a third of the time-out, the mount neither announced closes nor asked about
them.

**Fix.** A call waits the whole time-out for its panel and then fails with `EIO`. While most nodes are down, look-ups,
opens and closes of changed files therefore fail. A change whose announcement fails may still have been made.

**Test.** `tests/faults/renames/close_to_open_outlasts_one_paused_node.py`.
