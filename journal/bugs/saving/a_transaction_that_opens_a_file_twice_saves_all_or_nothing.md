# A transaction that opened one file twice was saved in part

**Found by.** An independent test of the clients, used together.

**How it showed.** A transaction that loses must save all its files or none. One wrote a file in mode `"w"` or `"r+"`, and then opened it again in `"r+"`. Its end raised `StaleError`, yet the first change and all earlier files had replaced the old ones. The second change and the later files had not. It takes one process and no fault. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** `_conditions_held` in python/plait/filesystem/_transaction.py checks each condition against the site, and not against the earlier files of the transaction. The first commit then breaks the condition of the second.

**Fix.** Before its first commit, a transaction refuses a file in mode `"x"` or `"r+"` whose path an earlier file of its own writes, also through a link. It then saves nothing.
To let the second file begin with the first one's bytes would need those to be readable, and a file that streams has sent them.

Other transactions were saved in part too:

- `filecache::` and `DirFileSystem` held nothing back, so a rollback came too late. A file now joins the transaction of whichever layer has one.
- A cache's files were uploaded one by one, with no check of their paths. The new test also showed that such an upload waited for its own transaction's claim until it timed out.
  Each now becomes an ordinary file of the transaction before anything is checked.

The first form of this lost data in two new ways, which an independent test found. A read through `filecache::` downloaded the old version over a file that was held back, so that file is now moved aside first.
And a `DirFileSystem` used the transaction of the file system below it, which fsspec shares, so its rollback dropped other code's writes. It now has its own, and writes through a stand-in.

**Cost.** Such a program must make its changes through one open file.

**Test.** The case of this name, and `tests/test_fsspec_caches.py`.
