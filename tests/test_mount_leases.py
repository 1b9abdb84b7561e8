"""What the kernel keeps under read leases is never behind a finished call, or behind a newer answer."""

import contextlib
import os
import signal
import stat
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PATIENCE, eventually, noise
from mounts import mounted, mounted_by_caller


@contextlib.contextmanager
def holder(cluster, container, folder):
    """A mount and its process."""
    folder.mkdir()
    with cluster.spawn("arden", "mount", container, folder, stderr=None) as process:
        try:
            eventually(lambda: os.path.ismount(folder))
            yield folder, process
        finally:
            process.send_signal(signal.SIGCONT)
            subprocess.run(["fusermount3", "-quz", folder])


def describe(top):
    """Also by the calls that the kernel answers alone."""

    def one(path):
        try:
            os.close(os.open(path, os.O_PATH | os.O_NOFOLLOW))
        except (FileNotFoundError, NotADirectoryError):
            return None
        found = os.lstat(path)
        if stat.S_ISDIR(found.st_mode):
            return found.st_mode, sorted(os.listdir(path))
        return found.st_mode, found.st_size, os.readlink(path) if path.is_symlink() else path.read_bytes()

    return [
        one(top / name) for name in ("d/e/f", "d/e/g", "d/e/link", "d/e/new", "d/e/empty", "d/e", "d", "x")
    ]


CHANGES = [
    "echo more >> d/e/f",
    "echo other > d/e/f",
    "truncate -s 1 d/e/f",
    "chmod 600 d/e/f",
    "chmod 700 d",
    "touch d/e/new",
    "mkdir d/e/new",
    "ln d/e/f d/e/new",
    "rm d/e/f",
    "rmdir d/e/empty",
    "mv d/e/g d/e/f",
    "mv d/e/f x",
    "ln -sfn g d/e/link",
    "mv d x",
    "mv d x; mkdir -p d/e/f",
]
SET_UP = "mkdir -p d/e/empty; echo f > d/e/f; echo longer > d/e/g; ln -s f d/e/link"


def test_each_change_shows_at_once_in_a_mount_that_keeps_names(mount):
    writer, reader = mount("arden"), mount("arden")
    for number in range(len(CHANGES)):
        (writer / str(number)).mkdir()
        subprocess.run(["sh", "-ec", SET_UP], cwd=writer / str(number), check=True)
    # No lease is granted on a directory that another mount has just changed.
    time.sleep(3)
    for number, change in enumerate(CHANGES):
        for _ in range(10):
            before = describe(reader / str(number))
        subprocess.run(["sh", "-ec", change], cwd=writer / str(number), check=True)
        assert before != describe(reader / str(number)) == describe(writer / str(number)), change


@pytest.mark.parametrize("source, target", [("d", "x"), ("d/e/f", "x")])
def test_names_that_a_rename_takes_along_stay_current(mount, source, target):
    mover, other = mount("arden"), mount("arden")
    subprocess.run(["sh", "-ec", SET_UP], cwd=mover, check=True)
    for _ in range(10):
        describe(mover)
    (mover / source).rename(mover / target)
    (other / "d/e/f".replace(source, target)).unlink()
    with pytest.raises(FileNotFoundError):
        os.stat(mover / "d/e/f".replace(source, target))


@pytest.mark.parametrize("site", ["arden", "brisk"])
def test_nothing_that_the_kernel_keeps_is_behind_a_marker(mount, arden, site):
    steps = range(25)
    arden.put_many({f"{step}/{name}": b"old" for step in steps for name in ("grows", "goes")})
    top = mount(site, "--after", arden.token())

    def look(step):
        names = [os.path.exists(top / str(step) / name) for name in ("goes", "comes", "deep")]
        return (top / f"{step}/grows").stat().st_size, names

    for step in steps:
        for _ in range(10):
            assert look(step) == (3, [True, False, False])
        arden.put_many({f"noise/{number}": b"" for number in range(20)})
        arden.append(f"{step}/grows", b"er")
        arden.delete(f"{step}/goes")
        arden.put_many({f"{step}/comes": b"", f"{step}/deep/er/file": b""})
        arden.put(f"markers/{step}/done", b"")
        while not (top / f"markers/{step}/done").exists():
            look(step)
        assert look(step) == (5, [False, True, True])


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["stopped", "killed"])
@pytest.mark.timed
def test_a_silent_holder_costs_one_wait_and_gives_nothing_outdated(
    cluster, container, arden, mount, tmp_path, fault
):
    # A site grants no lease until it shows data.
    arden.put("first", b"")
    writer = mount("arden", "--after", arden.token())
    with ThreadPoolExecutor() as pool, holder(cluster, container, tmp_path / "holder") as (top, process):
        (top / "f").write_bytes(b"old")
        end = time.monotonic() + 0.3
        while time.monotonic() < end:
            os.stat(top / "f")
        process.send_signal(fault)
        waits = []
        for _ in range(5):
            began = time.monotonic()
            with open(writer / "f", "ab") as file:
                file.write(b"!")
            waits.append(time.monotonic() - began)
        size = pool.submit(os.path.getsize, top / "f")
        time.sleep(0.2)
        process.send_signal(signal.SIGCONT)
        assert size.exception() if fault == signal.SIGKILL else size.result() == 8
        assert 0.5 < waits[0] < 4 and sum(waits[1:]) < 2, waits


