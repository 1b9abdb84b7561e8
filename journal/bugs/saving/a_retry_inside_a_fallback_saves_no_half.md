# A retry saves half a file if an `except` block has called it

**Open.** **Found by** an independent test of the fixes.

**How it shows.** [That retry loop](a_retrys_shielded_close_saves_no_half.md) runs under another handler, and its half replaces the old file.

**Cause.** By reading: no write is then outside all handlers, so the one that opened the file stays spared.

**Fix.** None was tried.

**Test.** The case of this name, expected to fail.
