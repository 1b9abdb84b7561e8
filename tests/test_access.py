"""Credentials, their revocation, new keys for nodes, and the audit log."""

import json
import os
import shutil
import stat
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import plait
import pytest
from harness import PATIENCE, SITES, Load, eventually, noise, paths, run
from mounts import mounted


def issue(cluster, site, *terms, name=None):
    """The new client file's name without `.toml`, which the harness takes in place of a site."""
    name = name or f"u{uuid.uuid4().hex[:8]}"
    output = cluster.dir / f"{site}.{name}.{uuid.uuid4().hex[:8]}.toml"
    run("credential", cluster.dir, site, name, "--output", output, *(terms or ["--write-all"]))
    return output.stem


def through(cluster, client, node):
    """Like `client`, but it knows only this node."""
    site, number = node.rsplit("-", 1)
    text = cluster.config(client).read_text()
    address = cluster.status(site)["nodes"][int(number)]["address"]
    pinned = f'site = "{site}"\nnodes = ["{address}"]\n{text[text.index("credentials =") :]}'
    cluster.config(f"{client}.{node}").write_text(pinned)
    return f"{client}.{node}"


def is_refused(cluster, client, container="test"):
    try:
        cluster.connect(client, container).abort()
    except plait.DeniedError:
        return True
    return False


def audit(cluster, log, **wanted):
    lines = [line for file in cluster.dir.glob(f"*/data/audit/{log}.log") for line in file.open()]
    events = [json.loads(line) for line in lines if line.endswith("\n")]
    return [event for event in events if wanted.items() <= event.items()]


def test_credentials_allow_only_what_they_name(cluster, container, arden):
    own = f"{container}-é"
    kim = issue(cluster, "arden", "--read", container, "--write", own)
    arden.put("f", b"shared")
    arden.create_snapshot("before")
    reader = cluster.connect(kim, container, after=arden.token())
    assert reader.get("f") == b"shared"
    assert cluster.connect(kim, f"{container}@before", after=reader.token()).get("f") == b"shared"
    for write in [
        lambda: reader.put("g", b""),
        lambda: reader.put("g", noise(1 << 20)),
        lambda: reader.delete("f"),
        lambda: reader.rename("f", "g"),
        lambda: reader.create_snapshot("mine"),
        lambda: reader.delete_snapshot("before"),
    ]:
        with pytest.raises(PermissionError, match=f"do not allow writing to {container}"):
            write()
    assert paths(reader.list()) == ["f"]
    assert b"give no access to other" in cluster.run(kim, "ls", "other", code=1).stderr
    for command in (["status"], ["cut"], ["wait", arden.token()]):
        cluster.run(kim, *command)

    writer, large = cluster.connect(kim, own), noise(3 << 20)
    writer.put("dir/large", large)
    writer.put_many((f"dir/{number}", b"%d" % number) for number in range(5000))
    writer.rename("dir", "moved")
    writer.rename("moved/large", "large")
    assert cluster.connect("brisk", own, after=writer.token()).get_many(["large", "moved/4999"]) == [
        large,
        b"4999",
    ]


@pytest.mark.parametrize(
    ("terms", "cause"),
    [
        (["--read", "a/b"], "bad container name"),
        (["--write", ".snapshots"], "bad container name"),
        (["--read", ""], "bad container name"),
        (["--read", "a", "--admin"], "cannot be used with"),
        (["--expires", "2001-01-01"], "has passed"),
        (["--expires", "soon"], "such as 90d"),
        (["--read", ",".join(f"c{number}" for number in range(257))], "256 containers"),
    ],
)
def test_bad_terms_issue_nothing(cluster, tmp_path, terms, cause):
    arguments = ["credential", cluster.dir, "arden", "kim", "-o", tmp_path / "kim.toml", *terms]
    assert cause in run(*arguments, code=1 if "256" in cause else 2).stderr.decode()
    assert not list(tmp_path.iterdir())


def test_the_longest_terms_work(cluster):
    names = [f"{number:x>128}" for number in range(256)]
    assert not is_refused(cluster, issue(cluster, "arden", "--read", ",".join(names)), names[-1])


