#!/bin/bash
# Runs one step of a workflow inside a container, on a mount that lasts as long as the job.
#
#   PLAIT_CONFIG=arden.toml sbatch step.sbatch CONTAINER COMMAND...
#
# The job succeeds only if the command did and its output is at another site too. It then leaves a token in
# plait-JOBID.token. With that token in AFTER, a step at any site starts only when it can see that output.
# An empty AFTER, as from a step that has failed or not ended, is an error.
#
# The mount is always at the same path, so that absolute links work in later steps: PLAIT_DIR, or else
# /tmp/plait-CONTAINER. Removing that directory would end the mounts of the steps that are running.
#SBATCH --job-name=plait-step
# Leave time to save what was written before the time limit ends the job.
#SBATCH --signal=B:TERM@60
set -euo pipefail

container=$1
work=${PLAIT_DIR:-/tmp/plait-${container%%@*}}
mkdir --parents "$work"

# In a mount namespace of its own, a step shares the path with the machine's other steps. Where namespaces are
# forbidden, a second step fails to mount, so use `sbatch --exclusive` there.
private=() unprivileged=()
if unshare --mount true 2>/dev/null; then
    private=(unshare --mount --propagation slave)
elif unshare --map-current-user --keep-caps --mount true 2>/dev/null; then
    private=(unshare --map-current-user --keep-caps --mount --propagation slave)
    unprivileged=(setpriv --inh-caps=-all --ambient-caps=-all)
fi

"${private[@]}" plait run --flush --timeout 10m --token-file "plait-$SLURM_JOB_ID.token" ${AFTER+--after "$AFTER"} \
    "$container" "$work" -- "${unprivileged[@]}" env --chdir "$work" "${@:2}" &
step=$!
trap 'kill -TERM $step' TERM
# A signal ends the first wait early.
wait $step || wait $step
