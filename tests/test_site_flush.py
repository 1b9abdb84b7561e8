"""The flush and the token that cover every session of a site, and flushes of what was only read."""

import plait
import pytest
from harness import PATIENCE, noise


def write_in_many_sessions(cluster, container):
    """The sessions stay open, so nothing waits for their writes to be published."""
    files = {f"part{number}": noise(200_000, number) for number in range(6)}
    sessions = [cluster.connect("arden", container) for _ in files]
    for session, (path, data) in zip(sessions, files.items(), strict=True):
        session.put(path, data)
    return files


def test_a_site_token_names_the_writes_of_other_sessions(cluster, container, arden):
    files = write_in_many_sessions(cluster, container)
    reader = cluster.connect("brisk", container, after=arden.site_token())
    assert reader.get_many(files) == list(files.values())


@pytest.mark.parametrize("command", [["token"], ["flush", "--token"]])
def test_the_commands_print_such_a_token(cluster, container, command):
    files = write_in_many_sessions(cluster, container)
    token = cluster.run("arden", *command, container).stdout.decode().strip()
    assert cluster.connect("corvel", container, after=token).get_many(files) == list(files.values())


def test_a_site_flush_works_with_a_dead_node_and_outlives_the_site(new_cluster):
    cluster = new_cluster("--sites", "arden,brisk")
    files = write_in_many_sessions(cluster, "test")
    cluster.kill("arden-1")
    cluster.connect("arden").flush_site(PATIENCE)
    cluster.destroy("arden-0", "arden-2")
    assert cluster.connect("brisk").get_many(files) == list(files.values())


def test_no_flush_succeeds_for_what_only_a_cut_off_site_has(new_cluster):
    cluster = new_cluster("--sites", "arden,brisk")
    cluster.dev("partition", "arden")
    cluster.run("arden", "put", "-", "test/file", input=b"only here")
    reader = cluster.connect("arden")
    assert reader.get("file") == b"only here"
    with pytest.raises(plait.FlushError):
        reader.flush(2)
    assert b"flush failed" in cluster.run("arden", "flush", "--timeout", "2", "test", code=1).stderr
    cluster.dev("heal")
    reader.flush(PATIENCE)


@pytest.mark.parametrize("command", ["token", "flush"])
def test_the_commands_refuse_a_mistyped_container(cluster, container, command):
    done = cluster.run("arden", command, container, code=1)
    assert b"no write" in done.stderr and not done.stdout
