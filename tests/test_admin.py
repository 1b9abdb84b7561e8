"""`plait admin`, on clusters under load."""

import contextlib
import shutil
import socket
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

import plait
import pytest
from harness import BINARY, PATIENCE, Load, eventually, noise, run

WAIT = ("--wait", f"--timeout={PATIENCE}")


def states(cluster, site):
    return {
        node["name"]: node["state"] for node in cluster.status(site)["nodes"] if node["state"] != "removed"
    }


def version(cluster):
    return tomllib.loads((cluster.dir / "topology.toml").read_text())["version"]


def test_every_node_of_a_site_can_be_replaced(new_cluster):
    cluster = new_cluster("--sites=arden", "--nodes=2")
    with Load(cluster, ["arden"]) as load:
        assert b"two machines" in cluster.admin("drain", "arden-0", code=1).stderr
        cluster.dev("add", "arden", "--nodes=2")
        cluster.admin("apply", *WAIT)
        for node in "arden-0", "arden-1":
            assert b"not drained" in cluster.admin("remove", node, code=1).stderr
            cluster.admin("drain", node, *WAIT)
            assert b"not confirmed" in cluster.admin("remove", node, code=1).stderr
            cluster.admin("remove", node, "--yes")
            cluster.dev("stop", node, "--kill")
            shutil.rmtree(cluster.dir / node / "data")
    assert states(cluster, "arden") == {"arden-2": "active", "arden-3": "active"}
    assert b"for good" in cluster.admin("undrain", "arden-0", code=1).stderr
    load.verify(cluster.connect("arden", "load"))


def test_undrain_and_removing_a_dead_node(new_cluster):
    cluster = new_cluster("--sites=arden,brisk", "--rtt=20")
    with Load(cluster, ["arden", "brisk"]) as load:
        for command, state in ("drain", "draining"), ("undrain", "active"):
            cluster.admin(command, "brisk-1")
            eventually(lambda state=state: states(cluster, "brisk")["brisk-1"] == state, state)
        cluster.kill("brisk-0")
        eventually(lambda: not cluster.status("brisk")["nodes"][0]["up"], "the node to show as down")
        cluster.admin("remove", "brisk-0", "--yes")
        cluster.admin("apply", *WAIT)
    assert list(states(cluster, "brisk")) == ["brisk-1", "brisk-2"]
    load.verify(cluster.connect("brisk", "load"))


def test_changing_the_number_of_shards(new_cluster):
    cluster = new_cluster("--sites=arden")
    with Load(cluster, ["arden"]) as load:
        for count in 5, 1:
            cluster.admin("shards", "arden", str(count), *WAIT)
            ready = [shard for node in cluster.status("arden")["nodes"] for shard in node["ready_shards"]]
            assert all(ready.count(f"{number}-of-{count}") >= 2 for number in range(count))
        assert b"1 to 1,024" in cluster.admin("shards", "arden", "0", code=1).stderr
    load.verify(cluster.connect("arden", "load"))


def test_retiring_a_dead_site_and_adding_a_new_one(new_cluster):
    cluster = new_cluster("--nodes=2")
    (doomed := cluster.connect("corvel")).put("flushed", b"kept")
    doomed.flush(PATIENCE)
    token = doomed.token()
    with Load(cluster, ["arden", "brisk"]) as load:
        cluster.dev("partition", "corvel")
        doomed.put("unflushed", b"lost")
        eventually(lambda: cluster.status("corvel")["unflushed_bytes"])
        assert b"no other site has" in cluster.admin("retire", "corvel", "--yes", code=1).stderr
        cluster.kill(*cluster.nodes("corvel"))
        assert b"not confirmed" in cluster.admin("retire", "corvel", input=b"no\n", code=1).stderr
        cluster.admin("retire", "corvel", input=b"yes\n")
        cluster.dev("add", "dunmore", "--nodes=2")
        cluster.admin("apply")
    eventually(lambda: cluster.status("arden")["caught_up"], "arden to catch up without corvel")
    assert [link["site"] for link in cluster.status("arden")["links"]] == ["brisk", "dunmore"]
    load.verify(cluster.connect("dunmore", "load"))
    assert cluster.connect("dunmore", after=token).get_many(["flushed", "unflushed"]) == [b"kept", None]


