"""`plait admin place`, and the other commands beside placed containers."""

import re
import threading
import time

import fsspec
import plait
import pytest
from harness import PATIENCE, Load, eventually, noise, paths, run
from mounts import mounted
from wiretap import on_disk


@pytest.fixture
def own(new_cluster):
    return new_cluster("--rtt=10")


def place(cluster, containers, sites, *options, **expected):
    return cluster.admin("place", containers, f"--sites={sites}", *options, **expected)


def test_a_placed_container_works_as_any_other_at_its_sites_and_nowhere_else(own, tmp_path):
    early = own.connect("arden", "genomes")
    files = fsspec.filesystem("plait", config=own.config("brisk"))
    assert not files.exists("genomes/a")
    assert place(own, "genomes", "arden,brisk").stdout == b"placed genomes at arden, brisk\n"
    with pytest.raises(plait.Error, match="placed at arden, brisk"):
        early.put("SECRET-early", b"")

    token = own.run("arden", "put", "--flush", "--token", "-", "genomes/SECRET/a", input=b"SECRET").stdout
    assert own.run("brisk", "cat", "--after", token.strip(), "genomes/SECRET/a").stdout == b"SECRET"
    with mounted(own, "brisk", "genomes", tmp_path / "mount") as top:
        (top / "SECRET/a").rename(top / "SECRET/b")
    own.run("brisk", "put", "-", "open/a", input=b"PUBLIC")
    own.run("brisk", "cp", "plait://open/a", "plait://genomes/copy")
    own.run("brisk", "snapshot", "create", "genomes", "SECRET-snapshot")
    cut = own.run("brisk", "cut").stdout.strip()
    own.run("brisk", "rm", "-r", "genomes/SECRET")
    assert own.run("brisk", "cat", "--cut", cut, "genomes/SECRET/b").stdout == b"SECRET"
    assert own.run("brisk", "cat", "genomes@SECRET-snapshot/SECRET/b").stdout == b"SECRET"
    assert own.run("corvel", "cat", "--cut", cut, "open/a").stdout == b"PUBLIC"
    outside = own.run("corvel", "cut").stdout.strip()
    assert b"says nothing of genomes" in own.run("arden", "ls", "--cut", outside, "genomes", code=1).stderr
    assert files.cat("genomes/copy") == b"PUBLIC"
    own.admin("clear-history", "genomes/SECRET", "--yes")

    assert re.findall(rb"\w+", own.run("brisk", "ls").stdout) == [b"genomes", b"open"]
    assert re.findall(rb"\w+", own.run("corvel", "ls").stdout) == [b"open"]
    for command in (
        ["ls", "genomes"],
        ["put", "-", "genomes/SECRET"],
        ["lost", "genomes"],
        ["wait", token.strip()],
    ):
        assert b"arden, brisk" in own.run("corvel", *command, code=1).stderr
    with pytest.raises(plait.DeniedError, match="placed at arden, brisk"):
        own.connect("corvel", "genomes")
    assert on_disk(own, "corvel", b"PUBLIC", b"SECRET") == {b"PUBLIC"}


