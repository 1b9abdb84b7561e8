# fsspec's `put` and `copy` sorted a list that went into a directory

**Found by.** An independent test of the clients.

**How it showed.** `fs.put(["part-0", "part-1", "_SUCCESS"], "c/out/")` wrote the marker first. A call that failed at a part left the marker for good.

**Cause.** The sources were expanded into one sorted set unless the targets were a list too.

**Fix.** Only each name's own matches are sorted. A path that two names give has the later place, so `["out/*", "out/_SUCCESS"]` ends with the marker too.

**Cost.** Of two sources with one last component, the later in the list wins, and not the later by name.

**Test.** The case of this name.
