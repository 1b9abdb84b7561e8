"""Open bugs of programs in a mount, in the form of those in test_known_issues.py."""

import contextlib
import sqlite3
import subprocess
import sys

from harness import PATIENCE, eventually
from mounts import mounted, mounted_device
from test_known_issues import PROMISE, catch_up, own_cluster, partitioned, pytestmark, token  # noqa: F401

# ruff: noqa: F811


def test_sqlite_at_two_sites_keeps_every_row(own_cluster, container, tmp_path):
    def execute(top, statement):
        with contextlib.closing(sqlite3.connect(top / "db", isolation_level=None)) as database:
            return database.execute(statement).fetchall()

    with (
        mounted(own_cluster, "arden", container, tmp_path / "here") as here,
        mounted(own_cluster, "brisk", container, tmp_path / "there") as there,
    ):
        execute(here, "create table t(number)")
        catch_up(there, token(here))
        assert execute(there, "select * from t") == []
        with partitioned(own_cluster):
            execute(here, "insert into t values(1)")
            execute(there, "insert into t values(2)")
        catch_up(here, token(there))
        assert sorted(execute(here, "select * from t")) == [(1,), (2,)], PROMISE


def test_apptainer_hides_a_failed_save(cluster, container, tmp_path):
    """The test plays Apptainer, which passes a mounted device and gives only the command's exit code."""
    eventually(lambda: b"all 9 nodes" in cluster.admin("quota", container, "--bytes", "1KiB").stdout)
    with (
        mounted_device(tmp_path) as device,
        cluster.spawn("arden", "mount", container, f"/dev/fd/{device}", pass_fds=[device]) as process,
    ):
        script = "import os; os.stat('.'); os.write(os.open('out', os.O_CREAT | os.O_WRONLY), bytes(1 << 16))"
        job = subprocess.run([sys.executable, "-I", "-c", script], cwd=tmp_path)
        process.terminate()
        assert process.wait(PATIENCE) == 1
    assert job.returncode != 0, PROMISE