def has_name(path):
    """By a call that the kernel answers alone if it keeps the name."""
    with contextlib.suppress(FileNotFoundError):
        os.close(os.open(path, os.O_PATH))
        return True
    return False


@pytest.mark.parametrize("make", [os.mkdir, os.mknod], ids=["directory", "file"])
@pytest.mark.timed
def test_mounts_that_race_for_names_that_both_keep_do_not_stall(mount, make):
    # Each race has new mounts, lest one learn from a stall to keep nothing. Every other is a control.
    control = [mount("arden", "--no-read-leases") for _ in range(2)]
    pairs = [pair for _ in range(3) for pair in (control, [mount("arden"), mount("arden")])]
    for number in range(len(pairs)):
        (control[0] / str(number)).mkdir()
        make(control[0] / f"{number}/job")
    time.sleep(3)
    start, times = threading.Barrier(2), []

    def claim(dir, name):
        for _ in range(20):
            os.stat(dir / "job")
            time.sleep(0.005)
        start.wait(PATIENCE)
        began, won = time.monotonic(), False
        with contextlib.suppress(FileNotFoundError):
            os.rename(dir / "job", dir / name)
            won = True
        return time.monotonic() - began, won

    with ThreadPoolExecutor() as pool:
        for number, pair in enumerate(pairs):
            dirs = [top / str(number) for top in pair]
            took, won = zip(*pool.map(claim, dirs, "ab"), strict=True)
            assert sum(won) == 1 and not any(has_name(dir / "job") for dir in dirs)
            times.append(max(took))
    # A busy machine delays the controls as much.
    assert min(times[1::2]) < 0.5 + max(times[::2]), times


@contextlib.contextmanager
def without_a_receipt(path):
    """Keeps a name in use, and has a thread look it up that makes no further call."""
    with open(path, "rb"), ThreadPoolExecutor(1) as idle:
        for _ in range(2):
            time.sleep(0.1)
            assert idle.submit(has_name, path).result()
        yield


@pytest.mark.parametrize("mounting", [mounted, mounted_by_caller])
def test_calls_in_a_directory_let_a_name_be_dropped_there(
    cluster, container, arden, mount, tmp_path, mounting
):
    looks = [lambda dir: has_name(dir / "done"), lambda dir: "done" in os.listdir(dir)] * 2
    arden.put_many({f"{number}/f": b"" for number in range(len(looks))})
    (tmp_path / "m").mkdir()
    other = mount("arden", "--after", arden.token())
    with mounting(cluster, "arden", container, tmp_path / "m") as top:
        for number, is_done in enumerate(looks):
            eventually((top / f"{number}/f").exists)
            with without_a_receipt(top / f"{number}/f"), ThreadPoolExecutor() as pool:
                renamed = pool.submit(os.rename, other / f"{number}/f", other / f"{number}/done")
                while not is_done(top / str(number)):
                    assert not (renamed.done() and renamed.exception())
                assert not has_name(top / f"{number}/f")


@pytest.mark.parametrize("options", [(), ("--read-only",)], ids=["writable", "read-only"])
def test_the_name_of_an_open_file_is_not_behind_a_marker(mount, arden, options):
    steps = range(15)
    arden.put_many({f"{step}/f": b"" for step in steps})
    top = mount("arden", "--after", arden.token(), *options)
    for step in steps:
        with open(file := top / f"{step}/f", "rb"):
            time.sleep(0.02)
            assert has_name(file)
            arden.delete(f"{step}/f")
            arden.put(f"markers/{step}", b"")
            while not has_name(top / f"markers/{step}"):
                has_name(file)
            assert not has_name(file)


