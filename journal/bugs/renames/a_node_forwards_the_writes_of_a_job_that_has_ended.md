# A renamed file lacked the writes of a job that had ended

**How it showed.** A job wrote to a file while another site renamed it. Its bytes stayed in a late file, and its truncation and `chmod` were void.

**Cause.** Nothing said where the file had gone, and nobody was left to send the writes there.

**Fix.** A departure names its target, and a node [forwards](../../resent-writes.md#who-forwards) the writes.

**Test.** `tests/faults/renames/a_node_forwards_the_writes_of_a_job_that_has_ended.py`.