@pytest.mark.filterwarnings("ignore:the write to")
def test_mistakes_are_refused_and_change_nothing(own):
    own.dev("partition", "corvel")
    (writer := own.connect("corvel", "old")).put("a", b"")
    assert b"plait cp -r" in place(own, "old", "arden", code=1).stderr
    writer.put("b", b"")
    own.dev("heal")
    with own.spawn("brisk", "put", "-", "uploading/a") as upload:
        upload.stdin.write(data := noise(8 << 20))
        eventually(lambda: on_disk(own, "brisk", data[:32]))
        assert b"has been written" in place(own, "uploading", "arden", code=1).stderr
        upload.kill()
    own.down()
    own.dev("up")
    assert b"unfinished upload" in place(own, "uploading", "arden", code=1).stderr
    with pytest.raises(plait.NotFoundError, match="nothing has been written"):
        own.connect("arden", "uploading").list()
    with own.connect("brisk", "unsaved") as session:
        with pytest.raises(ZeroDivisionError), session.writer("a") as unsaved:
            unsaved.write(b"kept")
            raise ZeroDivisionError
        eventually(lambda: list(session.lost()))
    assert b"plait cp -r" in place(own, "unsaved", "arden", code=1).stderr
    assert b"no site" in place(own, "a", "arden,dun", code=1).stderr
    place(own, "cluster", "arden", code=1)

    stale = (own.dir / "topology.toml").read_text()
    place(own, "a", "arden,brisk")
    place(own, "b", "brisk,arden")
    place(own, "c", "arden,brisk", "--separate")
    topology = (file := own.dir / "topology.toml").read_text()
    place(own, "a", "arden,brisk")
    for sites in "arden", "arden,brisk,corvel":
        assert b"placement of b too" in place(own, "a", sites, code=1).stderr
    assert file.read_text() == topology
    for old, new, why in (
        ('["c"]', '["c", "old"]', b"only `plait admin place`"),
        ('["c"]', "[]", b"must keep"),
    ):
        file.write_text(re.sub(r"version = \d+", "version = 99", topology).replace(old, new))
        assert why in own.admin("apply", code=1).stderr
    file.write_text(stale)
    assert b"admin pull" in own.admin("clear-history", "a/SECRET", "--yes", code=1).stderr
    assert not on_disk(own, "corvel", b"SECRET")
    own.admin("pull")
    place(own, "a,b", "arden,brisk,corvel")
    place(own, "c", "arden")
    sites = [(it["containers"], it["sites"]) for it in own.status("corvel")["placed"]]
    assert sites == [(["a", "b"], ["arden", "brisk", "corvel"]), (["c"], ["arden"])]
    for number in range(6):
        place(own, f"more{number}", "arden", "--separate")
    assert b"at most 8" in place(own, "last", "arden", "--separate", code=1).stderr


def test_a_write_that_races_with_the_placing_either_stops_it_or_fails(own):
    for number in range(4):
        name, outcome = f"raced{number}", []
        session = own.connect("corvel", name)
        placing = threading.Thread(
            target=lambda name=name, to=outcome: to.append(place(own, name, "arden", code=None))
        )
        placing.start()
        time.sleep(0.08 * number)
        try:
            session.put("a", b"data")
        except plait.Error:
            placing.join()
            assert outcome[0].returncode == 0
        else:
            placing.join()
            assert b"has been written" in outcome[0].stderr
            session.put("b", b"more")
            assert paths(own.connect("brisk", name, after=session.token()).list()) == ["a", "b"]


def test_sites_come_and_go_under_load(own):
    place(own, "load", "brisk,corvel")
    with Load(own, ["brisk"]) as load:
        (leaving := own.connect("corvel", "load")).put("SECRET", b"unflushed")
        load.written["SECRET"] = b"unflushed"
        place(own, "load", "arden,brisk")
        with pytest.raises(plait.DeniedError, match="placed at arden, brisk"):
            leaving.put("late", b"")
        eventually(lambda: not on_disk(own, "corvel", b"SECRET"), "Corvel to delete its copies")
        load.sessions[0].flush(PATIENCE)
        place(own, "load", "arden,brisk,corvel")
    for site in "arden", "corvel":
        load.verify(own.connect(site, "load"))


