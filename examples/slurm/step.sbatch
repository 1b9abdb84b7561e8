#!/bin/bash
# Runs one step of a workflow inside a container, on a mount that lasts as long as the job.
#
#   PLAIT_CONFIG=arden.toml sbatch step.sbatch CONTAINER COMMAND...
#
# The job succeeds only if the command did and its output is at another site too. It then leaves a token in
# plait-JOBID.token. With that token in AFTER, a step at any site starts only when it can see that output.
# An empty AFTER, as from a step that has failed or not ended, is an error.
#SBATCH --job-name=plait-step
# Leave time to save what was written before the time limit ends the job.
#SBATCH --signal=B:TERM@60
set -euo pipefail

container=$1
work=$(mktemp --directory)
plait run --flush --timeout 10m --token-file "plait-$SLURM_JOB_ID.token" ${AFTER+--after "$AFTER"} \
    "$container" "$work" -- env --chdir "$work" "${@:2}" &
step=$!
trap 'kill -TERM $step' TERM
trap 'rmdir "$work"' EXIT
# A signal ends the first wait early.
wait $step || wait $step
