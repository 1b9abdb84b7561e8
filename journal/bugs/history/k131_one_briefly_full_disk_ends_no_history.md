# One disk that was full for a second ended its site's history

**Found by.** A review of the known issues.

**How it showed.** Another program took a node's free room and gave it back. Every earlier state had expired.

**Cause.** The same as [for a full site](k131_a_writer_who_fills_a_site_spares_others_history.md), and one report sufficed.

**Fix.** Besides that share, a disk that is short alone asks for nothing during ten minutes.

**Cost.** Its node may take no writes for that long.

**Test.** tests/faults/history/k131_one_briefly_full_disk_ends_no_history.py
