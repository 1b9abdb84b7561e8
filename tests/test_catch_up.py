"""`plait catch-up`, `plait run --catch-up` and `Session.catch_up`."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import plait
import pytest
from harness import PATIENCE, eventually, noise, run


def test_it_shows_what_every_site_has_acknowledged(arden, brisk, corvel):
    for number in range(10):
        arden.put("a", data := b"%d" % number)
        brisk.put("b", data)
        corvel.catch_up()
        assert corvel.get_many(["a", "b"]) == [data, data]


@pytest.mark.parametrize("options", [(), ("--no-read-leases",), ("--no-close-to-open",)])
def test_standing_mounts_show_it_too(arden, corvel, mount, options):
    top = mount("corvel", *options)
    for size in range(1, 16):
        arden.put("d/f", bytes(size))
        arden.put(f"d/{size}", b"")
        corvel.catch_up("arden")
        assert ((top / "d/f").stat().st_size, len(os.listdir(top / "d"))) == (size, size + 1)


def test_a_mount_that_stands_still_is_outwaited(cluster, container, arden, corvel, tmp_path):
    (top := tmp_path / "mount").mkdir()
    with cluster.spawn("corvel", "mount", container, top) as mount, contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, ["fusermount3", "-quz", top])
        eventually(lambda: os.path.ismount(top), "the mount")
        arden.put("f", b"old")
        corvel.catch_up()
        for size in range(4, 8):
            for _ in range(200):  # The kernel then keeps the attributes.
                (top / "f").stat()
            with ThreadPoolExecutor() as pool:
                mount.send_signal(signal.SIGSTOP)
                try:
                    time.sleep(size % 2 * 0.3)  # Its watch then has an answer that says nothing has changed.
                    arden.put("f", bytes(size))
                    corvel.catch_up()
                    looking = pool.submit((top / "f").stat)
                    wait([looking], 0.1)
                finally:
                    mount.send_signal(signal.SIGCONT)
                assert looking.result().st_size == size


def test_it_needs_only_the_right_to_read(cluster, container, arden, tmp_path):
    for name, readable in ("reader", container), ("stranger", "other"):
        run("credential", cluster.dir, "brisk", name, "--read", readable, "--output", tmp_path / name)
    arden.put("f", b"new")
    run("--config", tmp_path / "reader", "catch-up", container)
    assert run("--config", tmp_path / "reader", "cat", f"{container}/f").stdout == b"new"
    assert b"denied" in run("--config", tmp_path / "stranger", "catch-up", container, code=1).stderr


def test_bad_names_are_refused(cluster, container, arden):
    assert b'"nowhere"' in cluster.run("arden", "catch-up", container, "--from=nowhere", code=1).stderr
    cluster.run("arden", "catch-up", container, "--from=arden")
    arden.put("f", b"")
    arden.create_snapshot("s")
    with pytest.raises(plait.InvalidError):
        cluster.connect("arden", f"{container}@s").catch_up()


@pytest.mark.timed
def test_it_names_a_silent_site_and_run_then_runs_nothing(new_cluster, tmp_path):
    cluster = new_cluster("--nodes=2")
    (top := tmp_path / "mount").mkdir()
    step = ["c", top, "--", "sh", "-c", f"cat {top}/f > {tmp_path}/ran"]
    cluster.connect("brisk", "c").put("f", b"one")
    cluster.dev("partition", "brisk", "arden")
    cluster.run("arden", "catch-up", "c")  # Corvel passes the question on.
    cluster.dev("partition", "corvel")
    failure = cluster.run("arden", "catch-up", "c", "--timeout=2", code=1).stderr
    assert b"corvel" in failure and b"brisk" in failure
    cluster.dev("heal")
    cluster.dev("partition", "corvel")
    cluster.run("arden", "catch-up", "c", "--from=brisk")
    with pytest.raises(TimeoutError, match="corvel"):
        cluster.connect("arden", "c").catch_up(timeout=2)
    assert b"corvel" in cluster.run("arden", "run", "--catch-up", "--timeout=2", *step, code=125).stderr
    assert not (tmp_path / "ran").exists()
    cluster.dev("heal")
    cluster.connect("corvel", "c").put("f", b"two")
    cluster.run("arden", "run", "--catch-up", *step)
    assert (tmp_path / "ran").read_bytes() == b"two"


@pytest.mark.timed
def test_the_time_out_starts_again_while_data_arrives(new_cluster):
    cluster = new_cluster("--sites=arden,brisk", "--nodes=2", "--mbit=8")
    cluster.connect("arden", "c").put("f", data := noise(9_000_000))
    assert b"is arriving" in cluster.run("brisk", "catch-up", "c", "--timeout=5").stderr
    assert cluster.run("brisk", "cat", "c/f").stdout == data


def test_a_placed_container_waits_only_for_its_own_sites(new_cluster):
    cluster = new_cluster("--nodes=2")
    cluster.admin("place", "c", "--sites=brisk,corvel")
    cluster.dev("partition", "arden")
    brisk, corvel = (cluster.connect(site, "c") for site in ("brisk", "corvel"))
    brisk.put("f", b"new")
    corvel.catch_up(timeout=PATIENCE)
    assert corvel.get("f") == b"new"
    assert b"keeps the container" in cluster.run("corvel", "catch-up", "c", "--from=arden", code=1).stderr
