# One site writes a database

Locks hold within a site. So two sites that wrote one SQLite database mixed their pages, and a mere `SELECT` at another site took the
live journal for a crashed one and rolled it back. In 0.13.0 that took 33 of 150 committed rows, and 356 of the reader's 373 answers were of no committed state.

## The rule

A file's *home* is the site of the record that began it or last rewrote it. Every site that shows the file knows that, with no message.
Only the home grants SQLite's write locks. SQLite is known by the exact bytes that it locks, and LMDB by its lock, its files' names and its magic number. All other locks are as before.

| Trap | Answer |
| --- | --- |
| A rename is a put by the renamer. In a model of the plain rule, 582 of 3,000 histories lost commits, since both sites then wrote. | The put of a rename or a link carries the home, in spare bits of the identity. A copy carries none, so it belongs to its maker. |
| `O_CREAT` begins a file with an empty append, so that concurrent creators share it. Two sites' new databases mixed. | Before the first commit, the mount puts the empty file anew, as one that expects a vacant path. The later put wins, and the other database is a displaced file. |
| That put would end the file for another mount of the site that has it open, as all jobs do that start together. | It keeps the identity, and a mount lets an open file go on with such a put. It is made under the exclusive lock, when nobody reads. |
| Another site's view can lie in the middle of a commit. | The home sets the metadata `plait.committing` with the exclusive lock, and removes it before the unlock. A reader elsewhere is told "locked" while it shows. |
| The home does not wait for a reader elsewhere. | That reader's reads fail once the file is no longer as it was locked. |
| The loser of two creations can leave a journal, which the winner would roll back. | The home refuses to recover from another site's journal, unless its own mark says that a commit was under way. It refuses another site's WAL likewise. |

## What was not built

| Option | Why not |
| --- | --- |
| Hand the file over on request | It needs a request between sites, a node that answers it, and a rule for dead owners. In a partition the result is the same refusal. |
| Begin with a rewrite, as `O_TRUNC` does | The loser's earlier pages would only be in history, and not in `plait lost`. Other mounts' open files would fail. |
| Look for a journal in place of the mark | `journal_mode = MEMORY` and `OFF` have none, and a journal is found by a name that links can change. |
| Pin the reader's version | The kernel's pages are shared with programs that take no lock, which would read the past. |

## Costs

A commit has two more records, in the log that it writes anyway. The first commit also claims the name. A long query elsewhere fails if the home commits meanwhile.

If the loser of two creations has written after the winner's first commit, `plait lost` has its database as two entries: the file until then, and the later writes.
