# `close` confirmed an append that its directory's rename had left behind

**Found by.** An independent test of the clients.

**How it showed.** At one sound site, programs in a mount appended to their logs, while another program there wrote 16 MiB. A second mount renamed the logs' directory. One or two in a hundred of the lines whose `close` had succeeded were not at the new name. The one that was traced was in a late file. Without the large file, all 1,150 were there.

**The promise.** Within a site, a write whose `close` succeeded [goes to the new name](../../../docs/concepts.md#writes-through-an-open-file).

**Cause.** By reading: `Session::meet_renames` says whether a read that began with the call may lack a rename. But it asks about the directories above only after `drain`, and `outwait_moves` takes the session's marks then. The drain also waits for the large file, so the marks can cover a rename that came meanwhile. The mount then keeps its look from before the rename. [A stopped mount](a_synced_append_to_a_new_file_follows_its_rename_beside_a_stopped_mount.md) opens a similar gap before the call.

**Fix.** The same as there: the marks are taken before the look begins.

**Test.** The case of this name. It showed the bug in four runs of five, and in none of ten after the fix.
