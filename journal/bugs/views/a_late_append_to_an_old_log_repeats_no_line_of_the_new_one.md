# A follower gave a whole log again when another site's append to the one before it came late

**Found by.** An independent test of the clients, used together.

**How it showed.** A job began a log anew with `>`. Another site's earlier append then arrived, which changed no byte, and `plait tail -f` printed all lines again.

**Cause.** A new record below an old write at an offset passed for a replacement, even if a truncation lay between them.

**Fix.** What comes late below a truncation to nothing that the follower has passed is no gain, as below a put. No reader ever finds it in the file.

**Cost.** None.

**Test.** `tests/faults/views/a_late_append_to_an_old_log_repeats_no_line_of_the_new_one.py`.
