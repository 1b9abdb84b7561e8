"""No bytes that a Python file was given vanish. It is saved, or the program is told and they are kept."""

import ast
import asyncio
import contextlib
import gc
import gzip
import json
import os
import random
import signal
import subprocess
import sys
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import plait
import pytest
from fsspec_files import OLD, OPENERS, fs, name, plain, write  # noqa: F401
from harness import PATIENCE, eventually, noise

# ruff: noqa: F811

MIB = 1 << 20


@pytest.fixture
def kept(cluster, container, tmp_path):
    """The path and the bytes of each file that `plait lost` lists."""

    def lost(*args):
        return cluster.plait("--config", cluster.config("arden"), "lost", container, *args).stdout

    def copy(entry):
        lost("--get", entry["id"], place := tmp_path / entry["id"])
        return entry["path"], place.read_bytes()

    return lambda: sorted(copy(json.loads(line)) for line in lost("--json").splitlines())


def fail_in_with(opened):
    with contextlib.suppress(KeyError), opened() as file:
        write(file, "bytes")
        raise KeyError


def fail_before_finally(opened):
    with contextlib.suppress(KeyError):
        try:
            write(file := plain(opened()), "bytes")
            raise KeyError
        finally:
            with ThreadPoolExecutor(1) as pool:
                pool.submit(file.close).result()


def drop(opened):
    write(plain(opened()), "bytes")


def drop_in_a_cycle(opened):
    write(file := plain(opened()), "bytes")
    (cycle := [file]).append(cycle)


WAYS = {**OPENERS, "cache": lambda fs, name: fsspec.open(f"simplecache::plait://{name}", "wb")}


@pytest.mark.parametrize("how", ["binary", "url gzip text", "session text", "cache"])
@pytest.mark.parametrize("end", [fail_in_with, fail_before_finally, drop, drop_in_a_cycle])
def test_a_file_that_is_not_saved_warns_and_is_kept(fs, name, kept, how, end):
    with pytest.warns(RuntimeWarning, match="not saved.*plait lost"):
        end(lambda: WAYS[how](fs, name))
        gc.collect()
    ((path, data),) = kept()
    assert (fs.cat(name), path, gzip.decompress(data) if "gzip" in how else data) == (OLD, "f", b"bytes")


@pytest.mark.parametrize("mode", ["wb", "w+b"])
def test_a_large_file_is_kept_as_it_stood(fs, name, kept, mode):
    data = noise(7 * MIB)
    with contextlib.suppress(KeyError), fs.open(name, mode) as file:
        file.write(data)
        file.seek(1)
        file.write(b"header")
        raise KeyError
    assert kept() == [("f", data[:1] + b"header" + data[7:])]


@pytest.mark.parametrize("size", [5, 6 * MIB])
def test_a_close_that_raises_keeps_the_bytes(fs, container, name, kept, size):
    data, session = noise(size), fs.session(container)
    modes = {"doubt": "wb", "new": "xb", "directory": "wb", "log": "ab", "f": "r+b"}
    files = {
        path: fs.open(f"{container}/{path}", mode, 8 * MIB if "a" in mode else None)
        for path, mode in modes.items()
    }
    for file in files.values():
        file.write(data)
    session.put_many({"new": b"", "directory/below": b"", "log": b"", "f": b""})
    try:
        raise KeyError
    except KeyError:
        with pytest.raises(plait.Error, match="plait lost"):
            files["doubt"].close()
    for path in "new", "directory", "log", "f":
        with pytest.raises(plait.Error):
            files[path].close()
    assert kept() == sorted((path, data + OLD[size:] * (path == "f")) for path in modes)


def test_a_report_that_a_clean_up_has_opened_in_a_task_is_refused_and_kept(fs, name, kept):
    async def main():
        try:
            raise KeyError
        finally:
            file = await asyncio.shield(asyncio.to_thread(lambda: fs.open(name, "wb")))
            file.write(b"whole")
            await asyncio.shield(asyncio.to_thread(lambda: file.close()))

    with pytest.raises(plait.Error, match="not saved"):
        asyncio.run(main())
    assert (fs.cat(name), kept()) == (OLD, [("f", b"whole")])


