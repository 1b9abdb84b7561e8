"""Early views, behind a backlog that the link needs minutes for."""

import os

import plait
import pytest
from harness import PATIENCE, eventually, noise, paths, run

INPUT = noise(20_000)


@pytest.fixture
def behind(new_cluster):
    """Two sites, and a token for Arden's `in/a`, which waits behind 96 MiB on a link of 2 Mbit/s."""
    cluster = new_cluster("--sites=arden,brisk", "--mbit=2")
    writer = cluster.connect("arden")
    writer.put("bulk", noise(96 << 20))
    writer.put("in/a", INPUT)
    writer.append("log", b"one\n")
    return cluster, writer, writer.token()


def connect_early(cluster, token, timeout=PATIENCE):
    session = plait.connect(cluster.config("brisk"), "test", early=True, timeout=timeout)
    session.wait_for(token, PATIENCE)
    return session


def test_an_early_session_reads_ahead_and_its_writes_wait_for_the_data(behind):
    cluster, writer, token = behind
    with connect_early(cluster, token) as early:
        assert paths(early.list(recursive=True)) == ["bulk", "in/a", "log"]
        assert early.get("in/a") == INPUT
        assert early.get("bulk", 90 << 20, 100) == noise(96 << 20)[90 << 20 :][:100]
        watch, follow = early.watch("in", PATIENCE), early.follow("log", PATIENCE)
        assert (next(watch).path, next(follow)) == ("in/a", b"one\n")

        early.put("out", b"derived")
        early.rename("in/a", "done")
        assert early.get_many(["out", "done"]) == [b"derived", INPUT]
        assert next(watch).kind == "delete"
        writer.put("in/b", b"")
        writer.append("log", b"two\n")
        assert (next(watch).path, next(follow)) == ("in/b", b"two\n")
        with early.view() as view:
            assert view.get("log") == b"one\ntwo\n"
            with pytest.raises(plait.InvalidError, match="early view"):
                _ = view.cut

        if (child := os.fork()) == 0:
            try:
                os._exit(early.get("out") != b"derived")
            finally:
                os._exit(2)
        assert os.waitpid(child, 0)[1] == 0
        assert cluster.run("brisk", "cat", "--early", "--after", token, "test/log").stdout.startswith(
            b"one\n"
        )
        assert b"--early" in cluster.run("brisk", "cut", "--early", code=1).stderr

        # Arden has all of it, and may not vouch for a flush alone.
        writer.wait_for(early.token(), PATIENCE)
        with pytest.raises(plait.FlushError, match="early session"):
            early.flush(1)
        (ordinary := cluster.connect("brisk")).put("own", b"")
        ordinary.flush(PATIENCE)
        assert paths(ordinary.list(recursive=True)) == ["own"]

        cluster.dev("up", "--mbit=10000")
        early.flush(PATIENCE)
    cluster.destroy(*cluster.nodes("arden"))
    assert cluster.connect("brisk").get_many(["out", "done"]) == [b"derived", INPUT]


def test_when_the_data_never_comes_an_early_session_fails_explicitly(behind):
    cluster, _, token = behind
    early = connect_early(cluster, token, timeout=10)
    assert early.stat("in/a").size == len(INPUT)
    early.put("out", b"derived")
    cluster.dev("partition", "arden")
    cluster.destroy(*cluster.nodes("arden"))

    with pytest.raises(plait.UnavailableError):
        early.get("in/a")
    with pytest.raises(plait.FlushError):
        early.flush(1)
    with pytest.raises(plait.UnavailableError, match="stay hidden"):
        early.close()
    with pytest.raises(plait.NotFoundError, match="nothing has been written"):
        cluster.connect("brisk").list(recursive=True)
    eventually(lambda: cluster.status("brisk")["missing"], "the status to list what is missing")


def test_early_reads_need_the_right_to_read(cluster, container, arden, tmp_path):
    arden.put("f", b"shared")
    config = tmp_path / "kim.toml"
    run("credential", cluster.dir, "brisk", f"kim-{container}", "--output", config, "--read", container)
    with plait.connect(config, container, arden.token(), timeout=PATIENCE, early=True) as early:
        assert early.get("f") == b"shared"
    with (
        pytest.raises(plait.DeniedError),
        plait.connect(config, "other", timeout=PATIENCE, early=True) as early,
    ):
        early.get("f")
