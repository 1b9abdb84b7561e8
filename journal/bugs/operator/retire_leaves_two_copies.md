# `retire` could leave one copy in the whole cluster

**Found by.** An independent test of the operator's commands.

**How it showed.** One of two sites was retired, and the other had `remote_copies = 1`. Replacing one disk then lost flushed
files.

**Cause.** The proof counted sites, and not disks.

**Fix.** Without `--force`, `retire` of a running site is refused unless the remaining sites keep two copies between them. A site
that is lost can still leave one, as the manual says of that setting.

**Test.** The case of this name.
