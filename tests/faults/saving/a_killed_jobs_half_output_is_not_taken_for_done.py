# also: all
"""Snakemake runs one job at Brisk by the example's submit.sh and status.sh, so with tokens. The job writes a scratch file
and half of its output, and is killed. A second run of the workflow must make that output again.

With `all`, its `plait run` is killed too, and leaves no token.
"""

import os
import shutil
import sys
import time
from pathlib import Path

from rig import CLUSTER, TMP, check, config, mount, run, up, verdict

example, scratch = Path(__file__).resolve().parents[3] / "examples/snakemake", 40_000_000
# The job's `plait run` is the nearest of its ancestors that has that name.
RUN = "p=$$; until [ $(cat /proc/$p/comm) = plait ]; do p=$(cut -d' ' -f4 /proc/$p/stat); done; sync calls.txt; kill -9 $p; "
up("--mbit", "20", sites="arden,brisk")
(TMP / "cluster").symlink_to(CLUSTER)
(TMP / "jobs").mkdir()
(TMP / "doomed").touch()
(TMP / "Snakefile").write_text(f"""
rule report:
    input: "calls.txt"
    output: "report.txt"
    localrule: True
    shell: "wc -l < {{input}} > {{output}}"

rule call:
    output: "calls.txt"
    resources: site="brisk"
    shell:
        "if [ -e {TMP}/doomed ]; then head -c {scratch} /dev/urandom > scratch.bin; seq 500 > {{output}}; "
        "sleep 1; {RUN if "all" in sys.argv else ""}kill -9 $PPID $$; fi; seq 1000 > {{output}}"
""")
place = mount("genomes")


def snakemake():
    return run(
        *(
            "snakemake",
            "--snakefile",
            TMP / "Snakefile",
            "--directory",
            place,
            "--jobs",
            "2",
            "--seconds-between-status-checks",
            "1",
        ),
        *(
            "--executor",
            "cluster-generic",
            "--cluster-generic-submit-cmd",
            f"{example}/submit.sh {{resources.site}}",
        ),
        *("--cluster-generic-status-cmd", example / "status.sh"),
        env={
            **os.environ,
            "EXAMPLE_DIR": str(TMP),
            "PLAIT": shutil.which("plait"),
            "XDG_CACHE_HOME": str(TMP / "cache"),
        },
    )


first = snakemake()
check(
    "the run with the killed job (control)",
    first.returncode and "Error in rule call" in first.stderr,
    f"exit code {first.returncode}",
)
(TMP / "doomed").unlink()
token = run("plait", "--config", config("brisk"), "token", "genomes", check=True).stdout.strip()
run("plait", "wait", "--timeout", "90", token, check=True)
time.sleep(1)
second = snakemake()
lines = (place / "report.txt").read_text().strip() if (place / "report.txt").exists() else None
check(
    "the second run",
    second.returncode or lines == "1000",
    f"exit code {second.returncode}, and a report of {lines} lines",
)
verdict("a report of 1000 lines, or a failure")
