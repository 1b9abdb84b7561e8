"""A program's own test gives fsspec a mock for a file system, after another test has used Plait. Plait's patches of fsspec
must return, and ask the mock nothing."""

import subprocess
import sys

from rig import check, run, verdict

JOB = """
from unittest.mock import Mock
import plait.filesystem
from fsspec import AbstractFileSystem
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.mapping import FSMap
for mock in Mock(_strip_protocol=str), Mock(AbstractFileSystem, _strip_protocol=str):
    mock.async_impl = False
    FSMap("data", mock)
    DirFileSystem("data", mock, skip_instance_cache=True).open("f")
    assert not {"fs", "sync_fs"} & set(dir(mock)), dir(mock)
"""
try:
    job = run(sys.executable, "-c", JOB, timeout=30)
    check("the program", job.returncode == 0, job.stderr)
except subprocess.TimeoutExpired:
    check("the program", False, "still running after 30 s")
verdict("it to end")
