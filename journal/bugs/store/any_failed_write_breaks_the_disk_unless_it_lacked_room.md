# The index took most failed syncs for passing errors

**Found by** reading the code against the guarantees.

**How it showed.** It did not, in a run. After a sync of an index file had failed with `EUCLEAN`, `EBADMSG` or `ESTALE`, the node would have tried again on the same disk.

**Cause.** The index listed the errors that break a disk, `EIO` and `EROFS`, where the store lists those that do not.

**Fix.** Any error of a write or a sync breaks the disk, but for lack of room, descriptors or memory, and a folder that has been deleted.

**Test.** The test of this name in the index.
