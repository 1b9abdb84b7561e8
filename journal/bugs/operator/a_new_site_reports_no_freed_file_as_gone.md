# A new site reported freed files as on no disk

**Found by.** An independent test, as a lead.

**How it showed.** A site was added beside a job that overwrote files. For 15 s its status had megabytes of `gone_bytes`, for
which `health` warns, though every file was readable.

**Cause.** Its first sweep goes by a lower floor than the one by which its copies were thinned. It seeks the dead versions in
vain, and remembers that until a later sweep.

**Fix.** The status counts no gone bytes while the cut and its snapshots show none of them, and no late record or loss is in play.
The nodes still log the search. Putting off the verdict itself would have delayed the flushes that depend on it.

**Test.** The case of this name.
