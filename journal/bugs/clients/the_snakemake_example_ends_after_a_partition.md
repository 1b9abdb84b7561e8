# The Snakemake example hung after a long partition

**Found by.** An independent test with real workflows.

**How it showed.** A job's `plait run --after` timed out at a site that was cut off. Snakemake still waited 45 s after the link was back.

**Cause.** The example dropped that exit code, and Snakemake waited for a marker of a script that never started.

**Fix.** A status command reports each job's outcome, and success only once its token shows at Snakemake's site. Failed jobs are tried again.

**Cost.** None.

**Test.** `tests/faults/clients/the_snakemake_example_ends_after_a_partition.py`.