def test_a_report_that_an_except_block_has_written_in_a_task_is_refused_and_kept(fs, name, kept):
    async def main():
        file = fs.open(name, "wb")
        try:
            raise KeyError
        except KeyError:
            await asyncio.shield(asyncio.to_thread(file.write, b"whole"))
            await asyncio.shield(asyncio.to_thread(file.close))

    with pytest.raises(plait.Error, match="not saved"):
        asyncio.run(main())
    assert (fs.cat(name), kept()) == (OLD, [("f", b"whole")])


def test_ctrl_c_in_a_large_write_keeps_its_start(cluster, fs, name, kept):
    program = f"""if True:
        import fsspec, random, signal
        data = random.Random(0).randbytes(16 << 20)
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with fsspec.open("plait://{name}", "wb") as file:
            file.write(data)
            more = data * 8
            signal.setitimer(signal.ITIMER_REAL, 0.001)
            file.write(more)"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (done.returncode, "was not saved" in done.stderr, fs.cat(name)) == (-2, True, OLD)
    ((_, start),) = kept()
    assert len(start) >= 16 * MIB and (random.Random(0).randbytes(16 * MIB) * 9).startswith(start)


def test_a_transaction_keeps_what_it_rolls_back(fs, container, name, kept):
    with pytest.warns(RuntimeWarning, match="transaction"), contextlib.suppress(KeyError), fs.transaction:
        fs.write_text(name, "closed")
        (file := fs.open(f"{container}/g", "wb")).write(b"open")
        raise KeyError
    assert (file.closed, kept()) == (True, [("f", b"closed"), ("g", b"open")])


@pytest.mark.parametrize("end", ["close", "abort"])
def test_a_session_keeps_its_open_files_before_it_ends(arden, kept, end):
    (file := arden.writer("f")).write(data := noise(MIB))
    getattr(arden, end)()
    with pytest.raises(plait.ClosedError):
        file.close()
    assert kept() == [("f", data)]


@pytest.mark.parametrize("options", [{"mode": "wb"}, {"mode": "w", "compression": "gzip"}])
def test_nothing_is_kept_of_a_file_that_is_discarded_or_saved(fs, name, kept, options, recwarn):
    with fs.open(name, **options) as file:
        write(file, "given up")
        file.discard()
    with fsspec.open(f"plait://{name}", **options) as file:
        write(file, "given up")
        file.discard()
    assert fs.cat(name) == OLD
    with fs.open(name, **options) as file:
        write(file, "saved")
    with pytest.raises(FileExistsError):
        fs.pipe_file(name, b"the caller has these", mode="create")
    assert (kept(), [it for it in recwarn if name in str(it.message)]) == ([], [])


PINNED = "threading.Thread(target=lambda file: time.sleep(99), args=[file], daemon=True).start()"


@pytest.mark.parametrize(
    "opening, ending, code",
    [
        ("fs.open(name, 'w')", "", 1),
        ("fs.open(name, 'w')", "1 / 0", 1),
        ("fs.open(name, 'w')", "raise KeyboardInterrupt", -2),
        ("fs.open(name, 'w')", PINNED, 1),
        ("fs.open(name, 'a')", PINNED, 1),
        ("fs.open(name, 'w')", PINNED + "; raise KeyboardInterrupt", -2),
        ("fs.open(name, 'w', compression='gzip')", "def cycle(): pass", 1),
        ("io.TextIOWrapper(fs.open(name, 'wb'))", "def cycle(): pass", 1),
        ("fsspec.open('simplecache::plait://' + name, 'w').open()", "", 1),
    ],
)
def test_a_file_that_is_open_at_the_exit_is_kept(fs, name, kept, opening, ending, code):
    start = f"import fsspec, io, threading, time; fs, name = fsspec.filesystem('plait'), {name!r}"
    program = f"{start}\nfile = {opening}\nfile.write('bytes')\n{ending}"
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert done.returncode == code, done.stderr
    ((path, data),) = kept()
    assert (fs.cat(name), path, zlib.decompress(data, 31) if "gzip" in opening else data) == (
        OLD,
        "f",
        b"bytes",
    )


def test_a_worker_keeps_the_file_that_it_leaves_open(fs, name, kept):
    program = f"""if True:
        import fsspec, multiprocessing, plait, sys
        def work():
            sys.file = fsspec.filesystem("plait").open({name!r}, "w")
            sys.file.write("bytes")
        (worker := multiprocessing.get_context("fork").Process(target=work)).start()
        worker.join()
        sys.exit(worker.exitcode)"""
    assert subprocess.run([sys.executable, "-c", program], capture_output=True).returncode == 1
    assert kept() == [("f", b"bytes")]


@pytest.mark.parametrize("mode, code", [("w", 0), ("a", 0), ("w+", 7)])
def test_os_exit_keeps_open_files_and_its_status(fs, name, kept, mode, code):
    program = f"""if True:
        import fsspec, os
        file = fsspec.filesystem("plait").open({name!r}, {mode!r})
        file.write("bytes")
        os._exit({code})"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (done.returncode, "not saved" in done.stderr, fs.cat(name)) == (code, True, OLD)
    eventually(lambda: kept() == [("f", b"bytes")], "the kept file")


