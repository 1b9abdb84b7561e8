# `clear-history` went by the clock of the administrator's machine

**Found by.** An independent test of history.

**How it showed.** With that clock an hour fast, the next hour had no history. With it slow, nothing was cleared.

**Cause.** `--until` was both resolved and checked by that clock.

**Fix.** The command asks the container's sites for their time, and refuses a later one. At first it needed the time of every site that it reached, so one without a majority stopped it.

**Cost.** One of those sites must answer.

**Test.** tests/faults/history/clear_history_clears_the_past_whatever_the_clocks_say.py
