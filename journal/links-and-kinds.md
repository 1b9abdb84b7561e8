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
above it, and a read that hits needs no further check: one round trip, as before, and two for a miss. A write by name takes two
before it is sent, of which one asks whether the site gives views. A batch shares them.

**Guessed wrong.** A directory copied onto a link to nothing at first made the link's target, as a file does. Linux refuses
that. `tests/test_links.py` compares the interfaces with a mount's kernel.

**Left.** The look and the write are separate steps, so a concurrent writer can still leave a file under a directory's name.
