# A follower ended as quiet though its link had moved

**Found by.** An independent test of the clients.

**How it showed.** A followed link moved in the last second of the time-out. `follow` and `tail -f --idle` ended without the new log, and with no error.

**Cause.** Links were looked at once a second, and not at the deadline.

**Fix.** A follower is quiet only once it has looked at its links at or after the deadline.

**Cost.** One more look for each time-out, where the name has a link or is missing.

**Test.** The case of this name.
