"""Open bugs of programs in a mount, in the form of those in test_known_issues.py."""

import contextlib
import sqlite3

from mounts import mounted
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
