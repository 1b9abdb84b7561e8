"""Python's open files with text, compression and refusals, and at the end of their process."""

import gc
import io
import subprocess
import sys
import zipfile
from concurrent.futures import ThreadPoolExecutor

import fsspec
import plait
import pytest
from fsspec_files import OLD, OPENERS, every_opener, fs, name, read, write  # noqa: F401
from harness import noise

# ruff: noqa: F811


@every_opener
def test_a_refusal_reaches_the_caller(cluster, fs, container, how):
    cluster.admin("quota", container, "--bytes", "1KiB")
    with pytest.raises(plait.QuotaError), OPENERS[how](fs, f"{container}/f") as file:
        write(file, noise(5000).hex())


@pytest.mark.parametrize("codec", ["gzip", "bz2", "xz", "zip"])
def test_a_compressed_file_reads_back(fs, name, codec):
    fs.write_text(name, "one\ntwo\n", compression=codec)
    with fsspec.open(f"plait://{name}", "rt", compression=codec) as text:
        assert list(text) == ["one\n", "two\n"]
    with fs.open(name, compression=codec) as file:
        assert (list(file), file.seek(2), file.read(3), file.tell()) == ([b"one\n", b"two\n"], 2, b"e\nt", 5)


@pytest.mark.parametrize("mode", ["w", "a"])
@pytest.mark.parametrize("compression", [None, "gzip"])
def test_threads_share_a_text_file(fs, container, mode, compression):
    lines = [noise(100, number).hex() + "\n" for number in range(8000)]
    with (
        fs.open(f"{container}/f", mode, 50_000, compression=compression) as file,
        ThreadPoolExecutor(8) as pool,
    ):
        list(pool.map(lambda start: file.writelines(lines[start::8]), range(8)))
    with fs.open(f"{container}/f", compression=compression) as file, ThreadPoolExecutor(8) as pool:
        assert sorted(pool.map(lambda _: file.read(201).decode(), lines)) == sorted(lines)


@pytest.mark.parametrize(
    "program, code",
    [
        ("fs.open(name, 'w').write('x')", 1),
        ("file = fs.open(name, 'wb')", 1),
        ("file = fs.open(name, 'wb'); sys.exit(3)", 3),
        ("fsspec.open('simplecache::plait://' + name, 'w').open().write('x')", 1),
        ("fs.open(name, 'w').write('x'); fs.write_text(name, 'again')", 0),
        ("fs.open(name, 'wb').discard()", 0),
        ("file = fs.open(name, 'wb'); atexit.register(file.close)", 0),
        ("file = fs.open(name, 'wb'); os.fork() or sys.exit(); file.close(); sys.exit(os.wait()[1] >> 8)", 0),
    ],
)
def test_a_process_that_leaves_a_file_unsaved_fails(fs, name, program, code):
    start = f"import atexit, fsspec, os, sys; fs, name = fsspec.filesystem('plait'), {name!r}; "
    done = subprocess.run([sys.executable, "-c", start + program], capture_output=True, text=True)
    assert (done.returncode, "plait: not saved" in done.stderr) == (code, code == 1), done.stderr


@pytest.mark.parametrize("handler", ["atexit.register(", "weakref.finalize(fs, "])
@pytest.mark.parametrize(
    "end, code, left",
    [
        ("1 / 0", 1, OLD),
        ("sys.exit()", 0, b"new"),
        ("code.InteractiveInterpreter().runsource('1 / 0')", 0, b"new"),
    ],
)
def test_a_close_at_exit_after_a_crash_leaves_the_old_file(fs, name, handler, end, code, left):
    program = f"""if True:
        import atexit, code, fsspec, sys, weakref
        fs = fsspec.filesystem("plait")
        file = fs.open({name!r}, "w")
        {handler}file.close)
        {handler}fs.write_text, {name!r} + ".report", "ended")
        file.write("new")
        {end}"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (done.returncode, fs.cat(name), fs.cat(name + ".report")) == (code, left, b"ended"), done.stderr
    assert ("not saved" in done.stderr) == (left == OLD)


def test_closing_a_zip_file_system_saves_it(fs, name):
    archive = fsspec.filesystem("zip", fo=f"plait://{name}", mode="w")
    archive.pipe_file("a", b"x")
    archive.close()
    assert zipfile.ZipFile(io.BytesIO(fs.cat(name))).read("a") == b"x"


@pytest.mark.parametrize("encoding", ["utf-16", "utf-8-sig"])
def test_a_text_file_has_one_byte_order_mark(fs, container, encoding):
    for mode in "wa":
        with fs.open(f"{container}/f", mode, encoding=encoding) as file:
            if file.seekable() != (mode == "w"):  # An `assert` would be rewritten.
                raise AssertionError
            file.write(mode)
        with fsspec.open(f"plait://{container}/g", "a", encoding=encoding) as file:
            file.write(mode)
    assert fs.cat(f"{container}/f") == fs.cat(f"{container}/g") == "wa".encode(encoding)


@pytest.mark.parametrize("how", ["binary", "gzip", "bz2", "zip", "url"])
def test_a_bad_buffer_leaves_the_file_usable(fs, name, how):
    (released := memoryview(b"gone")).release()
    with OPENERS[how](fs, name) as file:
        with pytest.raises(TypeError):
            file.write(released)
        assert file.write(memoryview(b"a-b-c-")[::2]) == 3
    assert read(fs, name, how) == b"abc"


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize(
    "opener", [lambda fs, *a, **k: fs.open(*a, **k), lambda _, *a, **k: fsspec.open(*a, **k).open()]
)
def test_a_refused_text_option_leaves_no_debt(fs, name, opener, compression, recwarn):
    fs.pipe(name, OLD)
    with pytest.raises(LookupError):
        opener(fs, f"plait://{name}", "w", compression=compression, encoding="nope")
    gc.collect()
    assert not [it for it in recwarn if f"{name!r} was not saved" in str(it.message)]
    assert fs.cat(name) == OLD
