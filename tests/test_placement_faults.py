"""Under faults, a placed container keeps the promises, and no trace of it reaches another site."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time

import plait
import pytest
from harness import BINARY, PATIENCE, SITES, eventually, noise, paths, run
from wiretap import Wiretap, on_disk

# It does not compress, so any part of it can be searched for.
LARGE = noise(1 << 20)


@pytest.fixture
def cluster(new_cluster):
    return new_cluster("--rtt=10", "--retention=2s", "--repair-after=5s")


@pytest.fixture
def corvel(cluster):
    cluster.down()
    with contextlib.closing(Wiretap(cluster, "corvel", 2)) as tap:
        cluster.dev("up")
        yield tap


def place(cluster, containers, **expected):
    return cluster.admin("place", containers, "--sites=arden,brisk", **expected)


def start(cluster, *nodes):
    for node in nodes:
        cluster.dev("start", node)


@contextlib.contextmanager
def restored_afterwards(cluster, site, folder):
    """The site comes back cut off, with the disks and the topology files that it had before the block."""
    cluster.kill(*(nodes := cluster.nodes(site)))
    for node in nodes:
        shutil.copytree(cluster.dir / node, folder / node, ignore=shutil.ignore_patterns("pid", "log"))
    cluster.dev("up")
    yield
    cluster.destroy(*nodes)
    shutil.copytree(folder, cluster.dir, dirs_exist_ok=True)
    cluster.dev("partition", site)
    start(cluster, *nodes)


def test_a_site_restored_to_before_the_placement_ships_none_of_what_it_takes(cluster, corvel, tmp_path):
    with restored_afterwards(cluster, "arden", tmp_path):
        place(cluster, "genomes")
        (survivor := cluster.connect("arden", "genomes", timeout=5)).put("SECRET-flushed", b"flushed")
        survivor.flush(PATIENCE)
    with pytest.raises(plait.UnavailableError):
        survivor.put("SECRET-survivor", b"")
    survivor.abort()

    # Several of each, so that they share nodes and batches.
    secret, public = ([cluster.connect("arden", it) for _ in range(4)] for it in ("genomes", "open"))
    for number in range(4):
        secret[number].put_many({f"SECRET-dir/{number}": b"SECRET bytes"})
        public[number].put(f"PUBLIC/{number}", b"PUBLIC")
    secret[0].put("SECRET-large", LARGE)
    public[0].put("large", noise(1 << 20, 1))
    cluster.dev("heal")

    with plait.connect(cluster.config("corvel"), "open", early=True) as early:
        for session in public:
            early.wait_for(session.token(), PATIENCE)
            session.flush(PATIENCE)
        assert len(paths(early.list("PUBLIC"))) == 4
        assert early.get("large") == noise(1 << 20, 1)
    with pytest.raises(plait.FlushError, match="plait lost genomes"):
        secret[0].flush(PATIENCE)
    for site in SITES:
        eventually(lambda site=site: cluster.status(site)["caught_up"])
    eventually(lambda: cluster.status("arden")["misplaced"] == ["genomes"])

    session = cluster.connect("arden", "genomes")
    assert paths(session.list()) == ["SECRET-flushed"]
    lost = {write.path: session.get_lost(write) for write in session.lost()}
    assert lost == {"SECRET-large": LARGE} | {f"SECRET-dir/{number}": b"SECRET bytes" for number in range(4)}
    cluster.run("arden", "lost", "genomes", "--dismiss-all")
    assert not list(session.lost())

    # A site that starts afresh is sent the same batches again, thinned or from another holder.
    cluster.destroy(*cluster.nodes("corvel"))
    cluster.dev("up")
    assert cluster.connect("corvel", "open").get("large") == noise(1 << 20, 1)
    eventually(lambda: cluster.status("corvel")["caught_up"])
    corvel.check(b"PUBLIC", b"SECRET", *(LARGE[at:][:16] for at in range(0, len(LARGE), 100_000)))


def test_an_outside_site_that_was_restored_keeps_what_it_takes_for_plait_lost(cluster, tmp_path):
    with restored_afterwards(cluster, "corvel", tmp_path):
        place(cluster, "genomes")
    cluster.connect("corvel", "genomes").put("a", b"taken")
    cluster.admin("vouch", "corvel")
    assert b"placed at arden, brisk" in cluster.run("corvel", "cat", "genomes/a", code=1).stderr
    listed = eventually(lambda: cluster.run("corvel", "lost", "genomes", code=None).stdout)
    write = listed.splitlines()[1].split()[0]
    assert cluster.run("corvel", "lost", "genomes", "--get", write, "-").stdout == b"taken"


def test_a_misplaced_delete_is_listed_until_it_is_dismissed(cluster, tmp_path):
    with restored_afterwards(cluster, "arden", tmp_path):
        place(cluster, "genomes")
        cluster.run("brisk", "put", "--flush", "-", "genomes/withdrawn")
    cluster.connect("arden", "genomes").delete("withdrawn")
    cluster.dev("heal")
    eventually(lambda: cluster.status("arden")["misplaced"] == ["genomes"])
    session = cluster.connect("arden", "genomes")
    [write] = session.lost()
    assert (write.path, write.form) == ("withdrawn", "delete")
    session.dismiss_lost(write)
    eventually(lambda: not session.lost())


def test_a_site_restored_to_before_it_was_taken_away_keeps_what_it_takes_for_plait_lost(
    cluster, corvel, tmp_path
):
    cluster.admin("place", "genomes", "--sites=arden,brisk,corvel")
    cluster.run(
        "corvel", "wait", cluster.run("arden", "put", "--token", "-", "genomes/EARLIER").stdout.strip()
    )
    with restored_afterwards(cluster, "corvel", tmp_path):
        place(cluster, "genomes")
        cluster.run("arden", "put", "--flush", "-", "genomes/SECRET")
        # The backup may be from just before Corvel stored what Arden had published. Make it so.
        for file in tmp_path.glob("corvel-*/data/placed/*/elsewhere*"):
            file.unlink()
    cluster.connect("corvel", "genomes").put("taken", b"bytes")
    cluster.dev("heal")
    eventually(lambda: b"OLD COPIES" in cluster.run("corvel", "status").stdout)
    assert b"placed at arden, brisk" in cluster.run("corvel", "cat", "genomes/EARLIER", code=1).stderr
    [write] = eventually(lambda: cluster.run("corvel", "lost", "genomes", code=None).stdout).splitlines()[1:]
    assert cluster.run("corvel", "lost", "genomes", "--get", write.split()[0], "-").stdout == b"bytes"
    corvel.check(b"EARLIER", b"SECRET")
    cluster.admin("place", "genomes", "--sites=arden,brisk", "--delete-old-copies=corvel", "--yes")
    eventually(lambda: not on_disk(cluster, "corvel", b"EARLIER"), "Corvel to delete its copies")


def test_two_restored_sites_exchange_nothing_until_they_have_the_present_placement(cluster, corvel, tmp_path):
    cluster.admin("place", "reduced", "--sites=arden,brisk,corvel")
    cluster.admin("place", "alone", "--sites=arden")
    cluster.run("arden", "put", "-", "alone/a", input=b"a")
    run("credential", cluster.dir, "arden", "kim", "--read=alone")
    with (
        restored_afterwards(cluster, "arden", tmp_path / "arden"),
        restored_afterwards(cluster, "corvel", tmp_path / "corvel"),
    ):
        place(cluster, "reduced")
        place(cluster, "genomes")
        cluster.admin("revoke", "kim")
    cluster.kill(*cluster.nodes("brisk"))
    cluster.dev("heal")
    sessions = [cluster.connect("arden", it) for it in ("reduced", "genomes")]
    for session in sessions:
        session.put("SECRET", b"SECRET")
        with pytest.raises(plait.FlushError):
            session.flush(2)
    cluster.run("arden.kim", "cat", "--timeout=2", "alone/a", code=1)
    assert b"present placement" in cluster.run("arden", "health", code=1).stderr
    (public := cluster.connect("arden", "open")).put("PUBLIC", b"PUBLIC")

    start(cluster, *cluster.nodes("brisk"))
    cluster.run("corvel", "wait", public.token())
    sessions[0].flush(PATIENCE)
    assert cluster.run("arden", "cat", "alone/a").stdout == b"a"
    assert b"revoked" in cluster.run("arden.kim", "cat", "alone/a", code=1).stderr
    corvel.check(b"PUBLIC", b"SECRET")

    # Their disks are their own again, so a power cut costs no wait for Brisk.
    for site in ("arden", "brisk"):
        cluster.run(site, "health", "--strict", f"--wait={PATIENCE}")
    # Corvel's backup has brought back its old copies, and nothing else may be wrong with it.
    complaint = b"plait: corvel is unhealthy: keeps old copies of: genomes, reduced\n"
    eventually(lambda: cluster.run("corvel", "health", "--strict", code=None).stderr == complaint)
    cluster.kill(*(node for site in SITES for node in cluster.nodes(site)))
    start(cluster, *cluster.nodes("arden"), *cluster.nodes("corvel"))
    cluster.run("arden", "put", "--flush", "-", "open/later")


def test_two_sites_restored_to_before_the_first_placement_exchange_none_of_it(cluster, tmp_path):
    with (
        restored_afterwards(cluster, "arden", tmp_path / "arden"),
        restored_afterwards(cluster, "corvel", tmp_path / "corvel"),
    ):
        place(cluster, "genomes")
    cluster.kill(*cluster.nodes("brisk"))
    cluster.dev("heal")
    (session := cluster.connect("arden", "genomes")).put("SECRET", b"SECRET")
    with contextlib.suppress(plait.FlushError):
        session.flush(PATIENCE)
    assert not on_disk(cluster, "corvel", b"SECRET")


def test_a_site_that_a_killed_command_had_closed_keeps_its_copies_when_it_is_forced_away(cluster):
    place(cluster, "genomes")
    cluster.run("brisk", "put", "--flush", "-", "genomes/flushed")
    cluster.dev("partition", "brisk")
    cluster.run("brisk", "put", "-", "genomes/unflushed", input=b"ONLY COPY")

    # What the command leaves if it is killed between closing Brisk and checking that Arden has its writes.
    cluster.kill(*(nodes := cluster.nodes("brisk")))
    entry = '[[placement.site]]\nname = "brisk"\n'
    for file in cluster.dir.glob("brisk-*/topology.toml"):
        text = file.read_text()
        assert entry in text
        text = text.replace(entry, entry + 'state = "closed"\n')
        file.write_text(text.replace("version = 3\n", "version = 4\n"))
    start(cluster, *nodes)
    eventually(lambda: cluster.status("brisk")["topology_version"] == 4)
    cluster.kill(*nodes)
    file = cluster.dir / "topology.toml"
    file.write_text(file.read_text().replace("version = 3\n", "version = 5\n"))
    cluster.admin("apply")

    cluster.admin("place", "genomes", "--sites=arden", "--force")
    cluster.dev("heal")
    cluster.dev("up")
    assert on_disk(cluster, "brisk", b"ONLY COPY")
    eventually(lambda: b"unflushed" in cluster.run("brisk", "lost", "genomes", code=None).stdout)


def test_a_site_whose_topology_is_newer_and_lacks_the_placement_ships_none_of_it(cluster, corvel, tmp_path):
    with restored_afterwards(cluster, "arden", tmp_path):
        place(cluster, "genomes")
        for file in tmp_path.glob("*/topology.toml"):
            file.write_text(file.read_text().replace("version = 1\n", "version = 9\n"))
    (secret := cluster.connect("arden", "genomes")).put("SECRET", b"SECRET")
    (public := cluster.connect("arden", "open")).put("PUBLIC", b"PUBLIC")
    cluster.dev("heal")
    cluster.run("corvel", "wait", secret.token(), public.token())
    corvel.check(b"PUBLIC", b"SECRET")
    with pytest.raises(plait.FlushError):
        secret.flush(1)
    cluster.kill(*cluster.nodes("brisk"), *cluster.nodes("corvel"))
    start(cluster, *cluster.nodes("corvel"))
    assert cluster.connect("corvel", "open").exists("PUBLIC")
    start(cluster, *cluster.nodes("brisk"))
    assert b"lacks the placement" in cluster.admin("pull", code=1).stderr
    file = cluster.dir / "topology.toml"
    file.write_text(file.read_text().replace("version = 3\n", "version = 10\n"))
    cluster.admin("apply")
    eventually(lambda: b"SECRET" in cluster.run("arden", "lost", "genomes", code=None).stdout)


def test_an_operator_can_vouch_admit_and_declare_lost_in_a_placed_container(cluster):
    place(cluster, "genomes")
    run("credential", cluster.dir, "arden", "kim", "--write=genomes")
    cluster.kill(*(nodes := cluster.nodes("arden")))
    cluster.dev("partition", "arden")
    cluster.admin("revoke", "kim", code=1)
    start(cluster, *nodes)
    cluster.connect("arden.kim", "genomes").put("withheld", b"")
    assert b"NO VIEWS" in cluster.run("arden", "status").stdout
    cluster.admin("vouch", "arden")
    with pytest.raises(plait.NotFoundError, match="nothing has been written"):
        cluster.connect("arden", "genomes").list()
    cluster.dev("heal")
    [log] = eventually(lambda: cluster.status("arden")["unshown"])
    cluster.admin("admit", f"{log['lane']}:{log['log']}")
    eventually(lambda: b"withheld" in cluster.run("brisk", "ls", "genomes", code=None).stdout)

    # Brisk hears that Arden has published a file, and gets only a part of it.
    cluster.admin("cap", "arden", "brisk", "1")
    cluster.run("arden", "put", "-", "genomes/gone", input=noise(30 << 20))
    eventually(lambda: cluster.status("brisk")["links"][0]["lag_bytes"] > 20 << 20)
    cluster.destroy(*nodes)
    start(cluster, *nodes)
    for lane in {it["lane"] for it in eventually(lambda: cluster.status("brisk")["missing"])}:
        cluster.admin("declare-lost", lane, "--yes")
    eventually(lambda: not cluster.status("brisk")["missing"])
    assert "[[placement.lost]]" in (cluster.dir / "topology.toml").read_text()


def test_placing_needs_every_node_that_may_be_running(cluster):
    os.kill(cluster.pid("corvel-1"), signal.SIGSTOP)
    assert b"corvel-1 may be running" in place(cluster, "genomes", code=1).stderr
    cluster.kill("corvel-1", "arden-1")
    files = {file: file.read_text() for file in cluster.dir.glob("*-1/topology.toml")}
    place(cluster, "genomes")
    cluster.run("arden", "put", "-", "genomes/a", input=b"a")
    cluster.run("arden", "flush", "genomes")
    for file, text in files.items():
        file.write_text(text)
    start(cluster, "corvel-1", "arden-1")
    cluster.run("arden", "health", "--strict", f"--wait={PATIENCE}")
    cluster.kill("arden-0")
    cluster.run("arden", "put", "--flush", "-", "genomes/b")


def test_the_history_checker_passes_on_a_placed_container_beside_an_ordinary_one(cluster, corvel, tmp_path):
    runs = {1: SITES[:2], 2: SITES}
    place(cluster, "check-1,check-1-side,markers")
    markers = [cluster.connect(site, "markers") for site in runs[1]]

    def check(command, seed, *options):
        output = tmp_path / f"{seed}.{command}"
        return [
            "check",
            command,
            *map(cluster.config, runs[seed]),
            f"--output={output}",
            f"--seed={seed}",
            *options,
        ]

    def pause():
        for session in markers:
            session.put(f"SECRET-{time.time()}", b"SECRET")
        time.sleep(2)

    options = ["--seconds=600", "--rate=40", "--sessions=3"]
    recorders = [subprocess.Popen([BINARY, *check("record", seed, *options)]) for seed in runs]
    try:
        pause()
        # Corvel could relay between the two.
        cluster.dev("partition", "arden", "brisk")
        cluster.kill("arden-0", "corvel-0")
        pause()
        cluster.dev("heal")
        cluster.destroy("brisk-1")
        start(cluster, "arden-0", "corvel-0", "brisk-1")
        for site in SITES:
            cluster.run(site, "health", "--strict", f"--wait={PATIENCE}")
        os.kill(cluster.pid("arden-1"), signal.SIGSTOP)
        pause()
        os.kill(cluster.pid("arden-1"), signal.SIGCONT)
        cluster.kill(*cluster.nodes("brisk"))
        cluster.dev("up")
        pause()
    finally:
        for recorder in recorders:
            recorder.terminate()
        assert [recorder.wait(PATIENCE) for recorder in recorders] == [0, 0]
    for seed in runs:
        run(*check("final", seed))
        done = run("check", "verify", *tmp_path.glob(f"{seed}.*"), code=None)
        assert done.returncode == 0, done.stdout.decode()
        for rule in b"durable", b"flushed", b"causal", b"token", b"monotonic", b"converge":
            assert re.search(rb"^  %s +[1-9]\d* +0$" % rule, done.stdout, re.MULTILINE), done.stdout.decode()
    token = cluster.run("arden", "put", "--token", "-", "open/PUBLIC", input=b"PUBLIC").stdout.strip()
    cluster.run("corvel", "wait", token)
    # Every message and file that has any of the placed data names its lane.
    lanes = {bytes.fromhex(it.name)[::-1] for it in cluster.dir.glob("*/data/placed/*/lanes/" + "?" * 16)}
    assert len(lanes) > 4
    corvel.check(b"PUBLIC", b"SECRET", *lanes)
