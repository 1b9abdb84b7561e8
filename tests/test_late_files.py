"""A rename deletes no write through an open file, and a directory that has gone is not its successor."""

import contextlib
import errno
import fcntl
import os
import shutil
import threading
import time
from unittest import mock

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


@pytest.fixture
def unsure(cluster, container, tmp_path):
    """A mount whose exit code depends on whether a race gave one of its writers `ESTALE`."""
    with mounted(cluster, "arden", container, tmp_path / "unsure", code=mock.ANY) as top:
        yield top


def token(top):
    return os.getxattr(top, "user.plait.token").decode()


def files(session):
    session.wait_for(session.site_token())
    return {it.path: session.get(it.path) for it in session.list(recursive=True) if not it.is_dir}


@pytest.mark.parametrize(
    "flags, label, kept", [(APPEND, "appends", b"late"), (os.O_WRONLY, "writes", b"\0\0late")]
)
def test_what_missed_the_rename_of_a_file_that_has_gone_is_in_a_late_file(
    own_cluster, container, tmp_path, flags, label, kept
):
    far = own_cluster.connect("brisk", container)
    far.put("d/log", b"first")
    with mounted(own_cluster, "arden", container, tmp_path / "m", "--after", far.token()) as top:
        own_cluster.dev("partition", "arden")
        try:
            far.rename("d", "e")
            far.put_many({"d/log": b"successor", "e/log": b"next"})
            with opened(top / "d/log", flags) as file:
                os.lseek(file, 2, os.SEEK_SET)
                os.write(file, b"late")
        finally:
            own_cluster.dev("heal")
        far.wait_for(token(top))
        (late,) = (it for it in far.list("") if it.path.startswith(f"d%log.late-{label}-"))
        assert files(far) == {"d/log": b"successor", "e/log": b"next", late.path: kept}
        assert late.mode == 0o600
        eventually((top / late.path).exists)
        if label == "appends":
            (top / late.path).rename(top / "found")
        else:
            shutil.copy(top / late.path, top / "found")
            (top / late.path).unlink()
        assert not (top / late.path).exists()
        far.wait_for(token(top))
        assert files(far) == {"d/log": b"successor", "e/log": b"next", "found": kept}


@pytest.mark.parametrize("renamer", ["mount", "python"])
@pytest.mark.parametrize("writer", ["mount", "python"])
def test_within_a_site_each_line_is_once_in_a_rotated_log(cluster, container, arden, mount, writer, renamer):
    system = fsspec.filesystem("plait", config=cluster.config("arden"), skip_instance_cache=True)
    here, there = mount(), mount()

    def write():
        for number in range(300):
            with (
                open(here / "log", "ab")
                if writer == "mount"
                else system.open(f"{container}/log", "ab") as log
            ):
                log.write(b"%d\n" % number)

    (thread := threading.Thread(target=write)).start()
    rotations = 0
    while thread.is_alive():
        try:
            name = f"log.{rotations}"
            (there / "log").rename(there / name) if renamer == "mount" else arden.rename("log", name)
            rotations += 1
        except FileNotFoundError:
            pass
        thread.join(0.02)
    lines = [line for path, data in files(arden).items() if ".late-" not in path for line in data.split()]
    assert rotations and sorted(map(int, lines)) == list(range(300))


def test_a_file_closes_well_if_a_rename_took_all_its_writes(mount, arden):
    top = mount()
    arden.put("out", b"first")
    eventually((top / "out").exists)
    with opened(top / "out", APPEND) as file:
        os.write(file, b" and last")
        eventually(lambda: arden.get("out") == b"first and last")
        arden.rename("out", "moved")
        eventually(lambda: not (top / "out").exists())
    assert files(arden) == {"moved": b"first and last"}


def test_no_file_closes_well_that_was_removed_just_before_a_rename_above_it(unsure, arden):
    for attempt in range(3):
        old, new = f"d{attempt}", f"e{attempt}"
        (unsure / old).mkdir()
        logs = {str(k): os.open(unsure / old / str(k), APPEND) for k in range(200)}
        for log in logs.values():
            os.write(log, b"line")
        arden.wait_for(token(unsure))

        def remove(old=old, logs=logs):
            for name in logs:
                arden.delete(f"{old}/{name}")

        (thread := threading.Thread(target=remove)).start()
        (unsure / old).rename(unsure / new)
        thread.join()
        closed = set()
        for name, log in logs.items():
            with contextlib.suppress(OSError):
                os.close(log)
                closed.add(name)
        assert closed == set(os.listdir(unsure / new))


