# `plait cp -r --delete` destroyed a directory for a link that led to it

**Found by.** an independent test of the clients.

**How it showed.** In `cp`, no link replaces the file that it leads to. `staged/reads` was a link to `../release/reads`. `plait cp -r --delete plait://c/staged plait://c/release` exited 0, and left a link to itself
in the directory's place. Its files were then in neither tree. It takes no fault. That showed in 3 of 3 runs, and once each for an upload and a download. With a link to the file in place of its directory, the copy kept it in 2 of 2.
The manual also says that `--delete` removes what the source has as another kind, so its two rules disagree here.

**Cause.** `Merge::new` in crates/transfer/src/merge.rs deletes first, and `delete_remote` and `delete_local` in extras.rs never ask where the source's link leads. `postpones` comes later, and guards only a regular file.

**Fix.** Before it deletes anything, `--delete` fails if a link of the source leads to or into the directory whose place it would take.

**Cost.** A download with `--delete` walks its destination twice.

**Test.** The case of this name. `test_no_copy_replaces_what_its_link_leads_to` tries each direction.
