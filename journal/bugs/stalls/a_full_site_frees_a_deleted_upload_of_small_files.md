# A smaller site stays full after an upload of small files is deleted

**Found by** an independent test of full sites.

**How it showed.** Another site uploaded 160 MiB of 4 KiB files, and deleted them. A site with 64 MiB still listed 15,800 of them after 50 windows, and refused every write. Deleting them there too got it out.

**Cause.** `room::fitted` takes records without their data only until the disk is near its last. Those of small files use up that room, and the deletes come behind them.

**Fix.** None yet. The site needs room for every record before the deletes, and records are never freed. Left to try: fetch those records by giving up the bytes of unflushed files that the writer's site still has. No node records which flushes its copies have confirmed, so it cannot yet tell those from flushed ones. A larger reserve for records would only move the size at which the site sticks.

**Test.** `tests/faults/stalls/a_full_site_frees_a_deleted_upload_of_small_files.py`, which is expected to fail. It has once passed on a busy machine, for a reason that was not traced.
