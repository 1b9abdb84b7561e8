# Closing a file in mode "r+" undid a write that had returned

**Found by.** An independent test of Python and fsspec.

**How it showed.** Another session's append, put or delete was undone in about 18 of 20 tries.

**Cause.** The check saw only what was published, and a plain write is acknowledged before that.

**Fix.** The close first waits for all that the site has acknowledged, and looks [under its claim](../../looks-under-claims.md).

**Cost.** See [the measurements](../../looks-under-claims.md#cost).

**Test.** `tests/faults/clients/an_update_in_place_undoes_no_confirmed_write.py`.
