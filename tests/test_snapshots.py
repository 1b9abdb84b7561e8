"""Snapshots, through every interface."""

import errno
import json
import os

import fsspec
import plait
import pytest
from harness import PATIENCE, noise, paths
from mounts import mounted

FILES = {"big": noise(700_000), "run/reads.fq": b"ACGT"}


@pytest.fixture
def token(cluster, container, arden):
    """Makes the snapshot `first` of FILES, and then changes them all."""
    arden.put_many(FILES)
    arden.publish()
    made = cluster.run("arden", "snapshot", "create", "--token", container, "first").stdout.decode().strip()
    arden.delete("big")
    arden.append("run/reads.fq", b"TTTT")
    arden.put("later", b"")
    arden.publish()
    return made


def test_commands_read_a_snapshot_at_another_site(cluster, container, token, tmp_path):
    def cli(*args, **options):
        return cluster.run("corvel", *args, "--after", token, "--timeout", str(PATIENCE), **options).stdout

    first = f"{container}@first"
    assert cli("cat", f"{first}/big") == FILES["big"]
    assert cli("ls", "-r", first).split() == [b"big", b"run/reads.fq"]
    assert json.loads(cli("stat", "--json", f"{first}/run/reads.fq"))["size"] == 4
    assert json.loads(cli("snapshot", "list", "--json", container))["name"] == "first"
    cli("cp", "-r", f"plait://{first}", tmp_path / "out")
    assert {name: (tmp_path / "out" / name).read_bytes() for name in FILES} == FILES
    cli("cp", f"plait://{first}/big", f"plait://{container}/restored")
    assert cli("cat", f"{container}/restored") == FILES["big"]


def test_python_and_fsspec_read_a_snapshot_at_another_site(cluster, container, token):
    live = cluster.connect("brisk", container, token)
    assert [snapshot.name for snapshot in live.snapshots()] == ["first"]
    for reader in live.snapshot("first"), cluster.connect("brisk", f"{container}@first"):
        assert paths(reader.list(recursive=True)) == list(FILES)
        assert reader.get_many(FILES) == list(FILES.values())
    with fsspec.open(f"plait://{container}@first/big", config=cluster.config("corvel"), after=token) as file:
        assert file.read() == FILES["big"]
        assert file.fs.find(f"{container}@first") == [f"{container}@first/{name}" for name in FILES]


def test_a_mounted_snapshot_is_read_only(cluster, container, token, tmp_path):
    with mounted(cluster, "brisk", f"{container}@first", tmp_path / "m", "--after", token) as folder:
        assert sorted(os.listdir(folder)) == ["big", "run"]
        assert {name: (folder / name).read_bytes() for name in FILES} == FILES
        with pytest.raises(OSError, match=os.strerror(errno.EROFS)):
            (folder / "big").unlink()


def test_a_session_on_a_snapshot_changes_nothing(cluster, container, token):
    first = cluster.connect("arden", f"{container}@first")
    changes = [
        lambda: first.put("big", b""),
        lambda: first.put("big", FILES["big"]),
        lambda: first.delete("big"),
        lambda: first.rename("big", "other"),
        lambda: first.delete_snapshot("first"),
    ]
    for change in changes:
        with pytest.raises(PermissionError, match="read-only"):
            change()
    assert b"read-only" in cluster.run("arden", "rm", f"{container}@first/big", code=1).stderr
    with pytest.raises(ValueError, match="never changes"):
        first.watch()


def test_names_are_checked_and_can_be_used_again_after_a_delete(cluster, container, arden):
    arden.put("f", b"1")
    for name in "", "a/b", "..", "a~1", "x" * 129:
        with pytest.raises(ValueError, match="bad snapshot name"):
            arden.create_snapshot(name)
    made = arden.create_snapshot("2027-01-05T10:00")
    assert arden.snapshots() == [made]
    assert arden.snapshot(made.full_name).get("f") == b"1"
    assert cluster.connect("arden", f"{container}-other").snapshots() == []
    with pytest.raises(FileExistsError):
        arden.create_snapshot(made.name)
    arden.publish()
    cluster.run("arden", "snapshot", "delete", container, made.name)
    assert b"no such snapshot" in cluster.run("arden", "ls", f"{container}@{made.name}", code=1).stderr
    later = cluster.connect("arden", container)
    with pytest.raises(plait.NotFoundError):
        later.delete_snapshot(made.name)
    later.put("f", b"2")
    later.create_snapshot(made.name)
    assert later.snapshot(made.name).get("f") == b"2"