def test_forcing_a_dead_site_away_destroys_nothing(own):
    place(own, "genomes", "arden,brisk")
    own.run("arden", "put", "--flush", "-", "genomes/SECRET", input=b"flushed")
    own.dev("partition", "brisk")
    own.run("brisk", "put", "-", "genomes/unflushed")
    own.kill(*own.nodes("brisk"))
    place(own, "genomes", "corvel", "--force")
    assert own.run("corvel", "cat", "genomes/SECRET").stdout == b"flushed"
    eventually(lambda: not on_disk(own, "arden", b"SECRET"), "Arden to delete its copies")
    delete = "--delete-old-copies=brisk"
    assert b"does not answer" in place(own, "genomes", "corvel", delete, "--yes", code=1).stderr
    own.dev("heal")
    own.dev("up")
    eventually(lambda: b"unflushed" in own.run("brisk", "lost", "genomes", code=None).stdout)
    topology = (file := own.dir / "topology.toml").read_text()
    place(own, "genomes", "corvel", "--force")
    assert file.read_text() == topology
    assert b"only that site" in place(own, "genomes", "corvel", delete, code=1).stderr
    assert b"change no sites" in place(own, "genomes", "arden,corvel", delete, "--yes", code=1).stderr
    refusal = place(own, "genomes", "corvel", "--delete-old-copies=corvel", "--yes", code=1)
    assert b"not been taken away" in refusal.stderr
    assert file.read_text() == topology
    assert b"unflushed" in own.run("brisk", "lost", "genomes").stdout
    place(own, "genomes", "corvel", delete, "--yes")
    eventually(lambda: not on_disk(own, "brisk", b"SECRET"), "Brisk to delete its copies")

    place(own, "genomes", "brisk,corvel", "--wait")
    own.kill(*own.nodes("brisk"))
    assert b"without --force" in place(own, "genomes", "corvel", code=1).stderr


def test_no_outside_site_confirms_a_flush_or_holds_up_freeing(new_cluster):
    cluster = new_cluster("--rtt=10", "--retention=1s")
    place(cluster, "pair", "arden,brisk")
    place(cluster, "scratch", "arden")
    pair, scratch = (cluster.connect("arden", it) for it in ("pair", "scratch"))
    scratch.put("a", noise(8 << 20))
    with pytest.raises(plait.FlushError, match="placed only at arden"):
        scratch.flush(PATIENCE)
    cluster.dev("partition", "brisk")
    pair.put("a", noise(8 << 20))
    cluster.run("arden", "put", "--flush", "-", "open/a")
    with pytest.raises(plait.FlushError):
        pair.flush(2)

    cluster.dev("heal")
    cluster.kill(*cluster.nodes("corvel"))
    pair.flush(PATIENCE)

    def held():
        return [
            sum(node["held_bytes"] for node in it["status"]["nodes"])
            for it in cluster.status("arden")["placed"]
        ]

    eventually(lambda: min(held()) > 16 << 20)
    pair.delete("a")
    scratch.delete("a")
    eventually(lambda: max(held()) < 8 << 20, "the space to come back")


def test_tokens_pass_through_containers_of_other_placements(own):
    place(own, "genomes", "arden,brisk")
    own.dev("partition", "arden")
    (first := own.connect("arden", "open")).put("first", b"")
    last = own.connect("arden", "results")
    for number in range(12):
        (middle := own.connect("arden", "genomes", after=first.token())).put(f"{number}", b"")
        last.wait_for(middle.token())
    token = last.token()
    assert len(token) < 150
    for site, container in ("brisk", "genomes"), ("brisk", "other"), ("corvel", "open"):
        with pytest.raises(TimeoutError):
            own.connect(site, container).wait_for(middle.token(), 0.5)
    own.dev("heal")
    own.run("brisk", "wait", token)
    assert len(paths(own.connect("brisk", "genomes").list())) == 12
    assert paths(own.connect("corvel", "open", after=middle.token()).list()) == ["first"]
    last.put("done", b"")
    last.flush(PATIENCE)
    assert paths(own.connect("corvel", "results", after=last.token()).list()) == ["done"]


