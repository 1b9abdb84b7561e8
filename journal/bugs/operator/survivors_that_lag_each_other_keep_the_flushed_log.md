# `declare-lost` took its snapshot at the wrong site

**Found by** an independent test of the operator's tools.

**How it showed.** One survivor had a flushed log, and the other had the held-back put that would replace it. The only snapshot was the second's, and lacked the log.

**Cause.** A site took [snapshots](a_rotated_log_keeps_what_was_flushed.md) only for the logs that it held back itself. The declaration lets them in everywhere.

**Fix.** Every site takes one of each container in which any site holds back a log. Following who waits for whom was given up, since a status lists only some of that.

**Cost.** A container whose log waits for something else gets a snapshot too.

**Test.** The case of this name.
