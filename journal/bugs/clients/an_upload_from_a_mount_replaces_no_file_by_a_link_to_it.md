# `plait cp -r` from a mount replaced files by the links that led to them

**Found by.** an independent test of the clients.

**How it showed.** In `cp`, no link replaces the file that it leads to. A task's directory in a mount had its output, and links to its inputs in `data/`: one absolute, and one `../../data/relative.bam`.
`plait cp -r MOUNT/work/task plait://c/data` exited 0, and both inputs had become links that lead to no file. It takes no fault. That showed in 3 of 3 runs. `cp -a` within the mount refused both in 2 of 2.

**Cause.** `leads_to_itself` in crates/transfer/src/merge.rs follows a link from its old place only if the source is a `plait://` path, and `link_leads_to` takes every absolute link for harmless.
An upload never asks whether its source lies in a mount of the target's container.

**Fix.** crates/transfer/src/symlinks.rs judges links for uploads, downloads and copies alike. It follows one from its old place and its new one, and takes a local path in a mount of the container for the container's.

**Cost.** A link that replaces a file is resolved locally too.

**Test.** The case of this name. `test_no_copy_replaces_what_its_link_leads_to` tries each direction.
