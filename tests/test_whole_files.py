"""A file that was closed at another site is never read in part."""

import contextlib
import errno
import io
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import fsspec
import pytest
from conftest import running
from harness import PATIENCE, eventually, noise
from mounts import mounted, opened
from s3 import Site

START, REST = noise(300_000, 1), noise(3_000_000, 2)
"""The rest takes 3 s to cross the link."""


@pytest.fixture(scope="module")
def slow_cluster(tmp_path_factory):
    with running(
        tmp_path_factory.mktemp("slow"), "--sites=arden,brisk", "--nodes=2", "--mbit=8", "--s3"
    ) as it:
        yield it


@pytest.fixture
def link(slow_cluster, container, tmp_path):
    """A mount, a session and a file system at each end of a slow link."""
    with contextlib.ExitStack() as stack:

        def end(site):
            top = stack.enter_context(mounted(slow_cluster, site, container, tmp_path / site))
            fs = fsspec.filesystem("plait", config=slow_cluster.config(site), timeout=PATIENCE)
            return SimpleNamespace(top=top, fs=fs, session=slow_cluster.connect(site, container))

        yield SimpleNamespace(
            cluster=slow_cluster, container=container, local=tmp_path, arden=end("arden"), brisk=end("brisk")
        )
        slow_cluster.dev("heal")
    slow_cluster.end_sessions()


def await_size(link, size, path="d/f"):
    session = link.brisk.session
    eventually(lambda: session.exists(path) and session.stat(path).size == size, "the file's start")


def await_closings(link):
    """The kernel releases a file just after its `close` has returned, and nothing shows when."""
    time.sleep(0.2)
    link.brisk.session.wait_for(os.getxattr(link.arden.top, "user.plait.token").decode(), PATIENCE)


def finish(link, file):
    """Brisk has the start of the file when it is closed, and little else."""
    with file:
        file.write(START)
        file.flush()
        await_size(link, len(START))
        file.write(REST)


def created(link, mode="wb"):
    (link.arden.top / "d").mkdir(exist_ok=True)
    return open(link.arden.top / "d/f", mode)


def readers(link):
    brisk, name, local = link.brisk, f"{link.container}/d/f", link.local
    s3, where = Site.of(link.cluster, "brisk").client(0), {"Bucket": link.container}

    def command(*words):
        return link.cluster.run("brisk", *words).stdout

    def by_size(mode):
        with open(brisk.top / "d/f", mode, buffering=0) as file:
            return os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0)

    def appending():
        with open(brisk.top / "d/f", "a+b") as file:
            file.seek(0)
            return file.read()

    def opened_by_fsspec(mode):
        file = brisk.fs.open(name, mode)
        try:
            return file.read()
        finally:
            file.discard()

    def after(call, path):
        """What a copy leaves on the local disk or, for a string, in the container."""
        return lambda: (call(), brisk.fs.cat_file(path) if isinstance(path, str) else path.read_bytes())[1]

    def in_ranges():
        size = s3.head_object(**where, Key="d/f")["ContentLength"]
        return s3.get_object(**where, Key="d/f", Range=f"bytes=0-{size - 1}")["Body"].read()

    def into_a_file_object():
        brisk.fs.get_file(name, file := io.BytesIO())
        return file.getvalue()

    url, c = f"plait://{link.container}", link.container
    return {
        "mount": (brisk.top / "d/f").read_bytes,
        "mount, by fstat": lambda: by_size("rb"),
        "mount, r+": lambda: by_size("r+b"),
        "mount, a+": appending,
        "cat": lambda: command("cat", name),
        "tail": lambda: command("tail", "-n1000000", name),
        "cp": after(lambda: command("cp", f"{url}/d/f", local / "cp"), local / "cp"),
        "cp -r": after(lambda: command("cp", "-r", f"{url}/d", local / "tree"), local / "tree/f"),
        "cp within": after(lambda: command("cp", f"{url}/d/f", f"{url}/one"), f"{c}/one"),
        "cp -r within": after(lambda: command("cp", "-r", f"{url}/d", f"{url}/two"), f"{c}/two/f"),
        "get": lambda: brisk.session.get("d/f"),
        "get_many": lambda: brisk.session.get_many(["d/f"])[0],
        "chunks": lambda: b"".join(brisk.session.chunks("d/f")),
        "download": after(lambda: brisk.session.download("d", local / "download"), local / "download/f"),
        "fsspec open": lambda: opened_by_fsspec("rb"),
        "fsspec r+": lambda: opened_by_fsspec("r+b"),
        "fsspec cat": lambda: brisk.fs.cat(name),
        "fsspec glob": lambda: brisk.fs.cat(f"{c}/d/*")[name],
        "fsspec ranges": lambda: brisk.fs.cat_ranges([name], 0, None)[0],
        "fsspec get": after(lambda: brisk.fs.get(f"{c}/d", str(local / "get"), True), local / "get/f"),
        "fsspec get_file": into_a_file_object,
        "fsspec copy": after(lambda: brisk.fs.copy(name, f"{c}/three"), f"{c}/three"),
        "fsspec copy -r": after(lambda: brisk.fs.copy(f"{c}/d", f"{c}/five", True), f"{c}/five/f"),
        "S3": lambda: s3.get_object(**where, Key="d/f")["Body"].read(),
        "S3 ranges": in_ranges,
        "S3 copy": after(lambda: s3.copy_object(**where, Key="four", CopySource=name), f"{c}/four"),
    }