def test_expiry_ends_a_watch(cluster, container):
    brief = issue(cluster, "arden", "--write", container, "--expires", "2s")
    with pytest.raises(plait.DeniedError, match="have expired"):
        list(cluster.connect(brief, container).watch(timeout=PATIENCE))
    assert not is_refused(cluster, issue(cluster, "arden", "--write-all", "--expires", "1h"), container)


def test_revocation_ends_writers_watches_and_mounts_and_spares_others(cluster, container, tmp_path):
    name, began = f"kim-{container}", threading.Semaphore(0)
    files = [issue(cluster, site, "--write", container, name=name) for site in SITES]

    def write(client):
        session = cluster.connect(client, container)
        for count in range(1 << 60):
            session.put(f"{client}/{count % 10}", noise(4096))
            if count == 10:
                began.release()

    with (
        Load(cluster) as load,
        ThreadPoolExecutor() as pool,
        cluster.spawn(files[1], "watch", f"{container}/quiet") as watch,
        mounted(cluster, files[2], container, tmp_path / "mount", code=1) as mount,
    ):
        (mount / "f").write_bytes(b"before")
        os.fsync(file := os.open(mount / "f", os.O_RDONLY))
        os.close(file)
        writers = [pool.submit(write, client) for client in files]
        try:
            assert all(began.acquire(timeout=PATIENCE) for _ in files)
        finally:
            cluster.admin("revoke", name)
        for writer in writers:
            with pytest.raises(plait.DeniedError, match="have been revoked"):
                writer.result(PATIENCE)
        assert watch.wait(PATIENCE) == 1
        assert b"have been revoked" in watch.stderr.read()

        def is_shut():
            try:
                (mount / "f").read_bytes()
            except PermissionError:
                return True

        eventually(is_shut, "the mount to refuse")
        with pytest.raises(PermissionError):
            (mount / "g").write_bytes(b"after")
    assert load.written
    assert not is_refused(cluster, issue(cluster, "arden", name=name), container)
    listed = [line.split("\t") for line in cluster.admin("credentials").stdout.decode().splitlines()]
    assert [line[3:] for line in listed if line[1] == name] == [
        *[["revoked", f"write {container}"]] * 3,
        ["valid", "write all"],
    ]


