#!/usr/bin/env bash
# status.sh JOB: tells Snakemake how a job of submit.sh stands, in Snakemake's working directory.
# One has ended once its outputs show at this site, also if it failed: Snakemake must find those to remove them.
set -euo pipefail
job=$EXAMPLE_DIR/jobs/$1

shows() { getfattr --name "user.plait.after.$(cat "$1")" . >/dev/null; }

# A job whose `plait run` was killed too, or never mounted, has left no token.
shows_failed_job() {
    if [ -e "$job/failure-token" ]; then
        shows "$job/failure-token"
    else
        "$PLAIT" --config "$EXAMPLE_DIR/cluster/arden.toml" catch-up genomes --from "$(cat "$job/site")"
    fi
}

if [ -e "$job/failed" ] && shows_failed_job; then
    echo failed
elif [ -e "$job/done" ] && shows "$job/token"; then
    echo success
else
    echo running
fi
