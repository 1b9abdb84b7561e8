# A clean-up's report was refused if a pool had made it

**Found by** an independent test of the fixes.

**How it showed.** A `finally` had `to_thread` open and write a report, and closed it under `shield`. The close raised.

**Cause.** [An earlier fix](a_retrys_shielded_close_saves_no_half.md) took that write for one outside the handler.

**Fix.** A call that a handler gave to a pool is inside it. It costs nothing.

**Test.** The case of this name.