def test_an_append_to_a_file_that_is_known_to_be_renamed_goes_to_its_new_name(cluster, container, arden):
    system = fsspec.filesystem("plait", config=cluster.config("arden"), skip_instance_cache=True)
    file = system.open(f"{container}/log", "ab")
    file.write(b"first")
    file.flush()
    arden.rename("log", "log.1")
    eventually(lambda: not system.exists(f"{container}/log"))
    file.write(b"second")
    file.close()
    assert files(arden) == {"log.1": b"firstsecond"}


@pytest.mark.parametrize("inside", ["run", "run/sub"])
@pytest.mark.parametrize("how", ["renamed", "removed", "implicit", "implicit before", "implicit after"])
def test_a_program_in_a_directory_that_has_gone_leaves_its_successor_alone(mount, arden, how, inside):
    here, there = mount(), mount()

    def make(is_implicit, data):
        if is_implicit:
            arden.put(f"{inside}/result", data)
        else:
            (there / inside).mkdir(parents=True)
            (there / inside / "result").write_bytes(data)

    def shows(top, data):
        return (top / inside / "result").exists() and (top / inside / "result").read_bytes() == data

    make(how in ("implicit", "implicit before"), b"old")
    eventually(lambda: shows(here, b"old") and shows(there, b"old"))
    with opened(here / inside, os.O_PATH) as folder:
        shutil.rmtree(there / "run") if how == "removed" else (there / "run").rename(there / "run.old")
        arden.wait_for(token(there))
        make(how in ("implicit", "implicit after"), b"new")
        eventually(lambda: shows(there, b"new"))
        arden.wait_for(arden.site_token())
        os.getxattr(here, f"user.plait.after.{arden.token()}")
        with pytest.raises(OSError) as raised:
            os.open("result", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, dir_fd=folder)
        assert raised.value.errno in (errno.ESTALE, errno.ENOENT)
        assert shows(here, b"new")


@pytest.mark.parametrize("is_explicit", [False, True])
@pytest.mark.parametrize("inside", ["run", "run/sub"])
def test_a_removed_tree_is_not_the_implicit_one_that_follows(mount, arden, is_explicit, inside):
    if is_explicit:
        arden.mkdir(inside)
    arden.put(f"{inside}/result", b"old")
    top = mount("arden", "--after", arden.token())
    with opened(top / inside, os.O_PATH) as folder:
        arden.delete("run", recursive=True)
        arden.put(f"{inside}/result", b"new")
        os.getxattr(top, f"user.plait.after.{arden.token()}")
        with pytest.raises(OSError) as raised:
            os.open("result", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, dir_fd=folder)
        assert raised.value.errno == errno.ESTALE
        assert (top / inside / "result").read_bytes() == b"new"


@pytest.mark.parametrize("successor", ["implicit", "explicit", "seen missing"])
@pytest.mark.parametrize("is_removed", [False, True])
def test_an_implicit_directory_that_has_emptied_is_its_successor_unless_it_was_removed(
    mount, arden, successor, is_removed
):
    arden.put("run/result", b"old")
    top = mount("arden", "--after", arden.token())
    with opened(top / "run", os.O_PATH) as folder:
        arden.delete("run/result")
        assert list(arden.list()) == []
        if is_removed:
            arden.delete("run")
        if successor == "explicit":
            arden.mkdir("run")
        elif successor == "seen missing":
            os.getxattr(top, f"user.plait.after.{arden.token()}")
            assert (top / "run").exists() != is_removed
        arden.put("run/result", b"the next job's")
        os.getxattr(top, f"user.plait.after.{arden.token()}")
        if is_removed:
            with pytest.raises(OSError) as raised:
                os.open("result", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, dir_fd=folder)
            assert raised.value.errno == errno.ESTALE
        else:
            assert os.stat("result", dir_fd=folder) == os.stat(top / "run/result")
        assert (top / "run/result").read_bytes() == b"the next job's"


@pytest.mark.parametrize("how", ["rotated", "rewritten", "renamed", "made explicit", "by the mount", "moved"])
def test_an_implicit_directory_that_was_never_empty_stays_itself(mount, arden, how):
    arden.put("top/spool/0", b"")
    top = mount("arden", "--after", arden.token())
    spool = "top/spool"
    with opened(top / "top", os.O_PATH) as outer, opened(top / spool, os.O_PATH) as folder:
        if how == "moved":
            (top / "top").rename(top / "moved")
            arden.wait_for(token(top))
            spool = "moved/spool"
        elif how == "made explicit":
            arden.mkdir(spool)
        for number in range(60):
            old, new = f"{spool}/{number}", f"{spool}/{number + 1}"
            if how == "rewritten":
                arden.put(f"{spool}/0", b"")
            elif how == "renamed":
                arden.rename(old, new)
            elif how == "by the mount":
                (top / old).unlink()
                (top / new).touch()
            elif how == "made explicit":
                arden.delete(old)
                arden.put(new, b"")
            else:
                arden.put(new, b"")
                arden.delete(old)
            if number % 20 == 19:
                os.getxattr(top, f"user.plait.after.{arden.token()}")
                name = "0" if how == "rewritten" else str(number + 1)
                assert os.stat(name, dir_fd=folder) == os.stat(f"spool/{name}", dir_fd=outer)