def sizes_read(all, wanted):
    """Those of the readers that get something else, if all start at once."""
    with ThreadPoolExecutor(len(all)) as pool:
        got = dict(zip(all, pool.map(lambda read: read(), all.values()), strict=True))
    return {name: len(data) for name, data in got.items() if data != wanted}


def test_every_reader_gets_all_of_a_finished_file(link):
    all = readers(link)
    finish(link, created(link))
    assert sizes_read(all, START + REST) == {}


def test_a_file_that_fsspec_kept_open_is_read_whole(link):
    finish(link, link.arden.fs.open(f"{link.container}/d/f", "ab"))
    assert link.brisk.session.get("d/f") == START + REST


def test_a_file_that_a_pipe_was_appended_to_is_read_whole(link):
    with link.cluster.spawn("arden", "append", "-", f"{link.container}/d/f") as command:
        command.stdin.write(b"first\n")
        await_size(link, 6)
        command.communicate(REST, PATIENCE)
    assert link.brisk.session.get("d/f") == b"first\n" + REST


def test_a_shells_early_close_does_not_finish_the_file(link):
    with created(link) as file:
        os.close(os.dup(file.fileno()))
        subprocess.run(["head", "-c9", "/dev/zero"], stdout=file, check=True)
        await_size(link, 9)
        (link.arden.top / "ahead").write_bytes(REST)
        os.write(file.fileno(), b"end")
    assert link.brisk.session.get("d/f") == bytes(9) + b"end"


@pytest.mark.parametrize(
    ("move", "source", "path"),
    [(os.rename, "d/f", "new"), (os.rename, "d", "new/f"), (os.link, "d/f", "new")],
)
def test_a_name_that_a_file_got_while_it_was_open_is_read_whole(link, move, source, path):
    with created(link) as file:
        (link.arden.top / "d/closed").write_bytes(b"whole")
        os.write(file.fileno(), b"start")
        move(link.arden.top / source, link.arden.top / "new")
        await_size(link, 5, path)
        (link.arden.top / "ahead").write_bytes(REST)
        os.write(file.fileno(), b"end")
    assert link.brisk.session.get(path) == b"startend"
    await_closings(link)
    link.cluster.dev("partition", "arden")
    assert (
        link.cluster.run("brisk", "cp", "-r", f"plait://{link.container}", link.local / "all").stderr == b""
    )


def test_a_file_that_its_writer_has_renamed_since_is_not_found(link):
    finish(link, created(link))
    os.rename(link.arden.top / "d/f", link.arden.top / "d/done")
    with pytest.raises(FileNotFoundError):
        (link.brisk.top / "d/f").read_bytes()
    assert (link.brisk.top / "d/done").read_bytes() == START + REST


@pytest.mark.parametrize("mode", ["ab", "wb"])
def test_a_reader_of_an_earlier_version_gets_no_mixture(link, mode):
    with created(link) as file:
        file.write(START)
    link.brisk.session.wait_for(os.getxattr(link.arden.top, "user.plait.token").decode(), PATIENCE)
    link.cluster.dev("partition", "arden")
    with created(link, mode) as file:
        file.write(REST)
    with open(link.brisk.top / "d/f", "rb", buffering=0) as file:
        first = file.read(100)
        link.cluster.dev("heal")
        eventually(lambda: link.brisk.session.stat("d/f").size > len(START), "the new bytes")
        eventually(lambda: os.fstat(file.fileno()).st_size > len(START), "the mount to show them")
        if mode == "wb":
            with pytest.raises(OSError) as failure:
                file.read()
            assert failure.value.errno == errno.ESTALE
            file.seek(0)
            assert file.read() == REST
        else:
            assert first + file.read() == START + REST