def test_quotas_revocations_and_monitoring_cover_placed_containers(own):
    place(own, "genomes,hidden", "arden,brisk")
    place(own, "scratch", "arden")
    run("credential", own.dir, "arden", "kim", "--write=genomes,scratch")
    sessions = [own.connect("arden.kim", it) for it in ("genomes", "scratch")]
    assert b"hidden" not in own.run("arden.kim", "status", "--json").stdout
    own.admin("quota", "scratch", "--bytes=1MiB")
    with pytest.raises(plait.QuotaError):
        sessions[1].put("large", noise(2 << 20))
    own.admin("revoke", "kim")
    for session in sessions:
        with pytest.raises(plait.DeniedError, match="revoked"):
            session.put("a", b"")

    own.run("arden", "health", "--strict", f"--wait={PATIENCE}")
    eventually(lambda: own.status("arden")["caught_up"])
    own.dev("partition", "brisk")
    own.connect("arden", "genomes").put("a", noise(1 << 20))
    eventually(lambda: b"for genomes, hidden, flushes fail" in own.run("arden", "health", code=None).stdout)
    eventually(lambda: own.status("arden")["unflushed_bytes"] >= 1 << 20)
    assert re.search(rb"genomes,hidden +arden,brisk .* not caught up", own.run("arden", "status").stdout)
    pages = [own.run("arden", "metrics", node).stdout.decode() for node in own.nodes("arden")]
    unflushed = re.findall(r'plait_site_unflushed_bytes{placement="1"} (\S+)', "".join(pages))
    assert max(map(float, unflushed)) >= 1 << 20
    assert pages[0].count("# TYPE plait_quorate") == 1
    assert len(re.findall("^plait_quorate", pages[0], re.MULTILINE)) == 3


