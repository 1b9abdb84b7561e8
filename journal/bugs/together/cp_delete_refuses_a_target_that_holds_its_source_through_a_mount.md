# `cp -r --delete` into a mount deleted its own source

**Found by.** An independent test of the clients, used together.

**How it showed.** `--delete` must be refused if one side holds the other, also by way of a mount. `plait cp -r --delete plait://c/run/final MOUNT/run` exited with 0. It had deleted `run/final` and all else in `run`, and left only the copies. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** In crates/transfer/src/extras.rs, only `delete_remote` calls `mounts::refuse_overlap`. `delete_local` does not.

**Fix.** Open. Not tried. Name both sides by their URLs.

**Test.** The case of this name.
