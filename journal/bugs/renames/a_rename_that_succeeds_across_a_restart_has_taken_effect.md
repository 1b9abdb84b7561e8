# After a site's restart, renames were acknowledged and flushed that no node had stored

**Found by.** An independent test of the core.

**How it showed.** An acknowledged write is on two disks, and a change of name that a restart interrupts takes effect once or fails. Threads shared a session: 16 renamed files of their own,
and 8 put files of 250 KB. The site's nodes were killed and started again. Up to 14 renames then returned with no error, and a flush succeeded, but the files stayed at their old paths.
Ten seconds later neither site's history had those renames, `plait lost` listed nothing, and both sites were "caught up". A job that commits its output by a rename so loses the commit.
The case failed in 6 of 6 runs at sites of two nodes, after 1 to 13 restarts, and in 1 of 1 at sites of three. With small puts it failed in 0 of 2 runs, of 15 restarts each.

**Cause.** `Writes::refuse` keeps one refusal for each writer, in `barred`, and puts an empty operation with the same number in the place of the refused one. While the log waits to move to
the other lane, that operation waits in `moving`. The fence refuses all operations whose claims were lost, and each refusal overwrites the one before. When the log has moved, all those empty
operations but the last find no refusal, so they are appended and acknowledged. `Rename::finish` then finds no rival, and reports success. Any write that names a lost lock can be acknowledged in this way.

**Fix.** A refusal waits in the queue in its operation's place, as a value of another type that nothing can append. The empty operation and `barred` are gone.

**Cost.** None.

**Test.** The case of this name.