@pytest.fixture
def lockable(cluster, container, arden, tmp_path):
    """A mount with `d/f`, its process, and a function that has the kernel lock `d` for over a second."""
    arden.put_many({"d/f": b"", "d/g": b""})
    with (
        ThreadPoolExecutor() as pool,
        holder(cluster, container, tmp_path / "m") as (top, process),
        holder(cluster, container, tmp_path / "silent") as (other, silent),
    ):

        def use(seconds):
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                has_name(top / "d/missing"), has_name(other / "d/g")
                time.sleep(0.01)

        def lock():
            # The call waits until the silent mount's lease has ended.
            silent.send_signal(signal.SIGSTOP)
            pool.submit(os.unlink, top / "d/g")
            time.sleep(0.05)

        eventually((top / "d/f").exists)
        use(1.6)
        yield top, process, lock


# It looks one name up, and then makes no call.
STARVED = """
import os, sys
os.chdir(sys.argv[1])
print(flush=True)
sys.stdin.readline()
try:
    os.open("f", os.O_PATH)
finally:
    print(flush=True)
    sys.stdin.read()
"""


def test_a_late_caller_brings_back_no_name_that_has_gone(arden, lockable):
    top, process, lock = lockable
    core = {max(os.sched_getaffinity(0))}

    def start(script, *arguments):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        child = stack.enter_context(subprocess.Popen([sys.executable, "-Sc", script, *arguments], **pipes))
        stack.callback(child.kill)
        child.stdout.readline()
        os.sched_setaffinity(child.pid, core)
        return child

    with open(top / "d/f", "rb"), contextlib.ExitStack() as stack:
        caller, hog = start(STARVED, top / "d"), start("print(flush=True); input()\nwhile True: pass")
        for _ in range(60):
            has_name(top / "d/missing"), has_name(top.with_name("silent") / "d/g")
            time.sleep(0.01)
        process.send_signal(signal.SIGSTOP)
        for child in (caller, hog):
            child.stdin.write(b"\n")
            time.sleep(0.03)
        os.sched_setscheduler(caller.pid, os.SCHED_IDLE, os.sched_param(0))
        process.send_signal(signal.SIGCONT)
        lock()
        arden.delete("d/f")
        arden.put("markers/done", b"")
        threading.Timer(0.75, hog.kill).start()
        eventually(lambda: has_name(top / "markers/done"))
        caller.stdout.readline()
        assert not has_name(top / "d/f")


def test_a_mount_that_is_killed_while_it_drops_a_name_ends(arden, lockable):
    top, process, lock = lockable
    with contextlib.suppress(OSError), without_a_receipt(top / "d/f"):
        lock()
        arden.delete("d/f")
        time.sleep(0.4)
        process.kill()
        try:
            process.wait(10)
        except subprocess.TimeoutExpired:
            subprocess.run(["umount", "--force", "--no-canonicalize", top])
            raise
    assert process.returncode == -signal.SIGKILL


def test_the_kernel_answers_for_a_snapshot_by_itself(cluster, container, arden, tmp_path):
    arden.put("d/f", b"data")
    arden.create_snapshot("then")
    with ThreadPoolExecutor() as pool, holder(cluster, f"{container}@then", tmp_path / "m") as (top, process):

        def look():
            return os.path.getsize(top / "d/f"), (top / "d/missing").exists(), os.pread(file.fileno(), 9, 0)

        with open(top / "d/f", "rb") as file:
            look(), look()
            process.send_signal(signal.SIGSTOP)
            assert pool.submit(look).result(10) == (4, False, b"data")


@pytest.mark.parametrize("size", [100, 1 << 20])
def test_no_cached_block_outlasts_an_overwrite_that_keeps_size_and_time(mount, size):
    writer, reader = mount("arden"), mount("arden")
    (writer / "f").write_bytes(data := noise(size))
    for byte in b"abc":
        os.utime(writer / "f", (1, 1))
        assert (reader / "f").read_bytes() == (reader / "f").read_bytes() == data
        with open(writer / "f", "r+b") as file:
            file.write(bytes([byte]))
        data = bytes([byte]) + data[1:]


def test_nothing_that_was_fetched_ahead_outlasts_a_change(mount):
    writer, reader = mount("arden"), mount("arden")
    for number in range(12):
        (writer / f"top/{number:02}").mkdir(parents=True)
        (writer / f"top/00/{number:02}").write_text("old")
    time.sleep(3)
    for dir in ("", "top", "top/00"):
        os.stat(reader / dir), os.listdir(reader / dir)
    assert [(reader / f"top/00/{number:02}").read_text() for number in range(4)] == ["old"] * 4
    (writer / "top/00/07").write_text("new")
    assert (reader / "top/00/07").read_text() == "new"
    (writer / "top/05/made").touch()
    assert os.listdir(reader / "top/05") == ["made"]
    before = (writer / "top/06").stat().st_mtime_ns
    (writer / "top/06/made").touch()
    assert (reader / "top/06").stat().st_mtime_ns > before