def test_declaring_a_range_lost(new_cluster):
    cluster = new_cluster("--sites=arden", "--nodes=5")
    assert b"no site reports" in cluster.admin("declare-lost", "0123456789abcdef", "--yes", code=1).stderr
    names = [f"file-{number:02}" for number in range(30)]
    for name in names:
        with cluster.connect("arden") as session:
            session.put(name, noise(100, name))
    # Two of five nodes go at once, and some pair holds the only copies of a lane.
    for pair in [(f"arden-{a}", f"arden-{b}") for a in range(5) for b in range(a)]:
        cluster.kill(*pair)
        eventually(lambda: sum(node["up"] for node in cluster.status("arden")["nodes"]) == 3)
        if cluster.status("arden")["missing"]:
            break
        cluster.dev("up")
    kept_shards = {
        shard for node in cluster.status("arden")["nodes"] if node["up"] for shard in node["ready_shards"]
    }
    all_shards = range(tomllib.loads((cluster.dir / "topology.toml").read_text())["site"][0]["shards"])
    for node in pair:
        shutil.rmtree(cluster.dir / node / "data")
    cluster.dev("up")
    eventually(lambda: all(node["up"] for node in cluster.status("arden")["nodes"]))

    # Writes go on. A shard that is being rebuilt cannot have all of a cut, so until the ranges are declared
    # lost a read gives the right bytes or an explicit error. It never hangs, and never says "no such file".
    writer = cluster.connect("arden")
    new = {f"new{number}": noise(3000, number) for number in range(30)}
    for name, data in new.items():
        writer.put(name, data)
    writer.publish()
    files = new | {name: noise(100, name) for name in names}
    impatient = cluster.connect("arden", timeout=5)
    stored = b"".join(segment.read_bytes() for segment in cluster.dir.glob("*/data/lanes/*/*.seg"))
    gone = {name for name in names if files[name] not in stored}
    has_every_shard = len(kept_shards) == len(all_shards)

    def read(name):
        try:
            assert impatient.get(name) == files[name]
        except plait.UnavailableError:
            # Only a shard that has lost both replicas, or a file that has lost both copies, may fail.
            assert name in gone or not has_every_shard

    pool = ThreadPoolExecutor(len(files))
    # Six time-outs leave room for a loaded machine.
    list(pool.map(read, files, timeout=30))
    pool.shutdown()

    for lane in {gap["lane"] for gap in eventually(lambda: cluster.status("arden")["missing"])}:
        asked = cluster.admin("declare-lost", lane, code=1)
        assert f"of lane {lane}" in asked.stdout.decode()
        assert b"not confirmed" in asked.stderr
        cluster.admin("declare-lost", lane, input=b"yes\n")
    eventually(lambda: not cluster.status("arden")["missing"], "nothing to be missing")
    for reader in writer, cluster.connect("arden"):
        assert reader.get_many(new) == list(new.values())
    with Load(cluster, ["arden"]) as load:
        eventually(lambda: cluster.status("arden")["index_complete"], "the index to be rebuilt")
    load.verify(cluster.connect("arden", "load"))

    def survives(session, name):
        with contextlib.suppress(plait.LostError, FileNotFoundError):
            assert session.get(name) == files[name]
            return True
        return False

    assert gone
    assert {name for name in names if not survives(cluster.connect("arden"), name)} == gone


def test_the_directory_and_the_cluster_never_diverge_silently(new_cluster):
    cluster = new_cluster("--sites=arden")
    file = cluster.dir / "topology.toml"
    first = file.read_text()
    cluster.admin("drain", "arden-2")
    second = file.read_text()
    assert version(cluster) == 2

    for text, message in [
        (first, b"plait admin pull"),
        (second.replace("shards = 3", "shards = 4"), b"same version"),
        (second.replace("version = 2", "version = 3"), b"plait admin apply"),
    ]:
        file.write_text(text)
        assert message in cluster.admin("undrain", "arden-2", code=1).stderr
    file.write_text(second.replace("version = 2", "version = 3").replace("draining", "removed"))
    assert b"remove arden-2" in cluster.admin("apply", code=1).stdout
    cluster.admin("pull")
    assert file.read_text() == second
    assert cluster.status("arden")["topology_version"] == 2


def test_it_takes_administrative_credentials(new_cluster):
    cluster = new_cluster("--sites=arden")
    run("credential", cluster.dir, "arden", "user", "--write-all")
    shutil.copy(cluster.dir / "arden.user.toml", cluster.dir / "arden.admin.toml")
    assert b"access denied" in cluster.admin("drain", "arden-0", code=1).stderr
    assert set(states(cluster, "arden").values()) == {"active"}


@pytest.fixture
def deployment(tmp_path):
    """Runs `plait init` or `plait grow` for nodes at the given sites, and starts them with `plait node`."""
    with contextlib.ExitStack() as stack:

        def add(command, *sites):
            with contextlib.ExitStack() as held:
                ports = [
                    held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in sites
                ]
            lines = [f"{site} 127.0.0.1:{port} m{port}\n" for site, port in zip(sites, ports, strict=True)]
            (tmp_path / "hosts").write_text("".join(lines))
            for line in run(command, tmp_path, "--hosts", tmp_path / "hosts").stdout.decode().splitlines():
                node = subprocess.Popen(
                    [BINARY, "node", "--config", tmp_path / line.split()[0] / "node.toml"]
                )
                stack.enter_context(node)
                stack.callback(node.kill)

        yield add


def test_a_real_deployment_grows(deployment, tmp_path):
    deployment("init", "arden", "arden")
    with plait.connect(tmp_path / "arden.toml", "c", timeout=PATIENCE) as session:
        session.put("f", b"before brisk existed")
        deployment("grow", "arden", "brisk", "brisk")
        assert b"runs version 2" in run("admin", "apply", tmp_path, *WAIT).stdout
        session.flush(PATIENCE)
        assert len(session.status()["nodes"]) == 3
        assert run("--config", tmp_path / "brisk.toml", "cat", "--after", session.token(), "c/f").stdout == (
            b"before brisk existed"
        )
