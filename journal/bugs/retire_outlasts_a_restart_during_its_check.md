# A restart during `retire` lets it lose acknowledged writes

**Found by.** an independent test of the operator's commands.

**How it showed.** A node of the leaving site restarted during the check. The command succeeded without `--force`, and 5 of 131
acknowledged files were gone.

**Cause.** The pause that keeps the site from acknowledging is only in memory, and the site says only once what it holds.

**Fix.** None yet. Left to try: store the pause, and ask again before the change.

**Test.** The case of this name, which is expected to fail.
