"""The retention window, and what outlasts it."""

import os

import plait
import pytest
from harness import PATIENCE, eventually, noise
from mounts import mounted, opened

OLD, NEW = noise(900_000, 1), noise(900_000, 2)


@pytest.fixture
def brief(new_cluster):
    return new_cluster("--sites", "arden,brisk", "--rtt", "20", "--retention", "3s")


def floor(cluster):
    return cluster.status("brisk")["floor"]


def settle(cluster, session):
    """Waits until the floor has passed all that the session has written."""
    cluster.connect("brisk", after=session.token())
    eventually(lambda: (it := floor(cluster))["in_window_bytes"] + it["overdue_bytes"] == 0, "the floor")


def await_lease(cluster):
    """Waits until the window has passed, and only a lease holds the floor."""

    def is_leased():
        now = floor(cluster)
        return now["overdue_bytes"] and any("lease" in hold["cause"] for hold in now["held_by"])

    eventually(is_leased, "a lease to hold the floor")


def is_expired(read):
    try:
        read()
    except plait.ExpiredError:
        return True
    return False


def test_a_view_lasts_while_it_is_open_and_a_snapshot_until_it_is_deleted(brief):
    arden = brief.connect("arden")
    arden.put("f", b"first")
    arden.create_snapshot("first")
    arden.put("f", OLD)
    with arden.view() as view:
        arden.put("f", NEW)
        await_lease(brief)
        eventually(lambda: b"has an old view open" in brief.run("brisk", "status").stdout, "the holder")
        assert view.get("f") == OLD
    settle(brief, arden)
    eventually(lambda: is_expired(lambda: arden.view(view.cut).close()), "the view to expire")
    refused = brief.run("arden", "cat", "--cut", view.cut, "test/f", code=1)
    assert b"expired: the view is older than the retention window (3s)" in refused.stderr

    brief.down()
    brief.dev("up")
    brisk = brief.connect("brisk")
    first = brisk.snapshot("first")
    assert (first.get("f"), brisk.get("f")) == (b"first", NEW)
    assert is_expired(lambda: brisk.view(view.cut, PATIENCE))
    brisk.delete_snapshot("first")
    eventually(lambda: is_expired(lambda: first.get("f")), "the snapshot to go")


def test_a_slow_write_and_an_unlinked_file_outlast_the_window(brief, tmp_path):
    arden = brief.connect("arden")
    with arden.writer("f") as writer:
        writer.write(OLD)
        await_lease(brief)
    settle(brief, arden)
    arden.publish()
    with mounted(brief, "arden", "test", tmp_path / "m") as folder, opened(folder / "f", os.O_RDONLY) as file:
        arden.put("other", NEW)
        # The file has not changed, so it holds nothing back.
        settle(brief, arden)
        (folder / "f").unlink()
        await_lease(brief)
        assert os.pread(file, len(OLD), 0) == OLD


def test_a_node_that_is_down_holds_the_floor_and_is_named(brief):
    brief.destroy("arden-0")
    arden = brief.connect("arden")
    arden.put("f", OLD)
    eventually(lambda: {"by": "arden-0", "cause": "silent"} in floor(brief)["held_by"], "the node's name")
    eventually(lambda: floor(brief)["overdue_bytes"] >= len(OLD), "the window to pass")
    brief.dev("start", "arden-0")
    settle(brief, arden)


def test_a_watch_that_nobody_reads_holds_no_floor_and_misses_nothing(brief):
    arden, names = brief.connect("arden"), [f"d/{number:05}" for number in range(20_000)]
    arden.put_many((name, b"") for name in names)
    settle(brief, arden)
    events = brief.connect("arden").watch("d", timeout=1)
    known = {next(events).path}
    arden.delete(names[0])
    arden.delete(names[-1])
    arden.put("d/new", b"")
    settle(brief, arden)
    for event in events:
        assert event.kind == "delete" or event.path not in known
        (known.add if event.kind == "write" else known.discard)(event.path)
    assert known == {*names[1:-1], "d/new"}


def test_new_data_is_freed_beside_a_dead_node_after_the_others_have_restarted(brief):
    dead, *others = brief.nodes("arden")
    brief.kill(dead, *others)
    for node in others:
        brief.dev("start", node)
    arden = brief.connect("arden")

    def frees_a_new_file():
        arden.put("f", NEW)
        return any(node["freed_bytes"] for node in arden.status()["nodes"])

    eventually(frees_a_new_file, "overwritten data to be freed")
