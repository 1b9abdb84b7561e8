"""What an exit handler's close does, by how the program has ended."""

import subprocess
import sys

import pytest
from known import PROMISE

PROGRAM = """
import asyncio, atexit, contextlib, pickle, plait, sys
session = plait.connect(*sys.argv[1:])
file = session.writer("f")
atexit.register(session.close)
atexit.register(file.close)
file.write(b"new")
async def fail(): sys.exit(1)
"""


@pytest.fixture
def end_with(cluster, container, arden):
    def run(ending):
        arden.put("f", b"old")
        arden.publish()
        command = [sys.executable, "-c", PROGRAM + ending, cluster.config("arden"), container]
        status = subprocess.run(command).returncode
        with cluster.connect("arden", container) as later:
            return status, later.get("f"), [later.get_lost(it) for it in later.lost()]

    return run


@pytest.mark.parametrize(
    "ending",
    [
        'sys.exit("bad input")',
        "try: sys.exit(1)\nfinally: print()",
        "asyncio.run(fail())",
        "raise SystemExit(1)",
    ],
)
def test_a_close_at_exit_after_sys_exit_1_saves_nothing(end_with, ending):
    status, *left = end_with(ending)
    assert status == 1
    assert left == [b"old", [b"new"]], PROMISE


@pytest.mark.parametrize(
    "ending",
    [
        "sys.exit()",
        "sys.exit(0)",
        "with contextlib.suppress(SystemExit): sys.exit(1)",
        "with contextlib.suppress(SystemExit): asyncio.run(fail())",
        "try: sys.exit(1)\nexcept SystemExit as error: kept = error, pickle.loads(pickle.dumps(error))",
        "try: sys.exit(1)\nexcept SystemExit: sys.exit(0)",
        "try: sys.exit(1)\nfinally: sys.exit(0)",
    ],
)
def test_a_close_at_exit_after_a_success_saves_the_file(end_with, ending):
    assert end_with(ending) == (0, b"new", [])
