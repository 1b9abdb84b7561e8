"""`plait cp -r` onto a destination that has files already."""

import os

import pytest
from harness import noise, paths
from test_copy import describe, tree  # noqa: F401

DIRECTIONS = pytest.mark.parametrize("direction", ["up", "between", "down"])


def rewrite_in_disguise(path):
    """Changes the last byte, and keeps the size and the mtime."""
    status = path.stat()
    data = bytearray(path.read_bytes())
    data[-1] ^= 1
    path.write_bytes(data)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def below(root):
    return describe(root) | {".": None}


@DIRECTIONS
def test_a_repeated_copy_writes_only_what_has_changed(cluster, container, tree, tmp_path, direction):  # noqa: F811
    first, second, local = f"plait://{container}-2/a", f"plait://{container}/b", tmp_path / "b"
    ends = {"up": (tree, second), "between": (first, second), "down": (first, local)}[direction]
    (tree / "coarse").write_bytes(noise(1 << 20))
    os.utime(tree / "coarse", (1, 1))
    os.utime(tree / "sub/deep/large", ns=(1, 1))

    def written(*options):
        """The regular files that another copy replaces."""
        if direction != "up":
            cluster.run("arden", "cp", "-r", "--all", tree, first)
        inodes = {path: path.lstat().st_ino for path in local.rglob("*")}
        with cluster.connect("arden", container).view() as before:
            cluster.run("arden", "cp", "-r", *options, *ends)
            events = cluster.connect("arden", container).watch("b", 1, since=before.cut)
            names = {event.path.removeprefix("b/") for event in events}
        names |= {
            str(it.relative_to(local)) for it in local.rglob("*") if inodes.get(it) != it.lstat().st_ino
        }
        return {name for name in names if (tree / name).is_file() and not (tree / name).is_symlink()}

    assert len(written()) > 1500
    assert written() == set()
    for name in "100.tsv", "coarse", "sub/deep/large":
        rewrite_in_disguise(tree / name)
    (tree / "script").chmod(0o700)
    (tree / "new").write_text("new")
    assert written() == {"100.tsv", "coarse", "script", "new", "sub/deep/large"}
    assert written() == set()
    assert len(written("--all")) > 1500
    if direction != "down":
        cluster.run("arden", "cp", "-r", second, local)
    assert below(local) == below(tree)


@DIRECTIONS
def test_a_copy_that_deletes_is_exact(cluster, container, tree, tmp_path, direction):  # noqa: F811
    remote, other, outside = f"plait://{container}/a", tmp_path / "other", tmp_path / "outside"
    for name in "extra/deep/x", "many/extra", "script/x", "link/large", "empty", "100.tsv", "../outside/kept":
        (other / name).parent.mkdir(parents=True, exist_ok=True)
        (other / name).write_text("other")
    (other / "100.tsv").chmod(0o666)
    (other / "way out").symlink_to(outside)
    cluster.run("arden", "cp", "-r", outside, f"plait://{container}/ab")
    if direction != "up":
        cluster.run("arden", "cp", "-r", tree, remote)
        cluster.run("arden", "snapshot", "create", container, "good")
    if direction != "down":
        cluster.run("arden", "cp", "-r", "--delete", other, remote)
        source = tree if direction == "up" else f"plait://{container}@good/a"
        cluster.run("arden", "cp", "-r", "--delete", source, remote)
        other = tmp_path / "new"
    cluster.run("arden", "cp", "-r", "--delete", remote, other)
    assert below(other) == below(tree)
    assert (outside / "kept").exists() and cluster.run(
        "arden", "cat", f"{container}/ab/kept"
    ).stdout == b"other"


def test_nothing_is_deleted_for_a_source_that_is_missing_or_inside(cluster, container, arden, tmp_path):
    arden.put_many([("a/f", b"1"), ("a/b/g", b"2")])
    arden.publish()
    for source in tmp_path / "missing", f"plait://{container}/missing", f"plait://{container}/a/b":
        cluster.run("arden", "cp", "-r", "--delete", source, f"plait://{container}/a", code=1)
    assert paths(cluster.connect("arden", container).list("", recursive=True)) == ["a/b/g", "a/f"]
