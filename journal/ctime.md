# A ctime follows a change's arrival

A file's ctime was the stamp of its last write. A change from another site can show long after that, so `tar -g` took it for older than the last backup, and missed it for good.
A write in place that sorted under a later one moved nothing at all, so tools that compare attributes missed it too.

## The rule

The ctime of a file that another site has written is after every moment at which this site lacked one of those writes, and differs from the ctime of such a moment.

- A write that shows within a second of its stamp needs no state. Its file's ctime is the last stamp plus 2 s.
- For the others, each index replica notes which stretch of which lane the published cut has passed, and when, in whole seconds. It looks five times a second. A log that was held back counts from its release.
- A checksum of the other sites' positions goes into the nanoseconds.

The replica saves its stretches in a small file, without a sync. Whatever the file does not cover counts as late, which is the safe side. Replicas can differ by a second, so a mount keeps the first ctime that it got for the same writes.

| Option | Why not |
| --- | --- |
| The mount notes what it sees arrive, as for [directories](directory-times.md) | A backup usually has a new mount. |
| The time at which the index stores a record | A log can be held back for minutes after that. |
| A time for every record | A row and a look-up more for each file of the hand-off. |
| The stretches as a state of the whole site | It would outlast a rebuilt index, but needs messages, a stored join and pruning. The gain is one smaller backup. |
| The site's own lanes too | Every rebuilt index would then move all ctimes, also in a cluster of one site. |

## Costs

A `Stat` has two more bytes, and four more if another site has written the file. A look-up takes a read lock and, for such a file, a search in memory.
A ctime can be 2 s in the future. A replica that is rebuilt or moved dates all other sites' files anew, so the next incremental backup has them again.
