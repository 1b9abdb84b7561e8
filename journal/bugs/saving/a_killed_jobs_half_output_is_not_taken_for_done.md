# A killed job's half output passed for done

**How it showed.** With the Snakemake example's scripts, a job at Brisk was killed behind a backlog. Arden cleaned up before its half output had arrived, and the next run reported 500 lines of 1,000 and exited 0.

**Cause.** `plait run` saved a failed command's output and gave no token for it, so `status.sh` could wait only for jobs that succeeded.

**Fix.** `--failure-token-file`. `status.sh` waits for that token, or catches up if the job left none.

**Test.** The case of this name, with and without a kill of `plait run` itself.
