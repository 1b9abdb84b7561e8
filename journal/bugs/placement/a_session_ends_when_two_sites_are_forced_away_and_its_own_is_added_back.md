# A job's put never shows if its input left with another site that was forced away

**Found by.** An independent test of the core.

**How it shows.** Arden is cut off, and a job at Brisk reads a file from Corvel. `place --force` takes both sites away, and Brisk is added back. The job's next put is acknowledged and never shows.
`plait lost` lists it as held back. `plait flush` at Brisk then times out, and Arden's `health` fails with "no node in reach holds some of the data". Adding Corvel back too changes nothing.

**Promise.** A session whose past is gone ends with an error that says so (docs/recovery.md), as it does [if its own site wrote the input](a_session_ends_when_its_site_is_forced_away_and_added_back.md).

**Cause.** `unfounded` in crates/core/src/home/lost_sessions.rs looks only at causes in the site's own lanes, present or former. This cause is in another site's former lane, and left with both.

**Fix.** In a placement it also looks at the lanes of sites that have left, where no disk has the cause.

**Cost.** None.

**Test.** The case of this name.