def test_a_killed_writers_reader_gets_all_that_was_acknowledged(link):
    (top := link.local / "doomed").mkdir()
    with link.cluster.spawn("arden", "mount", link.container, top) as mount:
        try:
            eventually(lambda: os.path.ismount(top), "the mount")
            file = os.open(top / "f", os.O_WRONLY | os.O_CREAT)
            os.write(file, b"start")
            await_size(link, 5, "f")
            with open(file, "wb", closefd=False) as buffered:
                buffered.write(REST)
            os.fsync(file)
            mount.send_signal(signal.SIGKILL)
            mount.wait()
            with contextlib.suppress(OSError):
                os.close(file)
        finally:
            subprocess.run(["fusermount3", "-quz", top])
    assert (link.brisk.top / "f").read_bytes() == b"start" + REST


def test_a_wait_outlasts_the_time_out_while_the_file_arrives(link):
    with mounted(link.cluster, "brisk", link.container, link.local / "hasty", "--timeout=5") as top:
        with created(link) as file:
            os.write(file.fileno(), b"start")
            await_size(link, 5)
            file.write(rest := noise(9_000_000))
        assert (top / "d/f").read_bytes() == b"start" + rest


def test_in_a_partition_only_an_open_file_is_asked_about_and_its_start_is_read(link, capfd):
    (link.arden.top / "closed").write_bytes(b"whole")
    link.arden.fs.pipe(f"{link.container}/put", b"whole")
    with link.arden.fs.open(f"{link.container}/appended", "ab") as file:
        file.write(b"whole")
    link.cluster.run("arden", "append", "-", f"{link.container}/piped", input=b"whole")
    (link.arden.top / "old").write_bytes(b"whole")
    os.rename(link.arden.top / "old", link.arden.top / "renamed")
    with mounted(link.cluster, "brisk", link.container, link.local / "logged") as top, created(link) as file:
        os.write(file.fileno(), b"start")
        await_size(link, 5)
        await_closings(link)
        link.brisk.session.catch_up(timeout=PATIENCE)
        link.cluster.dev("partition", "arden")
        os.write(file.fileno(), b"end")
        for name in "closed", "put", "appended", "piped", "renamed":
            assert (top / name).read_bytes() == b"whole"
            assert link.cluster.run("brisk", "cat", f"{link.container}/{name}").stderr == b""
        with opened(top / "d/f", os.O_RDWR | os.O_APPEND):
            assert "may lack its end" not in capfd.readouterr().err
        assert (top / "d/f").read_bytes() == b"start"
        assert '"d/f" may lack its end: it was being written at arden' in capfd.readouterr().err
        done = link.cluster.run("brisk", "cat", f"{link.container}/d/f")
        assert (done.stdout, b"arden may lack its end" in done.stderr) == (b"start", True)


def test_a_follower_asks_once(link, capfd):
    with mounted(link.cluster, "brisk", link.container, link.local / "logged") as top, created(link) as file:
        os.write(file.fileno(), b"one")
        await_size(link, 3)
        eventually((top / "d/f").exists, "the file")
        with open(top / "d/f", "rb", buffering=0) as follower:
            assert follower.read() == b"one"
            os.write(file.fileno(), b"two")
            assert eventually(follower.read, "more") == b"two"
            link.cluster.dev("partition", "arden")
            assert follower.read() == b""
        assert "may lack its end" not in capfd.readouterr().err


def test_a_light_writers_open_file_does_not_wait_for_anothers_backlog(link):
    with created(link) as file:
        os.write(file.fileno(), b"one")
        await_size(link, 3)
        link.arden.session.put("bulk", noise(12_000_000))
        assert (link.brisk.top / "d/f").read_bytes() == b"one"
        assert not link.brisk.session.exists("bulk")
    link.brisk.session.catch_up(timeout=PATIENCE)


def test_a_closing_is_no_change(link):
    session = link.arden.session
    with created(link) as file:
        os.write(file.fileno(), b"one")
        session.wait_for(os.getxattr(link.arden.top, "user.plait.token").decode(), PATIENCE)
        before, cut = (session.stat("d/f"), session.history("d/f")), session.view().cut
    await_closings(link)
    session.wait_for(os.getxattr(link.arden.top, "user.plait.token").decode(), PATIENCE)
    assert (session.stat("d/f"), session.history("d/f")) == before
    assert link.cluster.run("arden", "watch", link.container, "--since", cut, "--idle=0.5").stdout == b""
