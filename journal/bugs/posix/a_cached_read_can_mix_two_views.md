# With `--cache-reads`, one `read` could mix two views

**Found by.** A review of the manual, which stated it as a limit.

**How it showed.** A `read` during an overwrite had pages from before and after it, 25 times in a run with 199 overwrites.

**Cause.** The kernel serves such a call without a request, so the mount is not told where it begins or ends. A reader can lose its
processor between two pages for any time, and then copies whichever page is there. The mount cannot tell that from two calls, of which the
second must show the overwrite. [Other designs](../../mount-pages.md#old-pages) deadlock or leave the moment open.

**Fix.** Pages serve `read` only in a mount of a snapshot, which has one view. `--cache-reads` is accepted and has no effect.
Pages behind `mmap` and `sendfile` are as before.

The cost is what the option gained. These are seconds for the second run of `bench/mount.py`'s jobs with `--reference 10000000`, once each,
with the program of 0.7.0 at a load of 40:

| | With the option | Without | Local |
| --- | ---: | ---: | ---: |
| `samtools faidx`, 10,000 look-ups | 0.24 | 17.7 | 0.06 |
| SQLite, read-only in one transaction, 10,000 look-ups | 0.09 | 7.5 | 0.04 |
| `import pandas` | 6.4 | 7.2 | 1.1 |

**Test.** `test_a_cached_read_has_one_view` in `tests/test_mount_pages.py`.
