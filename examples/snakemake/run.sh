#!/usr/bin/env bash
# Runs the workflow on a local disk and across a three-site dev cluster, and compares the two.
#   run.sh [DIR]    DIR must be empty, and keeps the logs; by default it is temporary
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)

export PLAIT=${PLAIT:-plait}
for tool in "$PLAIT" snakemake minimap2 samtools bcftools getfattr; do
    command -v "$tool" >/dev/null || { echo "$tool is not installed; see $here/../README.md" >&2; exit 2; }
done
PLAIT=$(realpath "$(command -v "$PLAIT")")
EXAMPLE_DIR=$(realpath "${1:-$(mktemp -d)}")
export EXAMPLE_DIR
mkdir -p "$EXAMPLE_DIR"
cd "$EXAMPLE_DIR"
[ -z "$(ls -A)" ] || { echo "$EXAMPLE_DIR is not empty" >&2; exit 2; }
mkdir jobs local mount

finish() {
    local code=$?
    [ ! -d cluster ] || "$PLAIT" dev down cluster >/dev/null
    if [ $code != 0 ]; then
        tail -n 20 ./*.log >&2
        echo "failed; the logs are in $EXAMPLE_DIR" >&2
    elif [ $# = 0 ]; then
        rm -r "$EXAMPLE_DIR"
    fi
}
trap 'finish "$@"' EXIT

snakemake=(snakemake --snakefile "$here/Snakefile")

# Snakemake itself runs at Arden, and hands each job to the site that its rule names.
across_sites() {
    "$PLAIT" --config cluster/arden.toml run --flush --token-file token genomes mount -- \
        "${snakemake[@]}" --directory mount --jobs 4 --retries 2 --seconds-between-status-checks 1 \
        --executor cluster-generic --cluster-generic-submit-cmd "'$here/submit.sh' {resources.site}" \
        --cluster-generic-status-cmd "'$here/status.sh'"
    flock jobs.lock true
}

# The results without their headers, which hold paths and dates.
records() {
    cd "$1"
    samtools view sorted.bam chr1
    bcftools view --no-header calls/variants.vcf
    cat qc/report.txt
}
export -f records

compare_at() {
    "$PLAIT" --config "cluster/$1.toml" run --after "$(cat token)" genomes mount -- bash -ec 'records mount' |
        cmp - expected
}

echo "Running on a local disk"
"${snakemake[@]}" --directory local --cores 4 >local.log 2>&1
(records local) >expected
bcftools query --format '%POS\n' local/calls/variants.vcf | cmp - local/planted.txt
echo "  $(cat local/qc/report.txt), and all $(wc -l <local/planted.txt) planted variants were called"

echo "Aligning at Arden, checking and sorting at Brisk, calling at Corvel"
"$PLAIT" dev up cluster >/dev/null
across_sites >first.log 2>&1
compare_at arden
echo "  the records equal the local run's"

echo "Running again"
across_sites >second.log 2>&1
grep -q "Nothing to be done" second.log
echo "  nothing to be done"

echo "Killing Corvel's nodes and erasing their disks"
for node in cluster/corvel-*/; do
    "$PLAIT" dev stop cluster "$(basename "$node")" --kill >/dev/null
    rm -r "$node/data"
done
compare_at brisk
echo "  Brisk has all the results"
