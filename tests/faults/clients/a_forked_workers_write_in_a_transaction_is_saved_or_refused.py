"""A pool's workers are forked inside `with fs.transaction`. They write files through the inherited `fs`, during the
transaction and after it has been committed. Each file must be saved, or its worker must get an error, warn or exit with 1.
The control forks the workers before the transaction."""

import sys

from rig import at, check, run, up, verdict

JOB = """
import concurrent.futures, multiprocessing, sys, fsspec
fs = fsspec.filesystem("plait")
def work(name):
    with fs.open(f"c/out/{name}", "wb") as file:
        file.write(b"result")
# It forks at its first call.
with concurrent.futures.ProcessPoolExecutor(2, multiprocessing.get_context("fork")) as pool:
    if "control" in sys.argv:
        pool.submit(int).result()
    with fs.transaction:
        list(pool.map(work, ["during-0", "during-1"]))
        fs.pipe("c/out/_SUCCESS", b"")
    list(pool.map(work, ["after-0", "after-1"]))
    workers = multiprocessing.active_children()
sys.exit(any(worker.exitcode for worker in workers))
"""
up()
job = run(sys.executable, "-c", JOB, *sys.argv[1:])
names = ["during-0", "during-1", "_SUCCESS", "after-0", "after-1"]
saved = [name for name in names if at().exists(f"out/{name}")]
check(
    "the job's five files",
    saved == names or job.returncode or job.stderr,
    f"saved {saved}, exit code {job.returncode}, standard error {job.stderr[-200:]!r}",
)

verdict("all files, or a word that some were not saved")
