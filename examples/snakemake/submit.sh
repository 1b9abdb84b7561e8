#!/usr/bin/env bash
# submit.sh SITE JOBSCRIPT: stands in for a site's scheduler, in Snakemake's working directory.
# The job gets that site's own mount at the same path, as it would on a compute node there.
set -euo pipefail
site=$1 script=$2 workdir=$PWD

token=$(getfattr --only-values --name user.plait.token .)
job=$(mktemp --directory "$EXAMPLE_DIR/jobs/XXXXXXXX")
echo "$site" >"$job/site"
cd /
{
    flock --shared "$EXAMPLE_DIR/jobs.lock" unshare --map-root-user --mount \
        sh -c 'mount -t tmpfs hides-the-submitters-mount "$0" && exec "$@"' "$workdir" \
        "$PLAIT" --config "$EXAMPLE_DIR/cluster/$site.toml" run --after "$token" --token-file "$job/token" \
        --failure-token-file "$job/failure-token" genomes "$workdir" -- "$script" && touch "$job/done" || touch "$job/failed"
} >>"$EXAMPLE_DIR/jobs-$site.log" 2>&1 &
basename "$job"