@pytest.mark.parametrize("source", ["local", "remote"])
def test_a_copy_that_replaces_all_files_keeps_an_implicit_directory(
    cluster, container, mount, arden, tmp_path, source
):
    for name in ["to/sub/old", "to/gone/old", "from/sub/new"]:
        arden.put(name, b"x")
    (tmp_path / "sub").mkdir()
    (tmp_path / "sub/new").write_bytes(b"x")
    top = mount("arden", "--after", arden.token())
    with opened(top / "to", os.O_PATH) as outer, opened(top / "to/sub", os.O_PATH) as inner:
        assert (top / "to/gone").is_dir()
        start = tmp_path if source == "local" else f"plait://{container}/from"
        cluster.run("arden", "cp", "-r", "--delete", start, f"plait://{container}/to")
        eventually((top / "to/sub/new").exists)
        assert os.stat("new", dir_fd=inner) == os.stat("sub/new", dir_fd=outer)
    assert (os.listdir(top / "to"), os.listdir(top / "to/sub")) == (["sub"], ["new"])


def test_an_open_listing_of_an_implicit_directory_outlasts_its_last_file(mount, arden):
    arden.put("queue/task", b"")
    top = mount("arden", "--after", arden.token())
    with opened(top / "queue", os.O_RDONLY) as folder:
        arden.delete("queue/task")
        os.getxattr(top, f"user.plait.after.{arden.token()}")
        assert os.listdir(folder) == []


def test_a_removal_that_arrives_after_later_writes_ends_an_implicit_directory(
    own_cluster, container, tmp_path
):
    far = own_cluster.connect("brisk", container)
    far.put("run/result", b"old")
    with mounted(own_cluster, "arden", container, tmp_path, "--after", far.token()) as top:
        with contextlib.ExitStack() as stack:
            own_cluster.dev("partition", "arden")
            try:
                far.delete("run", recursive=True)
                far.put("run/result", b"new")
                (top / "later").touch()
                folder = stack.enter_context(opened(top / "run", os.O_PATH))
            finally:
                own_cluster.dev("heal")
            os.getxattr(top, f"user.plait.after.{far.token()}")
            with pytest.raises(OSError) as raised:
                os.open("result", os.O_WRONLY | os.O_TRUNC, dir_fd=folder)
        assert raised.value.errno == errno.ESTALE


def test_a_lock_follows_a_file_that_another_site_had_renamed_to_its_path(own_cluster, container, tmp_path):
    with (
        own_cluster.connect("brisk", container) as far,
        mounted(own_cluster, "arden", container, tmp_path / "one") as one,
        mounted(own_cluster, "arden", container, tmp_path / "two") as two,
        contextlib.ExitStack() as stack,
    ):
        own_cluster.dev("partition", "arden")
        try:
            far.put("tmp", b"far")
            far.rename("tmp", "log")
            time.sleep(0.1)
            fcntl.flock(stack.enter_context(opened(one / "log")), fcntl.LOCK_EX)
            time.sleep(2.5)
        finally:
            own_cluster.dev("heal")
        for root in (one, two):
            os.getxattr(root, f"user.plait.after.{far.token()}")
        time.sleep(4)
        (two / "log").rename(two / "log.1")
        with opened(two / "log.1", os.O_RDWR) as rival, pytest.raises(BlockingIOError):
            fcntl.flock(rival, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_two_sites_that_make_one_directory_share_it(own_cluster, container, tmp_path):
    with (
        mounted(own_cluster, "arden", container, tmp_path / "a") as here,
        mounted(own_cluster, "brisk", container, tmp_path / "b") as there,
    ):
        own_cluster.dev("partition", "arden")
        try:
            for top in (here, there):
                (top / "out").mkdir()
                (top / "out" / top.name).touch()
            folders = [os.open(top / "out", os.O_PATH) for top in (here, there)]
        finally:
            own_cluster.dev("heal")
        try:
            eventually(lambda: all(len(os.listdir(top / "out")) == 2 for top in (here, there)))
            for folder in folders:
                assert os.stat("a", dir_fd=folder) and os.stat("b", dir_fd=folder)
        finally:
            for folder in folders:
                os.close(folder)
