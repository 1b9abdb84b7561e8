"""A write that overlooks a link or a directory is listed as a conflict, and loses nothing."""

import os

import pytest
from conftest import running
from harness import PATIENCE, eventually
from mounts import mounted
from test_lost import apart

SITES = ("arden", "brisk")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running(tmp_path_factory.mktemp("two"), "--sites=arden,brisk") as cluster:
        yield cluster


def token(top):
    return os.getxattr(top, "user.plait.token").decode()


def conflicts(cluster, container, session):
    """The changes of each side by path, once the status has counted as many."""
    found = {it.path: [side.change for side in it.sides] for it in session.conflicts()}
    eventually(lambda: cluster.status(session.site)["conflicts_in"].get(container, 0) == len(found))
    return found


@pytest.mark.parametrize("call", ["put", "append"])
def test_a_plain_write_over_a_link_or_a_directory_is_listed_and_can_be_undone(cluster, container, call):
    with cluster.connect("arden", container) as session:
        session.put("target", b"old")
        for name in ("link", "removed link"):
            session.symlink("target", name)
        for name in ("directory", "removed directory"):
            session.mkdir(name, 0o700)
        before = session.history()[-1]
        session.delete_many(["removed link", "removed directory"])
        for name in ("link", "removed link", "directory", "removed directory") * 2:
            getattr(session, call)(name, b"new")
        assert session.get_many(["link", "directory"]) == [b"new" if call == "put" else b"newnew"] * 2
        found = conflicts(cluster, container, session)
        assert found == {"directory": ["mkdir", call], "link": ["symlink", call]}
        for name in found:
            session.rename(name, f"{name}.new")
            session.restore(name, before)
        assert (session.readlink("link"), session.get("link")) == ("target", b"old")
        assert (session.stat("directory").is_dir, session.stat("directory").mode) == (True, 0o700)


def test_a_plain_write_that_parts_a_hard_link_is_listed(cluster, container, tmp_path):
    with mounted(cluster, "arden", container, tmp_path) as top:
        for name in "abcd":
            (top / name).write_text("old")
            os.link(top / name, top / f"{name}2")
        with (top / "d2").open("a") as file:
            file.write("!")
    with cluster.connect("arden", container) as session:
        session.append("a", b"!")
        session.write_at("b2", 0, b"!")
        session.put("c", b"new")
        session.append("c", b"!")
        pairs = [session.get_many([name, f"{name}2"]) for name in "abcd"]
        assert pairs == [[b"old!", b"old"], [b"old", b"!ld"], [b"new!", b"old"], [b"old!", b"old!"]]
        assert conflicts(cluster, container, session) == {"a": ["link", "append"], "b2": ["link", "write"]}


def test_changes_of_a_hard_link_that_two_sites_make_apart_are_listed(cluster, container, tmp_path):
    def append(path):
        with path.open("a") as file:
            file.write("!")

    calls = {
        "append": lambda folder: append(folder / "a"),
        "link": lambda folder: os.link(folder / "a", folder / "c"),
        "move": lambda folder: (folder / "a").rename(folder / "d"),
        "other": lambda folder: (folder / "b").rename(folder / "e"),
    }
    pairs = [("append", "link"), ("link", "move"), ("move", "other"), ("append", "append")]
    folders = {"-".join(pair): pair for both in pairs for pair in (both, both[::-1])}
    with (
        mounted(cluster, "arden", container, tmp_path / "here") as here,
        mounted(cluster, "brisk", container, tmp_path / "there") as there,
    ):
        for name in [*folders, "in turn"]:
            (here / name).mkdir()
            (here / name / "a").write_text("old")
            if "link" not in name:
                os.link(here / name / "a", here / name / "b")
        for turn, call in enumerate(["append", "link", "append", "other", "move"]):
            last, top = (there, here) if turn % 2 else (here, there)
            os.getxattr(top, f"user.plait.after.{token(last)}")
            calls[call](top / "in turn")
        with apart(cluster):
            for name, pair in folders.items():
                for top, call in zip((here, there), pair, strict=True):
                    calls[call](top / name)
        tokens = [token(here), token(there)]
    expected = {f"{name}/a" for name in folders if name != "append-append"} | {"move-other/b", "other-move/b"}
    for site in SITES:
        with cluster.connect(site, container, after=tokens[0]) as session:
            session.wait_for(tokens[1], PATIENCE)
            assert set(conflicts(cluster, container, session)) == expected
