"""History: earlier states outlast the retention window, can be restored, and give way to full disks."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta, timezone

import plait
import pytest
from conftest import running
from harness import eventually, noise, run
from mounts import mounted, opened
from test_lost import apart, await_freeing, freed

SITES = ("arden", "brisk")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ("--sites=arden,brisk", "--retention=1s", "--history=1h")
    with running(tmp_path_factory.mktemp("two"), *options) as cluster:
        run("admin", "history", cluster.dir, "scratch", "0")
        yield cluster


def now():
    time.sleep(0.05)
    moment = datetime.now(UTC).isoformat()
    time.sleep(0.05)
    return moment


def lines(cluster, site, *args):
    return [json.loads(line) for line in cluster.run(site, *args, "--json").stdout.splitlines()]


def await_a_sweep(cluster):
    """Returns once both sites have freed what a container without history has deleted since."""
    before = {site: freed(cluster, site) for site in SITES}
    with cluster.connect("arden", "scratch") as session:
        session.put("f", data := os.urandom(4 << 20))
        session.delete("f")
    for site, since in before.items():
        await_freeing(cluster, site, since, data)


def tree(session):
    files = list(session.list("", recursive=True))
    return [(it.path, it.kind, it.mode, it.meta, it.is_dir or it.mtime_ns) for it in files], [
        session.readlink(it.path) if it.is_symlink else session.get(it.path) for it in files if not it.is_dir
    ]


def test_a_recursive_delete_is_undone_at_another_site_with_a_node_down(cluster, container):
    with cluster.connect("arden", container) as session:
        session.put_many((f"run/{n % 7}/{n}", noise(999, n)) for n in range(700))
        session.put("run/big", noise(9 << 20), mode=0o600, meta={"sample": "é"})
        session.mkdir("run/empty", mode=0o700)
        session.symlink("big", "run/link")
        session.append("run/0/0", b"more")
        session.rename("run/1/1", "run/renamed")
        before, then = tree(session), now()
    cluster.run("arden", "rm", "-r", "--flush", f"{container}/run")
    await_a_sweep(cluster)
    cluster.dev("stop", "brisk-1", "--kill")
    try:
        assert lines(cluster, "brisk", "history", f"{container}/run")[-1]["change"] == "delete"
        cluster.run("brisk", "restore", f"{container}/run", "--at", then)
        with cluster.connect("brisk", container) as session:
            assert (tree(session) == before) is True
    finally:
        cluster.dev("start", "brisk-1")


def test_each_change_is_listed_and_gives_its_state(cluster, container, tmp_path):
    run("credential", cluster.dir, "brisk", "kim", "--output", tmp_path / "kim", "--write", container)
    with cluster.connect("arden", container) as session:
        session.put("d/f", b"one")
        session.append("d/f", b" two")
        token = session.token()
    with plait.connect(tmp_path / "kim", container, token) as session:
        session.put("tmp", b"three")
        session.rename("tmp", "d/f")
        session.write_at("d/f", 0, b"T")
        assert (session.last_change("d/f").user, session.last_change("d")) == ("kim", None)
        session.delete("d/f")
        session.flush()
    await_a_sweep(cluster)
    name = f"{container}/d/f"
    changes = lines(cluster, "arden", "history", name)
    assert changes == lines(cluster, "brisk", "history", name)
    assert [(it["change"], it["user"], it["site"]) for it in changes] == [
        *((change, "dev", "arden") for change in ("put", "append")),
        *((change, "kim", "brisk") for change in ("rename", "write", "delete")),
    ]
    for change, data in zip(changes, [b"one", b"one two", b"three", b"Three"], strict=False):
        at = ("--at", change["time"])
        assert [cluster.run(site, "cat", name, *at).stdout for site in SITES] == [data, data]
        [stat] = lines(cluster, "arden", "stat", name, *at)
        assert (stat["size"], stat["user"], stat["site"]) == (len(data), change["user"], change["site"])
        assert cluster.run("arden", "ls", "-r", container, *at).stdout == b"d/f\n"
    assert b"no such file" in cluster.run("arden", "cat", name, "--at", changes[-1]["time"], code=1).stderr
    at = ("--at", changes[1]["time"])
    cluster.run("brisk", "cp", "-r", f"plait://{container}/d", tmp_path / "copy", *at)
    cluster.run("brisk", "cp", f"plait://{name}", f"plait://{container}/again", *at)
    assert (
        (tmp_path / "copy/f").read_bytes()
        == cluster.run("brisk", "cat", f"{container}/again").stdout
        == b"one two"
    )
    with mounted(cluster, "brisk", container, tmp_path / "mount", *at) as top:
        assert (os.listdir(top), (top / "d/f").read_bytes()) == (["d"], b"one two")
        with pytest.raises(OSError, match="Read-only"):
            (top / "new").touch()
    assert lines(cluster, "arden", "conflicts", container) == []
    assert b"denied" in run("--config", tmp_path / "kim", "history", "scratch", code=1).stderr


def test_a_restore_replaces_only_on_request_and_removes_nothing(cluster, container):
    with cluster.connect("arden", container) as session:
        session.put_many({"same": b"1", "changed": b"2", "gone": b"3", "file": b"4", "dir/f": b"5"})
        then = now()
        session.delete_many(["gone", "file", "dir/f"])
        session.put_many({"changed": b"new", "added": b"6", "file/f": b"7", "dir": b"8"})
        names = ["same", "changed", "gone", "added", "file/f", "dir"]
        with pytest.raises(plait.InvalidError, match="below a file"):
            session.restore("", then)
        assert session.get_many(names) == [b"1", b"new", b"3", b"6", b"7", b"8"]
        assert session.restore("changed", then) == (0, 1)
        with pytest.raises(plait.Error):
            session.restore("", then, overwrite=True)
        assert session.get_many(names) == [b"1", b"2", b"3", b"6", b"7", b"8"]
        assert len(session.history("same")) == 1
        with pytest.raises(FileNotFoundError):
            session.restore("added", then)


def test_a_mounts_rewrites_and_hard_links_come_back(cluster, container, tmp_path):
    data = noise(3 << 20)
    with mounted(cluster, "arden", container, tmp_path / "mount") as top:
        (top / "a").write_bytes(data)
        os.link(top / "a", top / "b")
        (top / "c").write_bytes(data)
    then = now()
    with mounted(cluster, "arden", container, tmp_path / "again") as top:
        (top / "c").write_bytes(b"half")
        (top / "a").unlink()
        (top / "b").unlink()
    await_a_sweep(cluster)
    with mounted(cluster, "brisk", container, tmp_path / "past", "--at", then) as top:
        assert [(top / name).read_bytes() == data for name in "abc"] == [True] * 3
    cluster.run("arden", "restore", container, "--at", then, "--overwrite")
    with mounted(cluster, "arden", container, tmp_path / "restored") as top:
        with open(top / "a", "ab") as file:
            file.write(b"!")
        assert [(top / name).read_bytes().removeprefix(data)[:9] for name in "abc"] == [b"!", b"!", b""]


def test_times_and_mistakes(cluster, container):
    with cluster.connect("arden", container) as session:
        session.put("f", b"old")
        moment = datetime.fromisoformat(now())
        session.put("f", b"new")
        abroad = moment.astimezone(timezone(timedelta(hours=-5))).isoformat()
        for when in [moment, moment.timestamp(), abroad, session.history("f")[0]]:
            with session.at(when) as past:
                assert past.get("f") == b"old"
        with session.at(moment) as past:
            if (child := os.fork()) == 0:
                os._exit(past.get("f") != b"old")
            assert os.waitpid(child, 0)[1] == 0
            with pytest.raises(plait.DeniedError, match="read-only"):
                past.put("f", b"")
        with session.at("2min ago") as past:
            assert not past.exists("f")
        for when in ["yesterday", "2027-01-08", float("nan"), time.time_ns(), None]:
            with pytest.raises((plait.InvalidError, plait.ArgumentTypeError)):
                session.at(when)
    assert b"--at" in cluster.run("arden", "restore", container, code=2).stderr
    assert b"no site" in cluster.run("arden", "ls", container, "--at=now", "--side=x", code=1).stderr
    assert b"no such" in cluster.run("arden", "history", f"{container}/none", code=1).stderr


def test_a_prompt_overwrite_is_a_possible_conflict_and_no_certain_one(cluster, container):
    with cluster.connect("arden", container) as arden, cluster.connect("brisk", container) as brisk:

        def overwrite_promptly():
            path = f"f{time.time_ns()}"
            arden.put(path, b"earlier")
            arden.put("marker", b"")
            brisk.wait_for(arden.token())
            brisk.put(path, b"later")
            brisk.publish()
            return {it.path: it for it in brisk.conflicts(possible=True)}.get(path)

        found = eventually(overwrite_promptly, "an overwrite within two seconds")
        assert brisk.conflicts() == lines(cluster, "brisk", "conflicts", container) == []
    assert (found.possible, [side.site for side in found.sides]) == (True, ["arden", "brisk"])
    listed = lines(cluster, "brisk", "conflicts", container, "--possible")
    assert {it["path"]: it["possible"] for it in listed}[found.path]
    table = cluster.run("brisk", "conflicts", container).stdout.decode()
    assert table.startswith("Possible conflicts") and found.path in table


def test_conflicts_are_listed_and_each_side_can_be_read(cluster, container, tmp_path):
    def write(site, pages):
        with (
            mounted(cluster, site, container, tmp_path / f"{site}{len(pages)}") as top,
            opened(top / "db") as file,
        ):
            for number, text in pages.items():
                os.pwrite(file, text.encode(), 5 * number)
                os.fsync(file)

    write("arden", dict.fromkeys(range(3), "....."))
    cluster.run("arden", "flush", container)
    with cluster.connect("arden", container) as arden, cluster.connect("brisk", container) as brisk:
        for turn, (first, second) in enumerate([(arden, brisk), (brisk, arden)] * 5):
            first.put("in-turn", b"%d" % turn)
            second.wait_for(first.token())
        with apart(cluster):
            for session in (arden, brisk):
                site = session.site
                write(site, {0: site, 1 + SITES.index(site): site})
                session.put_many({"both": site.encode(), site: b"alone", f"{site}.tmp/{site}": b""})
                session.append("log", site.encode())
                session.append("both", b"!")
                session.mkdir("made")
                session.rename(f"{site}.tmp", "result")
            arden.append("both", b"?")
        arden.wait_for(brisk.token())
        brisk.wait_for(arden.token())
        await_a_sweep(cluster)
        found = {it.path: it.sides for it in arden.conflicts()}
        assert set(found) == {"both", "db", "result"}
        for side in found["db"]:
            with arden.at(side, side.site) as past:
                assert past.get("db") == {"arden": b"ardenarden.....", "brisk": b"brisk.....brisk"}[side.site]
    for site in SITES:
        both = lines(cluster, site, "conflicts", container)[0]
        sides = [("--at", it["time"], "--side", it["site"]) for it in both["sides"]]
        versions = [cluster.run(site, "cat", f"{container}/both", *side) for side in sides]
        assert [it.stdout for it in versions] == [b"arden!?", b"brisk!"]
        assert cluster.status(site)["conflicts_in"][container] == 3
        assert b"CONFLICTS" in cluster.run(site, "status").stdout


def test_a_restore_spares_a_file_that_is_made_meanwhile(cluster, container):
    with cluster.connect("arden", container) as session, ThreadPoolExecutor() as pool:
        session.put_many({f"t/{number:05}": b"old" for number in range(20_000)})
        then = now()
        session.delete("t", recursive=True)
        session.publish()
        restore = pool.submit(cluster.run, "arden", "restore", f"{container}/t", "--at", then)
        while not (session.exists("t") or restore.done()):
            pass
        session.put("t/19999", b"new")
        restore.result()
        session.wait_for(session.site_token())
        assert session.get("t/19999") == b"new"


def test_an_administrator_clears_one_path(cluster, container):
    with cluster.connect("arden", container) as session:
        session.put_many({"d/secret/f": (data := noise(8 << 20, container)), "d/other/f": b"kept"})
        then = now()
        session.delete("d", recursive=True)
        await_a_sweep(cluster)
        before = freed(cluster, "brisk")
        run("admin", "clear-history", cluster.dir, f"{container}/d/secret", "--yes")
        await_freeing(cluster, "brisk", before, data)
        eventually(lambda: session.history("d/secret") == [])
        for path in ("d/secret/f", "d"):
            with pytest.raises(plait.ExpiredError, match="was cleared"):
                session.restore(path, then)
        assert (session.restore("d/other", then), session.get("d/other/f")) == ((1, 0), b"kept")
    assert run("admin", "history", cluster.dir).stdout == b"scratch\t0s\n"


def test_history_ends_with_its_length(cluster, container):
    run("admin", "history", cluster.dir, container, "3s")
    with cluster.connect("arden", container) as session:
        session.put("f", data := noise(8 << 20, container))
        then, before, began = now(), freed(cluster, "brisk"), time.monotonic()
        session.delete("f")
    await_freeing(cluster, "brisk", before, data)
    assert time.monotonic() - began > 4
    assert b"goes back only to" in cluster.run("brisk", "restore", container, "--at", then, code=1).stderr
    run("admin", "history", cluster.dir, container, "default")


def test_the_largest_history_gives_way_and_no_write_fails(new_cluster):
    options = ("--sites=arden,brisk", "--nodes=2", "--space-limit=96MiB", "--retention=1s", "--history=1h")
    cluster = new_cluster(*options)
    with cluster.connect("arden", "small") as small, cluster.connect("arden", "big") as big:
        small.put("f", noise(1 << 20))
        then = now()
        small.delete("f")
        for version in range(50):
            big.put("f", noise(3 << 20, version))
            big.flush()
            time.sleep(0.2)
        eventually(lambda: cluster.status("arden")["floor"]["in_window_bytes"] == 0)
        with big.at(big.history("f")[-2]) as past:
            assert (past.get("f") == noise(3 << 20, 48)) is True
        with pytest.raises(plait.ExpiredError):
            big.at(then)
        assert small.restore("f", then) == (1, 0)
        assert cluster.status("arden")["floor"]["history_bytes"] > 20 << 20
        big.put("all-the-room", noise(64 << 20))
        big.flush()
