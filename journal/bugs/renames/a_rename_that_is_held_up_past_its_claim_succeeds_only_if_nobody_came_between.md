# Two renames of one file both succeeded

**Found by** reading, and then shown in the simulation.

**How it showed.** A node stored a rename and could not copy it for 11 s, while the renamer was stopped. Another session ended the claim, found the file
at its old path and renamed it. Then the first rename was sealed, and returned success too. Programs that take a task by renaming it would both run it.

**Cause.** A rename that had lost its claim only asked whether its own write had taken effect.

**Fix.** It now claims its names again, and asks whether a later change has taken one of its files too. After a whole lease it also asks whether its
target was replaced. If so it fails, and says that its target may have a copy. Whoever claims later finds the rename, so at most one of the two succeeds.

The failed rename still takes effect, as any write that raises may. The file is then at both new paths, as after renames at two sites.

| Other way | Why not |
| --- | --- |
| The panel waits for word of the write, as it does for a lock on a file | Writers share a machine with their node. When that dies, nobody could commit the names that it was renaming until an operator removed it. |
| The second rename makes the first void | The shard of the first one's target never sees the second. |
| The panel keeps the rename, and the next holder finishes it | That holder would write in another user's name, and can fall silent in turn. Not built. |

**Test.** The script of this name in `crates/sim/tests/sim/names.rs`, for a file and a directory, against a rename, a removal and nobody.
