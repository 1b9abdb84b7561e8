"""A writer follows its file, whoever renames it or a directory above, and leaves no late file."""

import errno
import fcntl
import os
import threading

import fsspec
import pytest
from conftest import running
from harness import eventually
from mounts import mounted, opened

APPEND = os.O_WRONLY | os.O_CREAT | os.O_APPEND


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    with running(tmp_path_factory.mktemp("two"), "--sites", "arden,brisk") as cluster:
        yield cluster


def token(top):
    return os.getxattr(top, "user.plait.token").decode()


def files(session):
    session.wait_for(session.site_token())
    return {it.path: session.get(it.path) for it in session.list(recursive=True) if not it.is_dir}


def replace(name):
    name.with_name("new").write_bytes(b"")
    name.with_name("new").rename(name)


MOVES = {
    "file": (lambda top: (top / "d/log").rename(top / "old"), {}),
    "directory": (lambda top: (top / "d").rename(top / "e"), {}),
    "twice": (lambda top: (top / "d/log").rename(top / "between").rename(top / "old"), {}),
    "and back": (lambda top: (top / "d/log").rename(top / "old").rename(top / "d/log"), {}),
    "rotation": (lambda top: ((top / "d/log").rename(top / "old"), (top / "d/log").touch()), {"d/log": b""}),
    "link and unlink": (lambda top: (os.link(top / "d/log", top / "old"), (top / "d/log").unlink()), {}),
    "link and replace": (
        lambda top: (os.link(top / "d/log", top / "old"), replace(top / "d/log")),
        {"d/log": b""},
    ),
}
TARGETS = {"directory": "e/log", "and back": "d/log"}


@pytest.mark.parametrize("move", MOVES)
@pytest.mark.parametrize("writer", ["append", "offset", "noticed", "fsspec"])
def test_a_writer_follows_another_mounts_rename(cluster, container, mount, arden, move, writer):
    here, there = mount(), mount()
    (here / "d").mkdir()
    system = fsspec.filesystem("plait", config=cluster.config("arden"), skip_instance_cache=True)
    mode = "ab" if writer in ("append", "fsspec") else "wb"
    with (
        system.open(f"{container}/d/log", mode)
        if writer == "fsspec"
        else open(here / "d/log", mode, 0) as file
    ):
        sync = file.flush if writer == "fsspec" else lambda: os.fsync(file)
        file.write(b"1")
        sync()
        MOVES[move][0](there)
        if writer == "noticed":
            (here / "d/log").exists()
        file.write(b"2")
        sync()
        assert (there / TARGETS.get(move, "old")).read_bytes() == b"12"
        file.write(b"3")
    assert files(arden) == {TARGETS.get(move, "old"): b"123", **MOVES[move][1]}
    assert not [it for it in cluster.status("arden")["voided"] or [] if it["container"] == container]


@pytest.mark.parametrize("first", ["stat", "read", "truncate", "chmod", "new name", "listing"])
def test_an_open_file_is_the_one_at_its_new_name(mount, arden, first):
    top = mount()
    with opened(top / "f") as file:
        os.write(file, b"old bytes")
        os.fsync(file)
        number = os.fstat(file).st_ino
        arden.wait_for(token(top))
        arden.rename("f", "g")
        arden.append("g", b"!")
        os.getxattr(top, f"user.plait.after.{arden.token()}")
        {
            "stat": lambda: os.fstat(file),
            "read": lambda: os.pread(file, 20, 0),
            "truncate": lambda: os.ftruncate(file, 10),
            "chmod": lambda: os.fchmod(file, 0o600),
            "new name": (top / "g").stat,
            "listing": lambda: [it.stat() for it in os.scandir(top)],
        }[first]()
        assert (os.fstat(file).st_nlink, (top / "g").stat().st_ino) == (1, number)
        assert os.pread(file, 20, 0) == b"old bytes!"
        os.ftruncate(file, 3)
        os.fchmod(file, 0o640)
        with open(top / "g", "ab") as other:
            other.write(b"er")
        assert os.pread(file, 20, 0) == b"older"
        assert not (top / "f").exists()
    assert (files(arden), arden.stat("g").mode) == ({"g": b"older"}, 0o640)


def test_a_lock_follows_its_file_and_frees_the_old_name(mount):
    here, there = mount(), mount()
    with opened(here / "log", APPEND) as log:
        fcntl.flock(log, fcntl.LOCK_EX)
        os.fsync(log)
        (there / "log").rename(there / "old")
        os.write(log, b"line")
        os.fsync(log)
        for top in (here, there):
            with opened(top / "old") as rival, pytest.raises(BlockingIOError):
                fcntl.flock(rival, fcntl.LOCK_EX | fcntl.LOCK_NB)
            with opened(top / "log") as successor:
                fcntl.flock(successor, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.parametrize("is_noticed", [False, True])
@pytest.mark.parametrize("rewrites_first", [False, True])
def test_a_writer_does_not_follow_into_what_another_has_started_over(
    cluster, container, mount, tmp_path, rewrites_first, is_noticed
):
    there = mount()
    with mounted(cluster, "arden", container, tmp_path / "here", code=1) as here:
        with (
            pytest.raises(OSError, check=lambda error: error.errno == errno.ESTALE),
            opened(here / "tmp") as file,
        ):
            os.write(file, b"stale")
            os.fsync(file)
            if rewrites_first:
                (there / "tmp").write_bytes(b"the second attempt")
            (there / "tmp").rename(there / "out")
            if not rewrites_first:
                (there / "out").write_bytes(b"the second attempt")
            if is_noticed:
                assert not (here / "tmp").exists()
            os.write(file, b" job")
        assert (there / "out").read_bytes() == b"the second attempt"


def test_a_busy_writer_keeps_its_lines_in_order_through_many_renames(mount, arden):
    here, there, lines = mount(), mount(), []

    def rename():
        for number in range(30):
            (there / str(number)).rename(there / str(number + 1))

    with opened(here / "0", APPEND) as log:
        os.fsync(log)
        (thread := threading.Thread(target=rename)).start()
        while thread.is_alive():
            os.write(log, line := b"%d\n" % len(lines))
            lines.append(line)
            thread.join(0.002)
    assert files(arden) == {"30": b"".join(lines)}


@pytest.mark.parametrize("has_ended", [False, True])
@pytest.mark.parametrize("flags, expected", [(APPEND, b"firstlate"), (os.O_WRONLY, b"filate")])
def test_a_write_follows_another_sites_rename(own_cluster, container, tmp_path, flags, expected, has_ended):
    far = own_cluster.connect("brisk", container)
    far.put("d/log", b"first")
    with mounted(own_cluster, "arden", container, tmp_path / "m", "--after", far.token()) as top:
        with open(os.open(top / "d/log", flags), "wb", 0) as file:
            own_cluster.dev("partition", "arden")
            try:
                far.rename("d", "e")
                far.put("d/log", b"successor")
                file.seek(2)
                file.write(b"late")
                file.close() if has_ended else os.fsync(file)
            finally:
                own_cluster.dev("heal")
            if not has_ended:
                os.getxattr(top, f"user.plait.after.{far.token()}")
                file.write(b"r")
                expected += b"r"
        far.wait_for(token(top))
    if has_ended:
        eventually(lambda: len(files(far)) == 2)
    assert files(far) == {"d/log": b"successor", "e/log": expected}
