# The status listed nothing, yet files were unreadable for good

**Found by** the simulator (seed 1000043210 at `6ba0434`).

**How it showed.** A site was lost with the bytes of some files, and with the end of a large rename of them. After that end was declared lost, the files timed out, no site was "caught up",
and `declare-lost` found nothing to declare.

**Cause.** Bytes that a late record lacks are listed with its held-back log, and so were left out of the missing ranges. But the log of an unfinished rename is not listed.

**Fix.** Only bytes that are listed with a log are left out.

**Test.** `traces_of_loss::lost_bytes_are_listed_though_an_unfinished_rename_names_them` in the simulator.
