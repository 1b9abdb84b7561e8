"""Sessions carry on when nodes die, and a cluster that is killed keeps what it acknowledged."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import plait
import pytest
from harness import PATIENCE, SITES, Load, eventually, noise, paths, take

# PLAIT_TEST_RENAMED_FILES=1000000 tests the size that is promised.
RENAMED_FILES = int(os.environ.get("PLAIT_TEST_RENAMED_FILES", 30_000))


def test_writes_watches_and_follows_outlive_each_node(new_cluster):
    cluster = new_cluster("--sites=arden,brisk", "--rtt=20")
    writer, reader = cluster.connect("arden"), cluster.connect("arden")
    watch, follower = reader.watch("w", PATIENCE), reader.follow("log", PATIENCE)
    with Load(cluster, ["arden"]) as load:
        for node in cluster.nodes("arden"):
            for step in "before", "without":
                writer.put(name := f"w/{step}-{node}", b"")
                writer.append("log", line := f"{name}\n".encode())
                assert next(watch).path == name
                assert take(follower, len(line)) == line
                cluster.kill(node) if step == "before" else cluster.dev("start", node)
    assert follower.restarts == 0
    load.verify(cluster.connect("brisk", "load"))


def test_a_large_write_outlives_each_node(new_cluster):
    cluster = new_cluster("--sites=arden")
    session, parts = cluster.connect("arden"), []
    with session.writer("big") as writer:
        for node in cluster.nodes():
            parts.append(noise(6 << 20, node))
            writer.write(parts[-1])
            cluster.kill(node)
            writer.write(parts[-1])
            cluster.dev("start", node)
    assert session.get("big") == b"".join(part * 2 for part in parts)


@pytest.mark.parametrize("how", ["killed", "stopped"])
def test_a_restarted_cluster_has_all_that_it_acknowledged(new_cluster, how):
    cluster = new_cluster()
    files = {f"{site}/{number}": noise(4000, f"{site}{number}") for site in SITES for number in range(500)}
    for site in SITES:
        cluster.connect(site).put_many(item for item in files.items() if item[0].startswith(site))
    cluster.end_sessions()
    cluster.kill(*cluster.nodes()) if how == "killed" else cluster.dev("down")
    cluster.dev("up")
    for session in map(cluster.connect, SITES):
        eventually(lambda session=session: session.exists("arden/0"), "the container")
        eventually(lambda session=session: paths(session.list(recursive=True)) == sorted(files), "every file")
        assert session.get_many(files) == list(files.values())


def test_a_large_rename_shows_whole_at_another_site_through_the_loss_of_a_node(new_cluster):
    cluster = new_cluster("--sites=arden,brisk", "--rtt=20")
    writer, names = cluster.connect("arden"), [f"{number:07}" for number in range(RENAMED_FILES)]
    writer.put_many((f"old/{name}", name.encode()) for name in names)
    reader = cluster.connect("brisk", after=writer.token())
    sample = names[:: len(names) // 20] + names[-1:]
    probes = [f"{folder}/{name}" for folder in ("old", "new") for name in sample]
    there, gone = [name.encode() for name in sample], [None] * len(sample)
    with ThreadPoolExecutor() as pool:
        renaming = pool.submit(writer.rename, "old", "new")
        cluster.kill("arden-0")
        while (seen := reader.get_many(probes)) != gone + there:
            assert seen == there + gone
            if renaming.done():
                renaming.result()
                reader.wait_for(writer.token(), PATIENCE)
                assert reader.get_many(probes) == gone + there
    assert paths(reader.list(recursive=True)) == [f"new/{name}" for name in names]


def test_calls_fail_while_the_site_is_down_and_work_again_afterwards(new_cluster):
    cluster = new_cluster("--sites=arden")
    session = cluster.connect("arden", timeout=5)
    session.put("f", b"1")
    cluster.kill(*cluster.nodes())
    with pytest.raises(plait.UnavailableError):
        session.put("f", b"2")
    with pytest.raises(plait.UnavailableError):
        cluster.connect("arden", timeout=0.5)
    assert b"unavailable" in cluster.run("arden", "ls", "--timeout=1", "test", code=1).stderr
    cluster.dev("up")
    session.append("f", b"3")
    assert cluster.connect("arden", after=session.token()).get("f") in (b"13", b"23")


# Each call waits for a site that is frozen, with no time-out, until SIGINT arrives.
INTERRUPTED_CALLS = """
import os, signal, sys, threading, plait
config, local, *pids = sys.argv[1:]
signal.signal(signal.SIGINT, signal.default_int_handler)
s, other = (plait.connect(config, "c", timeout=None) for _ in range(2))
other.put("f", b"1")
s.wait_for(token := other.token(), None)
view = s.view()
for pid in pids:
    os.kill(int(pid), signal.SIGSTOP)
for call in '''plait.connect(config, "c", timeout=None); s.get("f"); s.get_many(["f"]); s.stat("f")
    s.exists("f"); next(s.list()); next(s.chunks("f")); s.view(); view.get("f"); s.download("f", local)
    next(s.watch()); next(s.follow("f")); s.status(); s.put("g", b"1"); s.put_many([("h", b"")])
    s.append("g", b"2"); s.write_at("g", 2, b"3"); s.truncate("g", 4); s.delete("h"); s.mkdir("d")
    s.upload(config, "u"); s.rename("f", "r"); s.copy("g", "k"); s.token(); s.publish(); s.flush(None)
    other.put("o", b""); other.close()'''.replace("\\n", ";").split(";"):
    try:
        threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT]).start()
        eval(call.strip())
        sys.exit(f"{call} returned")
    except KeyboardInterrupt:
        pass
for pid in pids:
    os.kill(int(pid), signal.SIGCONT)
s.put("g", b"last")
print(s.get("g"))
"""


def as_in_a_terminal():
    signal.signal(signal.SIGINT, signal.SIG_DFL)


def test_every_call_and_command_can_be_interrupted_while_the_site_is_frozen(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden")
    pids = [cluster.pid(node) for node in cluster.nodes()]
    script = [
        sys.executable,
        "-c",
        INTERRUPTED_CALLS,
        cluster.config("arden"),
        tmp_path / "f",
        *map(str, pids),
    ]
    assert subprocess.run(script, stdout=subprocess.PIPE, timeout=PATIENCE).stdout == b"b'last'\n"

    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for command in (
        "put - c/f",
        "append - c/f",
        "cat c/f",
        "ls c",
        "rm c/f",
        "mv c/f c/g",
        "watch c",
        "status",
    ):
        with cluster.spawn("arden", *command.split(), "--timeout=1h", preexec_fn=as_in_a_terminal) as process:
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(0.5)
            process.send_signal(signal.SIGINT)
            assert process.wait(PATIENCE) != 0
