# `plait lost` said that only one site had a file which it had got from another

**Found by.** CI, in one run.

**How it showed.** A site was restored to before it was taken away from a container. Beside the one write that it then took, `plait lost` listed another: by the reproduction, a file that Arden had written and still had.

**Cause.** A file of old copies was left out only if the disk recorded that another site had published it. That record is saved up to a quarter of a second after the file shows, and the backup fell in between.

**Fix.** A write in another site's lane came from there, so it needs no such record. The site's own writes from just before a backup may still be listed, since nothing says that they left it.

**Cost.** None.

**Test.** `test_a_site_restored_to_before_it_was_taken_away_keeps_what_it_takes_for_plait_lost`, whose backup now always lacks the record.