def test_a_cap_and_a_space_limit_hold_for_all_containers_together(new_cluster):
    limit, rate = 64 << 20, 1_000_000
    cluster = new_cluster("--sites=arden,brisk", "--rtt=10", f"--space-limit={limit}B")
    names = ["open", "a", "b", "c"]
    for name in names[1:]:
        place(cluster, name, "arden,brisk", "--separate")
    cluster.admin("cap", "arden", "brisk", str(rate * 8 // 10**6))

    def sent():
        return int(re.search(r"arden -> brisk: (\d+)", cluster.dev("status"))[1])

    sessions, written = [cluster.connect("arden", name) for name in names], 0
    with pytest.raises(plait.NoSpaceError):
        for written in range(4000):
            sessions[written % 4].put(f"{written}", noise(64 << 10, written))
    assert 0.7 * limit < written * (64 << 10) < 3 * limit / 2

    def held():
        return sorted(node["held_bytes"] for node in cluster.status("arden")["nodes"])

    # Writes end once two nodes have only their reserve of an eighth left. The third may hold nothing.
    eventually(lambda: held()[1] > 0.8 * limit, "two nodes to be full")
    assert held()[2] <= limit
    assert 2 * written * (64 << 10) > 0.9 * sum(held()), "the nodes count more than two copies"
    began, before = time.monotonic(), sent()
    eventually(lambda: sent() - before > 8 * rate)
    assert time.monotonic() - began > 6


def test_nodes_are_replaced_and_sites_retired_with_their_placed_containers(own):
    place(own, "load", "arden")
    with Load(own, ["arden"]) as load:
        own.dev("add", "arden", "--nodes=2")
        own.admin("apply")
        for node in "arden-0", "arden-1":
            own.admin("drain", node, "--wait")
            eventually(lambda node=node: own.admin("remove", node, "--yes", code=None).returncode == 0)
    assert re.search(b"in load: no other site keeps", own.admin("retire", "arden", "--yes", code=1).stderr)
    place(own, "load", "arden,corvel", "--wait")
    own.admin("retire", "arden", "--yes")
    assert own.connect("corvel", "load").get_many(load.written) == list(load.written.values())


@pytest.mark.parametrize("gateways", [0, 2])
def test_a_small_site_keeps_only_what_is_placed_there_and_fits(new_cluster, gateways):
    cluster = new_cluster("--sites=arden,brisk", "--rtt=10", f"--gateways={gateways}")
    place(cluster, "large", "arden", "--separate")
    place(cluster, "small", "arden")
    for name, size in ("open", 30 << 20), ("large", 30 << 20), ("small", 1 << 20):
        cluster.run("arden", "put", "-", f"{name}/{name.upper()}-FILE", input=noise(size))
    add = ["dev", "add", cluster.dir, "dun", "--space-limit=16MiB", f"--gateways={gateways}"]
    assert b"--placed-only" in run(*add, code=1).stderr
    run(*add, "--placed-only")
    eventually(lambda: cluster.status("arden")["topology_version"] == 6, "the site to join")
    assert b"has room for" in place(cluster, "large", "arden,dun", code=1).stderr
    place(cluster, "small", "arden,dun", "--wait")

    assert cluster.run("dun", "cat", "small/SMALL-FILE").stdout == noise(1 << 20)
    token = cluster.run("dun", "put", "--flush", "--token", "-", "small/b", input=b"b").stdout.strip()
    token = cluster.run("arden", "put", "--after", token, "--token", "-", "open/b").stdout.strip()
    assert cluster.run("dun", "cat", "--after", token, "small/b").stdout == b"b"
    assert b"arden, brisk" in cluster.run("dun", "ls", "open", code=1).stderr
    assert on_disk(cluster, "dun", b"OPEN-FILE", b"LARGE-FILE", b"SMALL-FILE") == {b"SMALL-FILE"}
    run("credential", cluster.dir, "dun", "kim", "--read=small")
    assert b"all 9 nodes" in cluster.admin("revoke", "kim").stdout
    assert b"revoked" in cluster.run("dun.kim", "ls", "small", code=1).stderr
    for site in "arden", "brisk", "dun":
        cluster.run(site, "health", "--strict", f"--wait={PATIENCE}")
        eventually(lambda site=site: cluster.status(site)["caught_up"])
    cluster.admin("retire", "dun", "--yes")
    assert cluster.run("arden", "cat", "small/b").stdout == b"b"


def test_a_site_whose_disks_are_too_small_cannot_join_by_starting(new_cluster):
    cluster = new_cluster("--sites=arden", "--rtt=10")
    cluster.run("arden", "put", "-", "open/large", input=noise(30 << 20))
    # Nothing is checked while the cluster is down, and only a real deployment's nodes keep their own files.
    cluster.down()
    files = {file: file.read_text() for file in cluster.dir.glob("arden-*/topology.toml")}
    cluster.dev("add", "dun", "--space-limit=16MiB")
    for file, text in files.items():
        file.write_text(text)
        cluster.dev("start", file.parent.name)
    eventually(lambda: on_disk(cluster, "arden", b"may be too small"), "a node to refuse the site")
    cluster.run("arden", "health", f"--wait={PATIENCE}")
    assert b"dun has room for" in cluster.admin("apply", code=1).stderr
    assert cluster.status("arden")["topology_version"] == 1


def test_the_copies_of_a_node_that_was_down_when_its_site_was_taken_away_are_reported(new_cluster):
    cluster = new_cluster("--sites=arden,brisk", "--nodes=3", "--rtt=10")
    place(cluster, "genomes", "arden,brisk")
    cluster.run("arden", "put", "--flush", "-", "genomes/a")
    cluster.run("brisk", "health", "--strict", f"--wait={PATIENCE}")
    cluster.kill("brisk-2")
    place(cluster, "genomes", "arden")
    cluster.dev("start", "brisk-2")
    eventually(lambda: b"old copies of: genomes" in cluster.run("brisk", "health", code=None).stdout)
    eventually(lambda: b"OLD COPIES" in cluster.run("brisk", "status").stdout)
    place(cluster, "genomes", "arden", "--delete-old-copies=brisk", "--yes")
    cluster.run("brisk", "health", "--strict", f"--wait={PATIENCE}")


def test_a_site_that_is_taken_away_keeps_no_name_from_within_the_container(new_cluster):
    cluster = new_cluster("--sites", "arden,brisk", "--nodes", "2")
    place(cluster, "test", "arden,brisk")
    with cluster.connect("brisk") as session:
        session.put("PATIENT", b"")
        session.create_snapshot("SECRET")
        session.flush(PATIENCE)
    cluster.admin("clear-history", "test/PATIENT", "--yes")
    place(cluster, "test", "arden")
    eventually(
        lambda: not list(cluster.dir.glob("brisk-*/data/placed/*/lanes")), "Brisk to delete its copies"
    )
    lines = b'"event":"snapshot"', b"history"
    eventually(lambda: on_disk(cluster, "brisk", *lines) == set(lines), "the audit log")
    eventually(lambda: not on_disk(cluster, "brisk", b"SECRET", b"PATIENT"), "the names to go")
