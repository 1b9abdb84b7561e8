"""Runs the cases in tests/faults. Each is a program that tries one fault on a cluster of its own.

A case exits with 0 if the promise holds, 1 if it is broken and 2 if the experiment did not run. Comments at
its top say how to run it:

    # xfail                  the bug is open, and shows in every run
    # xfail soon             the bug is open and takes a race, so the case runs again until it shows
    # xfail sometimes        the bug is open and too rare for that, so the case may pass
    # also: ARGUMENTS        one more run, with arguments; a mark may follow, after a semicolon
    # heavy                  it takes minutes of processor time, so few such run at once
    # timed                  it gives a call a few seconds or less, so it runs after the other tests
    # disk                   it needs a real disk, as do all in store/; the others may run in memory
    # needs root

A mark never excuses an experiment that did not run. A case that has missed its trigger exits with 3, and runs
again. A file whose name begins with `_` is shared by a folder.
`./test.sh quick` leaves out the cases in tests/faults/slow.txt, which lists the longest first.
"""

import itertools
import os
import subprocess
import sys
from pathlib import Path

import pytest

FOLDER = Path(__file__).parent / "faults"
SECONDS = 300
MOST_RUNS = 20
BROKEN, MISSED = 1, 3
SLOW = {name: rank for rank, name in enumerate((FOLDER / "slow.txt").read_text().split())}


class BrokenPromiseError(Exception):
    pass


MARKS = {
    "xfail": pytest.mark.xfail(raises=BrokenPromiseError, strict=True, reason="a known issue"),
    "xfail soon": pytest.mark.xfail(raises=BrokenPromiseError, strict=True, reason="a known issue, soon"),
    "xfail sometimes": pytest.mark.xfail(raises=BrokenPromiseError, reason="a known issue, in a race"),
    "heavy": pytest.mark.heavy,
    "timed": pytest.mark.timed,
    "disk": pytest.mark.disk,
    "needs root": pytest.mark.skipif(os.geteuid() != 0, reason="needs root"),
}


def runs(case):
    top = itertools.takewhile(lambda line: line.startswith("# "), case.read_text().splitlines())
    lines = [line.removeprefix("# ") for line in top]
    plain = [line for line in lines if not line.startswith("also: ")]
    more = [line.removeprefix("also: ").split("; ") for line in lines if line not in plain]
    plain += ["disk"] * (case.parent.name == "store")
    common = [line for line in plain if line in ("timed", "disk", "needs root")]
    for arguments, *marks in [["", *plain], *(it + common for it in more)]:
        name = "-".join([f"{case.parent.name}/{case.stem}", *arguments.split()])
        slow = [pytest.mark.slow] if name in SLOW else []
        yield pytest.param(case, arguments.split(), id=name, marks=[MARKS[mark] for mark in marks] + slow)


RUNS = [it for case in sorted(FOLDER.glob("*/[!_]*.py")) for it in runs(case)]


def run_once(case, arguments, folder):
    """The exit code and the lines of output."""
    # A file and not a pipe, which a process that the case leaves behind would keep open.
    with (folder / "output").open("w+", errors="replace") as output:
        process = subprocess.Popen(
            [sys.executable, case, *arguments],
            env={**os.environ, "PYTHONPATH": str(FOLDER)},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            # Linux shares the processors among sessions, and each node has its own. In one session, all
            # cases' clients together would get no more than one node.
            start_new_session=True,
        )
        try:
            code = process.wait(SECONDS)
        finally:
            process.terminate()  # It then removes its cluster.
            process.wait(60)
        output.seek(0)
        said = output.read()
    print(said)
    return code, said.splitlines()


@pytest.mark.case
@pytest.mark.timeout(0)  # Each run has a limit of its own.
@pytest.mark.parametrize("case, arguments", sorted(RUNS, key=lambda it: SLOW.get(it.id, len(SLOW))))
def test_case(case, arguments, tmp_path, request):
    is_awaited = MARKS["xfail soon"].mark in request.node.own_markers
    for _ in range(MOST_RUNS):
        code, said = run_once(case, arguments, tmp_path)
        if code != MISSED and not (code == 0 and is_awaited):
            break
    if code == BROKEN and (verdicts := [line for line in said if line.startswith("expected ")]):
        raise BrokenPromiseError(verdicts[-1])
    assert code == 0, f"the experiment did not run: {said[-1:]}"
