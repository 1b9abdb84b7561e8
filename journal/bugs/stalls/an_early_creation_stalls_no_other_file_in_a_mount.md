# An early session's marker stopped a whole mount

**Found by.** An independent test of early views.

**How it showed.** During a backlog, an early session made a marker with `create`. A program in a mount polled for it, and another
renamed an unrelated file. Every call to the mount then waited for the WAN.

**Cause.** The look-up waited for the marker to show, and held the paths meanwhile. The rename queued for them, and all later
calls behind it.

**Fix.** A mount's look-ups pass over what early sessions have announced, so the marker is missing until it shows. A call that
makes, removes or renames that name still waits, but before it takes the paths. That costs each such call a round trip within the
site. The kernel holds the directory meanwhile, so other changes to it wait too, as do the mount's renames between directories
behind one of those.

**Test.** The case of this name.
