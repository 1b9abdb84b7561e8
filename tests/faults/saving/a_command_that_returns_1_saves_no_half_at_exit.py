"""A program ends with `sys.exit(main())`, as every command that pip installs does. `main` opens `plait://` URLs, which first
imports Plait, and an exit handler closes the files. They must be saved if it returns 0, and else be kept for `plait lost`."""

import sys

from rig import at, check, run, up, verdict

JOB = """
import atexit, os, sys, fsspec
def main():
    {last}
    for number, url in enumerate({urls}):
        file = fsspec.open(url + "://{container}/" + str(number), "wt", **{options}).open()
        atexit.register(file.close)
        file.write("new" * {length})
    return {status}
sys.exit(main())
"""
URLS = ["plait", "simplecache::plait"]
PLAIN = {"last": "pass", "options": {}, "length": 1}
RUNS = [
    {"status": 1},
    {"status": 0},
    {"status": 1, "length": 3_000_000},
    {"status": 0, "length": 3_000_000},
    {"status": 1, "last": "atexit.register(lambda: os._exit(1))"},
    {"status": 0, "last": "atexit.register(lambda: os._exit(0))"},
    # A later call must see them.
    {"status": 0, "last": "atexit.register(lambda: print(fsspec.filesystem('plait').cat('c6/0').decode()))"},
]
up()
for number, given in enumerate(RUNS):
    job = PLAIN | given | {"container": f"c{number}", "urls": URLS}
    with at(container=job["container"]) as session:
        session.put_many({"0": b"old", "1": b"old"})
    done = run(sys.executable, "-c", JOB.format(**job))
    assert done.returncode == job["status"] and "Traceback" not in done.stderr, done.stderr
    with at(container=job["container"]) as session:
        files, lost = [session.get(it) for it in "01"], [session.get_lost(it) for it in session.lost()]
    new = [b"new" * job["length"]] * 2
    wanted = ([b"old"] * 2, new, 2) if job["status"] else (new, [], 0)
    got = files, lost, done.stderr.count("was not saved")
    check(str(given), got == wanted, f"{[it[:9] for it in files]}, {len(lost)} kept, {done.stderr!r}")
check("the later read", done.stdout == "new\n", done.stdout)
verdict("the old files after a failure, and the new ones after a success")
