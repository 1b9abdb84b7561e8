# How a restore decides what it may write

**Problem.** `restore` is the remedy for most mistakes, and tests showed eight ways in which it replaced new files, gave wrong bytes or stopped. Most had one of two causes: it wrote on the
strength of an old look, or it took equal attributes for equal bytes.

**Decision.** A first look only spares copying. Once a batch's bytes are at hand, the restore claims its names, shares the names above them, waits for the plain writes that have returned, and looks
again. Only that look admits a write. Sameness is the test that `cp` uses. The options below were weighed by reading, and not measured.

| Option | Verdict |
| --- | --- |
| Hold the whole tree | No. Jobs below it would wait for hours. |
| A loose claim | No. A restore that is suspended for longer than a lease would wake and write over a new file. With a prompt claim it fails, and can be run again. |
| A put that yields to any file under it | It would spare other sites' files and plain writes under way, which no claim reaches. But it is a new kind of record, and a file that readers had seen would turn into an older one. [Built and unfinished](bugs/copies/a_file_under_a_restored_link_is_listed_as_lost.md). |
| The mark of a put that expects a vacant path | Taken, for regular files. What lies under such a put stays in `plait lost`. History had called every marked put a rename, and now needs an origin for that. |

**A final link.** Following it always would make `restore --overwrite latest`, meant to point the link back, overwrite the whole run behind it. Never following it made `restore latest` a silent
no-op. So it is followed only if the link still has the very record that it had then. Comparing its text would not do: a second run of the same command would then go on into the target.
