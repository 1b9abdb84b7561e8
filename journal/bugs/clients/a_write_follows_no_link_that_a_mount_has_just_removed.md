# A write followed a link that was just removed, and replaced its former target

**Found by.** An independent test of the clients.

**How it showed.** At one sound site, a mount removed the symbolic link `latest`. After that had returned, fsspec's `pipe` wrote `latest`. It succeeded, replaced the file that the link
had led to, and left `latest` missing, within three tries. A session's `writer` and `set_attrs` did the same, as did a `pipe` below a link to a directory, and the modes `"a"` and `"r+"`.

**The promise.** Of two [changes of name](../../../docs/locks.md#changes-of-name) at a site that concern one name, the later finds what the earlier did.

**Cause.** These calls resolve the name with a view that has only what is published, and then claim only the path that it led to. The link's own name is never claimed, so no grant brings its removal.
See `_pipe_all`, `Session.writer` and `change_attrs`.

**Fix.** A writer whose look passes a link, or is refused, waits until its views have all that the site has acknowledged, and looks again. That is in the three functions through which all writers by name look.
Claiming the given name too would not do: a link can be one of its directories, or be reached through another link. A `delete` below the link had removed the former target in the same way.

**Cost.** Such a write asks every node once. A `pipe` through a link took 16 to 18 ms, against 15 to 16. These are medians of 41 calls in two runs, with development builds and three nodes on a machine with a load of 65.

**Test.** The case of this name.
