# `plait credential --expires` dropped the zone of a time with a fraction

**Found by.** An independent test of what the code assumes of its libraries.

**How it showed.** Credentials that were to end at `16:17:52.123456+09:00` lasted nine hours longer.

**Cause.** The option had a parser of its own, `humantime`'s, which takes any zone after a fraction for UTC.

**Fix.** It uses `times::parse`, as `--at` does, and adds `Z` to a time without a zone. That function now also refuses a second zone, which `humantime` passed over.

**Cost.** None.

**Test.** The case of this name, and `a_time_needs_its_zone` in the model.
