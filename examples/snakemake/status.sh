#!/usr/bin/env bash
# status.sh JOB: tells Snakemake how a job of submit.sh stands, in Snakemake's working directory.
# One has succeeded once its outputs show at this site. One that could not even start has failed.
set -euo pipefail
job=$EXAMPLE_DIR/jobs/$1

if [ -e "$job/failed" ]; then
    echo failed
elif [ -e "$job/done" ] && getfattr --name "user.plait.after.$(cat "$job/token")" . >/dev/null; then
    echo success
else
    echo running
fi