def test_a_node_or_a_site_that_comes_back_old_honours_no_revoked_credentials(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden,brisk", "--rtt", "20")
    kim, spared = issue(cluster, "arden", name="kim"), issue(cluster, "arden", name="kim")
    at = {node: through(cluster, kim, node) for node in cluster.nodes()}
    cluster.kill("arden-0")
    shutil.copytree(cluster.dir / "arden-0/data", tmp_path / "old")
    cluster.dev("start", "arden-0")
    assert not is_refused(cluster, at["arden-0"])
    assert b"all 6 nodes" in cluster.admin("revoke", "--file", cluster.config(kim)).stdout

    cluster.destroy("arden-0", "arden-1")
    shutil.copytree(tmp_path / "old", cluster.dir / "arden-0/data")
    cluster.dev("up")
    assert all(is_refused(cluster, client) for client in at.values())

    # With the other site down, only the nodes' own disks can tell.
    cluster.kill(*cluster.nodes())
    for node in cluster.nodes("arden"):
        cluster.dev("start", node)
    assert all(is_refused(cluster, at[node]) for node in cluster.nodes("arden"))
    assert not is_refused(cluster, spared)

    for node in cluster.nodes("brisk"):
        shutil.rmtree(cluster.dir / node / "data")
    cluster.dev("up")
    eventually(lambda: all(is_refused(cluster, at[node]) for node in cluster.nodes("brisk")))
    assert b"these commands use" in cluster.admin("revoke", "admin", code=1).stderr


def test_a_site_that_the_operator_cannot_reach_learns_of_a_revocation_when_it_is_linked_again(new_cluster):
    cluster = new_cluster("--sites", "arden,brisk", "--nodes", "2", "--rtt", "20")
    session = cluster.connect(issue(cluster, "brisk", "--write", "test", name="kim"))
    cluster.dev("partition", "brisk")
    # The operator's copy of the topology has no way to brisk's nodes.
    operator = Path(
        shutil.copytree(
            cluster.dir,
            cluster.dir.with_name(f"{cluster.dir.name}-operator"),
            ignore=shutil.ignore_patterns("*-[0-9]", "wan"),
        )
    )
    text = (operator / "topology.toml").read_text()
    (operator / "topology.toml").write_text(text[: text.rindex("[[site]]")])
    assert run("admin", "revoke", operator, "kim", code=1).stderr.count(b"does not list it") == 2
    session.put("during", b"the partition")
    cluster.dev("heal")
    with pytest.raises(plait.DeniedError, match="revoked"):
        list(session.watch(timeout=PATIENCE))
    assert b"all 4 nodes" in run("admin", "revoke", operator, "kim").stdout


def test_one_limit_is_not_set_while_a_silent_site_may_have_the_other(new_cluster):
    cluster = new_cluster("--sites", "arden,brisk", "--nodes", "2", "--rtt", "20")
    cluster.kill(*cluster.nodes("brisk"))
    assert b"give both" in cluster.admin("quota", "c", "--files", "5", code=1).stderr
    cluster.admin("quota", "c", "--files", "5", "--bytes", "none")


def test_node_keys_and_the_authority_are_replaced_under_load(new_cluster):
    cluster = new_cluster("--sites", "arden,brisk", "--nodes", "2", "--rtt", "20")
    sites, patience = ["arden", "brisk"], ["--timeout", str(PATIENCE)]
    pids, key = [cluster.pid(node) for node in cluster.nodes()], cluster.dir / "arden-0/node.pem"
    first_key, early = key.read_bytes(), issue(cluster, "arden")
    with Load(cluster, sites) as load:
        key.write_bytes(first_key[:300])
        cluster.admin("rotate")
        cluster.admin("rotate", "--finish", *patience)
        count = len(load.written)
        eventually(lambda: len(load.written) > count + 20, "more writes")
    load.verify(cluster.connect("brisk", "load"))
    assert key.read_bytes() != first_key

    assert b"the next step is `add`" in cluster.admin("authority", "drop", code=1).stderr
    cluster.admin("authority", "add")
    cluster.admin("rotate", "--finish", *patience)
    old_session = cluster.connect(early)
    with Load(cluster, sites) as load:
        cluster.admin("authority", "switch", *patience)
        cluster.admin("authority", "drop", *patience)
        cluster.admin("rotate", "--finish", *patience)
    load.sessions[0].flush(PATIENCE)
    with pytest.raises(plait.DeniedError):
        old_session.put("f", b"")
    assert [cluster.pid(node) for node in cluster.nodes()] == pids
    eventually(
        lambda: (
            len([it for it in audit(cluster, "admin", node="arden-0") if "this node's key" in it["act"]]) == 4
        )
    )


def test_the_audit_log_has_sessions_refusals_and_acts(cluster, container):
    name = f"kim@{container}"
    kim = issue(cluster, "arden", "--write", container, name=name)
    with cluster.connect(kim, container) as session:
        session.put("f", b"data")
        session.create_snapshot("nightly")
    assert is_refused(cluster, kim, "other")
    cluster.admin("revoke", name)

    def seen(event):
        return eventually(lambda: audit(cluster, "sessions", name=name, event=event), event)

    opened = seen("open")[0]
    assert (opened["container"], opened["right"], opened["node"][:5]) == (container, "write", "arden")
    assert f"{opened['key']}\t{name}\t" in cluster.admin("credentials").stdout.decode()
    eventually(lambda: sum(it["writes"] for it in seen("close") if it["session"] == opened["session"]) >= 2)
    assert seen("snapshot")[0]["record"].startswith(f"{container}/nightly/")
    eventually(lambda: [it for it in seen("deny") if it["container"] == "other"])
    eventually(
        lambda: audit(cluster, "admin", name="admin", act=f"revoke the credentials of {name}", error=None)
    )


def test_keys_data_and_the_audit_log_are_private(cluster, arden):
    eventually(lambda: audit(cluster, "sessions"))
    patterns = [
        "authority.*",
        "arden.toml",
        "arden.admin.toml",
        "arden-0",
        "*/node.pem",
        "*/data",
        "*/data/audit/*",
    ]
    for path in [path for pattern in patterns for path in cluster.dir.glob(pattern)]:
        assert not path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO), path