def run_with_local_copies(program, folder):
    """Its exit code, and the bytes of each local copy, which its messages must name."""
    env = {**os.environ, "TMPDIR": str(folder)}
    done = subprocess.run([sys.executable, "-c", program], env=env, capture_output=True, timeout=PATIENCE)
    copies = list(folder.glob("plait-unsaved-*"))
    assert all(bytes(it) in done.stderr and it.stat().st_mode & 0o777 == 0o600 for it in copies), done.stderr
    return done.returncode, [it.read_bytes() for it in copies]


@pytest.mark.parametrize("mode", ["wb", "w+b"])
def test_a_local_file_gets_the_bytes_that_the_site_refuses(cluster, container, fs, name, tmp_path, mode):
    eventually(lambda: b"all 9 nodes" in cluster.admin("quota", container, "--bytes", "1KiB").stdout)
    program = f"""if True:
        import fsspec, random
        with fsspec.open("plait://{name}", {mode!r}) as file:
            file.write(random.Random(0).randbytes(1 << 20))
            file.seek(1)
            file.write(b"header")
            file.truncate(2 << 20)"""
    data = random.Random(0).randbytes(MIB)
    code, copies = run_with_local_copies(program, tmp_path)
    assert (code, copies == [data[:1] + b"header" + data[7:] + bytes(MIB)]) == (1, True)


@pytest.fixture
def exit_at_a_silent_site(new_cluster, tmp_path):
    """Writes so many bytes, stops the site and calls `os._exit(3)`."""
    cluster = new_cluster("--sites=arden")
    pids = [cluster.pid(node) for node in cluster.nodes("arden")]
    program = f"""if True:
        import os, plait, signal
        session = plait.connect({str(cluster.config("arden"))!r}, "c", timeout=3600)
        (file := session.writer("f")).write(b"x" * SIZE)
        for pid in {pids}:
            os.kill(pid, signal.SIGSTOP)
        os._exit(3)"""
    yield lambda size: run_with_local_copies(program.replace("SIZE", str(size)), tmp_path)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def test_os_exit_does_not_wait_out_a_silent_site(exit_at_a_silent_site):
    assert exit_at_a_silent_site(5) == (3, [b"xxxxx"])


def test_a_large_file_that_fails_in_an_outage_is_kept_whole(exit_at_a_silent_site):
    _, (copy,) = exit_at_a_silent_site(MIB + 5)
    assert copy[MIB:] == b"xxxxx"
    assert set(copy) == set(b"x")


