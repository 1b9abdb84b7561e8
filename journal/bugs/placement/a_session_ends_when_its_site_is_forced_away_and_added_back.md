# A session outlives its site's forced departure, and its next put never shows

**Found by.** An independent test of the operator's commands.

**How it showed.** A job at a cut-off site read a file that only that site had. The site was taken away with `--force`, and added back while the job was idle.
The job's next put was acknowledged and showed nowhere. Its flush said that the writes "are safe at this site and stay queued". Both sites then listed a range as missing, and failed `health --strict`.
Only a read ended the session. `plait lost` has the put.

**Promise.** A session that outlives its site's disks goes on only if another site had its last view. "Otherwise its next call ends the session", and "its writes wait until the site knows which is the case" (docs/recovery.md).

**Cause.** `unfounded` in crates/core/src/home/lost_sessions.rs looks only at lanes whose author has the site's present id. A site that returns to a placement has another id there, so its
former lanes pass for those of another site.

**Fix.** A lane is the site's own under any id that the site has had in the zone.

**Cost.** None but the session's end.

**Test.** The case of this name.
