# `cp -r --delete` deleted its own source behind `/dev/fd/N`

**How it showed.** A folder of a mount was mirrored onto its parent in the container. With the mount behind a descriptor, as under Apptainer, the container was left with no file.

**Cause.** The guard knew a mount by its type and name in `/proc/self/mountinfo`. Whoever mounts a descriptor chooses both. The guard against a link that replaces its own file had the same flaw.

**Fix.** A mount answers the attribute `user.plait.place` of each file and directory with its container and path. `--delete` asks every directory of the local tree, since a mount can lie anywhere in it, and links are judged by asking their end.
Nothing reads `mountinfo` any more. Deleting after the copy was the other option, but then a file could not take a directory's place.

**Cost.** `--delete` walks the local directories once more, with a `getxattr` for each.

**Test.** The case of this name, in both directions and with the mount inside the local tree.
