"""Threads, forks and signals."""

import itertools
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import plait
import pytest
from harness import PATIENCE, paths, take

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
FORK = multiprocessing.get_context("fork")


def in_children(count, work):
    children = [FORK.Process(target=work, args=[number], daemon=True) for number in range(count)]
    for child in children:
        child.start()
    for child in children:
        child.join(PATIENCE)
    assert [child.exitcode for child in children] == [0] * count


def test_a_process_reads_its_own_write_in_another_session(cluster, container, arden):
    other = cluster.connect("arden", container)
    for number in range(50):
        writer, reader = (arden, other) if number % 2 else (other, arden)
        writer.put("f", b"%d" % number)
        assert reader.get("f") == b"%d" % number


def test_no_session_is_behind_what_another_of_its_process_has_read(cluster, container, arden):
    sessions, stop = [cluster.connect("arden", container) for _ in range(4)], FORK.Event()
    arden.put("f", b"0")

    def count():
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            arden.put("f", b"%d" % number)

    (child := FORK.Process(target=count, daemon=True)).start()
    last, changes, turns = 0, 0, itertools.cycle(sessions)
    try:
        while changes < 200:
            found = int(next(turns).get("f"))
            assert found >= last and child.is_alive()
            last, changes = found, changes + (found > last)
    finally:
        stop.set()
        child.join(PATIENCE)


def test_sessions_at_two_sites_do_not_wait_for_each_other(new_cluster, container):
    own_cluster = new_cluster("--sites=arden,brisk")
    here, there = (own_cluster.connect(site, container) for site in ("arden", "brisk"))
    own_cluster.dev("partition", "brisk")
    here.put("f", b"")
    assert not there.exists("f")


def test_threads_share_a_session_and_an_iterator(arden):
    def work(thread):
        for number in range(100):
            arden.put(path := f"{thread:02}/{number:03}", path.encode())
            assert arden.get(path) == path.encode()

    with ThreadPoolExecutor(16) as pool:
        waiting = pool.submit(next, arden.watch("done", PATIENCE))
        list(pool.map(work, range(15)))
        shares = pool.map(paths, [arden.list(recursive=True)] * 4)
        assert sorted(path for share in shares for path in share) == paths(arden.list(recursive=True))
        arden.put("done", b"")
        assert waiting.result().path == "done"
    assert len(list(arden.list(recursive=True))) == 1501


def test_forked_children_are_new_sessions_that_inherit_the_view(arden):
    arden.put("f", b"old")
    view, listing = arden.view(), arden.watch()
    arden.put("f", b"from the parent")

    def child(number):
        assert (arden.get("f"), view.get("f")) == (b"from the parent", b"old")
        with pytest.raises(plait.ClosedError, match="fork"):
            next(listing)
        for line in range(20):
            arden.append("log", b"%d %d\n" % (number, line))
        if pid := os.fork():
            assert os.waitpid(pid, 0)[1] == 0
        else:
            os._exit(b"%d 19\n" % number not in arden.get("log"))
        arden.close()

    in_children(8, child)
    arden.put("after", b"the parent's session still works")
    lines = [b"%d %d\n" % (number, line) for number in range(8) for line in range(20)]
    log = take(arden.follow("log", PATIENCE), sum(map(len, lines)))
    assert sorted(log.splitlines(keepends=True)) == sorted(lines)


def test_forking_while_other_threads_are_in_calls(arden):
    stop = threading.Event()

    def busy(thread):
        while not stop.is_set():
            arden.put_many((f"busy/{thread}", b"x") for _ in range(20))
            arden.get(f"busy/{thread}")

    def child(number):
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda thread: arden.put(f"child/{number}/{thread}", b""), range(4)))
        assert len(list(arden.list(f"child/{number}"))) == 4

    with ThreadPoolExecutor(4) as pool:
        threads = [pool.submit(busy, thread) for thread in range(4)]
        try:
            for _ in range(10):
                in_children(4, child)
        finally:
            stop.set()
        assert [thread.result() for thread in threads] == [None] * 4


