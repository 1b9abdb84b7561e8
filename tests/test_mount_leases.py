"""What the kernel keeps under read leases is never behind a finished call, or behind a newer answer."""

import contextlib
import os
import signal
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually, noise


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
def test_a_silent_holder_costs_one_wait_and_gives_nothing_outdated(
    cluster, container, mount, tmp_path, fault
):
    writer = mount("arden")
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
