# A writer who filled a site erased every container's history

**Found by.** A review of the known issues.

**How it showed.** A deleted file of 19 bytes in another container was gone at both sites.

**Cause.** A full disk asked for all history to end, just when that freed nothing.

**Fix.** History keeps a sixteenth of each disk. See [giving way](../../history.md#giving-way).

**Cost.** That room, until files are deleted at the full site.

**Test.** tests/faults/history/k131_a_writer_who_fills_a_site_spares_others_history.py
