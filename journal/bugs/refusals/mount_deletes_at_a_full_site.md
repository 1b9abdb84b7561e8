# Deletes through a mount failed at a full site

**Found by** an independent test of the mount.

**How it showed.** `plait run -- rm FILE` exited 125, a folder vanished with its last file, and at a quota `chmod` of a folder
succeeded without effect.

**Cause.** Before such a change the mount gives an implicit directory a record. The node refused that put like any other, and only
the mount's exit code heard of it.

**Fix.** That put says that it only keeps a directory, and the node takes it wherever it takes a delete. It must be one empty
directory without metadata. Such records count as files, so they can take a container past its quota by the number of its implicit
directories.

**Test.** `tests/faults/refusals/mount_deletes_at_a_full_site.py`.
