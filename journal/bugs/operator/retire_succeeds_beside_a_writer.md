# `retire` beside a writer stalled the site and refused

**Found by.** An independent test of the fixes for `retire`.

**How it showed.** With a job writing on good links, the site stood still for 6 s, and the command refused. After a kill, no rerun
retired or opened it.

**Cause.** A closed site seals nothing, so a batch in flight stayed on its disks, and the proof waited for it to ship. A rerun
failed its first check, which opens nothing.

**Fix.** An inventory of a closed site counts a lane only as far as its running author has sealed it. A rerun goes straight to the
last check.

**Test.** The case of this name, also with `again`.