def python(cluster, container, script):
    opening = f"import os, plait, signal, sys, threading\ns = plait.connect(None, {container!r})\n"
    environment = {**os.environ, "PLAIT_CONFIG": str(cluster.config("arden"))}
    command = [sys.executable, "-W", "ignore:This process:DeprecationWarning", "-c", opening + script]
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=PATIENCE)
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout


def test_a_child_that_exits_normally_leaves_its_parent_alone(cluster, container):
    script = """
with s:
    s.put("f", b"1")
    follower = s.follow("f")
    if os.fork() == 0:
        sys.exit()
    assert os.wait()[1] == 0
    s.append("f", b"2")
    print(s.get("f"))
"""
    assert python(cluster, container, script) == "b'12'\n"


def test_a_worker_that_leaves_a_file_open_fails(arden):
    def leave_open(then):
        kept.append(file := arden.writer("f"))
        file.write(b"whole")
        then(file)

    kept, parents = [], arden.writer("the parent's")
    for then, code in [
        (lambda _: None, 1),
        (lambda _: os._exit(0), 1),
        (lambda _: os._exit(7), 7),
        (plait.Writer.discard, 0),
        (plait.Writer.close, 0),
    ]:
        worker = FORK.Process(target=leave_open, args=[then], daemon=True)
        worker.start()
        worker.join(PATIENCE)
        assert worker.exitcode == code
    parents.discard()


def test_the_interpreter_exits_while_a_daemon_thread_waits(cluster, container):
    script = (
        "threading.Thread(target=next, args=[s.watch('never')], daemon=True).start(); print(s.exists('f'))"
    )
    assert python(cluster, container, script) == "False\n"


@pytest.mark.parametrize(
    "call",
    ["next(s.watch('never'))", "next(s.follow('never'))", "s.put_many(iter(lambda: ('f', b''), None))"],
)
def test_ctrl_c_interrupts_a_call_and_the_session_goes_on(cluster, container, call):
    script = f"""
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
    {call}
except KeyboardInterrupt:
    s.put("f", b"after")
    print(s.get("f"))
"""
    assert python(cluster, container, script) == "b'after'\n"


@pytest.mark.parametrize(
    "save",
    [
        "s.put('checkpoint', b'x')",
        "s.copy('state', 'checkpoint')",
        "ThreadPoolExecutor(1).submit(s.put, 'checkpoint', b'x').result()",
    ],
)
def test_a_signal_handler_writes_during_a_rename(cluster, container, save):
    script = f"""
from concurrent.futures import ThreadPoolExecutor
s.put("state", b"x")
s.put_many((f"d/{{number}}", b"x") for number in range(20_000))
signal.signal(signal.SIGALRM, lambda *_: {save})
signal.setitimer(signal.ITIMER_REAL, 0.01)
s.rename("d", "e")
print(s.get("checkpoint"), len(list(s.list("e"))), s.exists("d"))
"""
    assert python(cluster, container, script) == "b'x' 20000 False\n"


def test_ctrl_c_ends_the_command_of_the_python_package(cluster, container, arden):
    arden.put("f", b"")
    command = [sys.executable, "-m", "plait", "--config", cluster.config("arden"), "watch", container]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    ) as process:
        assert process.stdout.readline() == b"write f\n"
        process.send_signal(signal.SIGINT)
        assert process.wait(PATIENCE) == -signal.SIGINT


def test_the_command_of_the_python_package_starts_nodes(tmp_path):
    (tmp_path / "plait.py").write_text("raise SystemExit('not the package')")

    def command(*args, input=b""):
        program = os.path.join(os.path.dirname(sys.executable), "plait")
        return subprocess.run(
            [program, *args], cwd=tmp_path, input=input, stdout=subprocess.PIPE, check=True
        ).stdout

    try:
        command("dev", "up", "dev", "--sites=arden")
        command("--config=dev/arden.toml", "put", "-", b"c/\xff", input=b"hello")
        assert command("--config=dev/arden.toml", "cat", b"c/\xff") == b"hello"
    finally:
        command("dev", "down", "dev")