def test_a_dropped_file_is_saved_only_where_it_replaces_nothing(fs, container, kept):
    def fail():
        file = fs.open(f"{container}/half", "w")
        file.write("half")
        raise KeyError

    with pytest.warns(ResourceWarning, match="was saved, but"):
        json.dump(1, fs.open(f"{container}/f", "w"))
    with pytest.warns(RuntimeWarning, match="may not replace"):
        json.dump(2, fs.open(f"{container}/f", "w"))
    with pytest.warns(RuntimeWarning, match="dropped"):
        try:  # noqa: SIM105
            fail()
        except KeyError:
            pass
    assert (fs.cat(f"{container}/*"), kept()) == ({f"{container}/f": b"1"}, [("f", b"2"), ("half", b"half")])


@pytest.mark.parametrize("block", ["finally", "except KeyError"])
@pytest.mark.parametrize("ends_there", [True, False])
def test_a_handler_that_was_running_when_any_thread_opened_a_file_has_not_cut_it(fs, name, block, ends_there):
    def start():
        files.append(fs.open(name, "wb"))
        files[0].write(b"new")

    files, thread = [], threading.Thread(target=start)
    step = f"""if True:
        try:
            try:
                raise KeyError
            {block}:
                thread.start()
                thread.join()
                ends_there and files[0].close()
                {"pass" if block == "finally" else "raise"}
        finally:
            files[0].close()"""
    with pytest.raises(KeyError):
        exec(step, {"thread": thread, "files": files, "ends_there": ends_there})
    assert fs.cat(name) == (b"new" if ends_there else OLD)


@pytest.mark.filterwarnings("error")
def test_a_warning_that_is_an_error_hides_no_exception(fs, name, capsys):
    with pytest.raises(KeyError), fs.open(name, "w") as file:
        file.write("half")
        raise KeyError
    assert "was not saved" in capsys.readouterr().err


def test_the_guessing_has_one_entry_point():
    top = Path(plait.__file__).parent
    for module in set(top.rglob("*.py")) - set(top.glob("_intent/*")):
        for node in ast.walk(ast.parse(module.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                line = ast.unparse(node)
                assert "_intent" not in line or line.endswith("._intent import Intent"), module
                assert line not in ("import dis", "import gc", "import inspect"), module


def test_a_file_in_too_many_parts_is_refused_and_kept(arden, kept):
    count, expected = 250_000, bytearray(b"." * 4_000_000)
    with pytest.raises(ValueError, match="scattered parts"), arden.writer("table") as file:
        file.write(expected)
        for at in range(0, 16 * count, 16):
            file.seek(at)
            file.write(b"abcd")
            expected[at : at + 4] = b"abcd"
    eventually(lambda: kept() == [("table", expected)], "the kept file")


def test_a_cached_file_whose_path_a_directory_has_taken_is_kept(fs, container, kept):
    file = fsspec.open(f"simplecache::plait://{container}/out", "wb").open()
    file.write(b"bytes")
    fs.pipe(f"{container}/out/inner", b"")
    with pytest.raises(IsADirectoryError):
        file.close()
    assert kept() == [("out", b"bytes")]


@pytest.mark.parametrize("sessions", [1, 4])
def test_one_of_the_updates_that_close_at_once_is_saved_and_the_others_are_kept(fs, name, kept, sessions):
    def update(number):
        own = fsspec.filesystem("plait", timeout=PATIENCE + number % sessions)
        with contextlib.suppress(plait.StaleError):
            with own.open(name, "r+b") as file:
                file.seek(number)
                file.write(b"x")
                all_written.wait()
            return number

    all_written = threading.Barrier(4, timeout=PATIENCE)
    with ThreadPoolExecutor(4) as pool:
        for _ in range(3):
            fs.pipe(name, b"....")
            saved = [number for number in pool.map(update, range(4)) if number is not None]
            assert saved == [fs.cat(name).index(b"x")]
    assert len(kept()) == 9
