# `fsync` confirmed an append that a rename at its site had left behind

**Found by.** An independent test of the clients.

**How it showed.** One mount created a log and appended to it, while another mount or Python renamed it. A third mount had listed the directory and was stopped. `fsync` or `close` waited for over a second and succeeded, but the line was in a late file and not at the new name. The 2 s after a new site's start do the same as the stopped mount, with no fault. In one probe with a put in place of the rename, `fsync` succeeded for a void write.

**The promise.** Within a site, a write whose `close` or `fsync` succeeded [goes to the new name](../../../docs/concepts.md#writes-through-an-open-file).

**Cause.** By reading: `Volume::meet_renames` looks at the file beside the meeting, and looks again only if the meeting says that the session was behind. For a new file the meeting first awaits `settle_claim`. That lasts until `announce_new` has recalled the directory's leases, long after the claim's release. `outwait_moves` takes the session's marks only then. They cover the rename by that time, so the look from before the rename stands.

**Fix.** The marks are taken before the look begins, so only what it has surely seen vouches for it. That can cost a second look.

**Test.** The case of this name.
