# Under `--allow-other`, another user is locked out of its own files

**How it showed.** Root mounts with `--allow-other`. Another user makes a file and a folder in a folder of mode 1777. It then cannot append to the file, write in the folder or remove either.

**Cause.** No owner is stored, so the mount shows its own user as the owner of every file. `--allow-other` has the kernel check modes, and it takes the creator for a stranger.

**Fix.** A shared mount stores `UID:GID` under the metadata key `plait.owner` when someone else than its own user makes a file, and on `chown`. No extended attribute can set that key. Private mounts
ignore it, so their users still own all. Keeping owners only in the mount's memory would lock the user out again in the next mount. The key is a second operation, which the call or its `close` waits for.

**Test.** `tests/faults/posix/another_user_can_use_the_files_that_it_makes.py`.
