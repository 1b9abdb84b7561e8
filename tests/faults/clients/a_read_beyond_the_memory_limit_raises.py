"""A read that does not fit the process's memory limit must raise, so that open files are saved or kept.

The control has the same limit, and reads 1 MiB. The same read of a local file is there for comparison.
"""

import sys

from rig import TMP, at, check, run, up, verdict

control = "control" in sys.argv
up()
at().put("seed", b"")
JOB = """
import fsspec, resource, sys
url, most = sys.argv[1], int(sys.argv[2])
fs, top = fsspec.url_to_fs(url)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with fs.open(f"{top}/report", "wb") as report, fs.open(f"{top}/matrix", "w+b") as matrix:
    report.write(b"results")
    for _ in range(400):
        matrix.write(b"x" * (1 << 20))
    # As `ulimit -v` does, with 256 MiB to spare.
    used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
    old = resource.getrlimit(resource.RLIMIT_AS)
    resource.setrlimit(resource.RLIMIT_AS, (used + (256 << 20), old[1]))
    matrix.seek(0)
    try:
        print("read", len(matrix.read(most)))
    except Exception as error:
        print("caught", type(error).__name__)
    resource.setrlimit(resource.RLIMIT_AS, old)
"""
most = str(1 << 20 if control else -1)
got = run(sys.executable, "-c", JOB, str(TMP), most)
check("a local file (control)", got.returncode == 0, got.stdout + got.stderr)
(TMP / "matrix").unlink()
got = run(sys.executable, "-c", JOB, "plait://c", most)
with at() as s:
    saved, kept = [it for it in ("report", "matrix") if s.exists(it)], [it.path for it in s.lost()]
check(
    "a file in Plait",
    got.returncode >= 0 and {*saved, *kept} == {"report", "matrix"},
    f"exit {got.returncode}, {got.stdout} {got.stderr[:60]}; saved {saved}, in `plait lost` {kept}",
)
verdict("MemoryError, and both files saved or kept")
