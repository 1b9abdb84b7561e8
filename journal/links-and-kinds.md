# Links and kinds

**Problem.** The store keys records by whole path and knows no tree, so each interface had rules of its own. An append to a
link replaced the link, a put below a linked folder gave one name two files, and `mkdir` replaced a file. The one resolver
folded `..` by text: `link/../x` reached another file than it does in a mount.

**Options.** None was timed; the counts are of round trips within a site.

| Option | Verdict |
| --- | --- |
| Nodes resolve every write | A path's directories lie on other shards, so plain puts would have to read. |
| The client stats each part in turn | A round trip for each level, and a stat of an implicit directory asks every shard. |
| The client asks for the path and its directories' records at once, and walks only if it meets a link or a file | Chosen. |

Where a file and a directory share a path, the directory wins. So whatever exists under its literal path has only directories
above it, and a read that hits needs no further check: one round trip, as before, and two for a miss. A write by name takes one
before it is sent. A batch shares it.

**Guessed wrong.** A directory copied onto a link to nothing at first made the link's target, as a file does. Linux refuses
that. `tests/test_links.py` compares the interfaces with a mount's kernel.

**Left.** The look and the write are separate steps, so a concurrent writer can still leave a file under a directory's name.

**Plain writes.** They read nothing, so a put makes an empty directory vanish and an append replaces a link.

| Option | Verdict |
| --- | --- |
| Keep the file behind the directory, as for an implicit one | Two files at one path: a delete, a rename and a recursive listing would each need to say which. Not built. |
| A new record for plain puts | Every look-up would read below the newest put. Not built. |
| A new record for directories and links, which voids such writes | Built, and taken out before a release. |
| The last writer wins, and a directory with entries shows in front of the file | Chosen. |

Voiding was a mistake. A plain writer cannot be told, so its write was confirmed as saved and its bytes were gone, in programs that
had worked with 0.3.0. We had counted a line in `plait status` as telling it. The rule also spread: look-ups, summaries and pruning
had to read below the newest put, a rename onto a concurrent directory lost its file from both paths, and the mend for that kept
a replaced file's blocks. Only a write through an open file may be void, because `fsync` and `close` can fail.
