# `flock` on a directory has a holder in each mount

**Open.** The argument below was taken to show that no fix exists. [One is left to try](../../no-fix.md#flock-on-a-directory).

**How it shows.** Jobs in two mounts that count up a file under `flock DIR` lose half of their updates, with no error.

**Cause.** Linux gives a lock to the file system only if the open file has a `flock` operation. FUSE's directories have none (`fuse_dir_operations` in `fs/fuse/dir.c`), so the kernel grants the lock itself and sends no request.
The mount sees an `opendir` and its release, just as for `ls`.

| Attempt to refute that, by reasoning | Why it fails |
| --- | --- |
| Take the site's lock at each `opendir` | Every listing and every open directory would exclude other mounts. |
| Have the mount hold the kernel's lock itself, and let go once it has the site's | It learns of a waiter only from `/proc/locks`, and of `LOCK_NB` never. It would hold a descriptor for every open directory, which keeps the mount busy. |
| Hold it for good, as a refusal | Programs would wait for ever with no error, also those that use one mount rightly. |
| Find the lock in `/proc/locks` before each request, and take the site's then | The holder may do its guarded work outside the mount, and the kernel's grant cannot be taken back. |

**Test.** `test_a_lock_on_a_directory_holds_only_within_its_mount` in `tests/test_mount_limits.py` pins what the manual says.
