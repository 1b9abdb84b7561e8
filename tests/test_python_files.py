"""Python's open files under interrupts, threads, caches and refusals. They hang on the interpreter's ways."""

import asyncio
import contextlib
import gc
import gzip
import io
import queue
import subprocess
import sys
import weakref
import zipfile
from concurrent.futures import Future, ThreadPoolExecutor

import fsspec
import plait
import pytest
from harness import noise
from test_fsspec_safety import OLD, OPENERS, every_opener, fs, name, plain, read, write  # noqa: F401

# ruff: noqa: F811


@every_opener
@pytest.mark.filterwarnings(
    "ignore:.*dropped without close", "ignore::pytest.PytestUnraisableExceptionWarning"
)
def test_an_interrupt_at_any_call_leaves_the_old_file_or_the_new(fs, name, how):
    def interrupt(frame, event, _):
        nonlocal left
        if event == "call" and frame.f_code.co_name in ("write", "flush", "closed", "close", "__exit__"):
            left -= 1
            if left == -1:
                raise KeyboardInterrupt

    for calls in range(1000):
        fs.pipe(name, OLD)
        left = calls
        with contextlib.suppress(KeyboardInterrupt):
            try:
                with OPENERS[how](fs, name) as file:
                    write(file, "whole")
                    sys.setprofile(interrupt)
            finally:
                sys.setprofile(None)
        assert fs.cat(name) == OLD or read(fs, name, how) == b"whole"
        if left >= 0:
            break
    assert calls and read(fs, name, how) == b"whole"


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


@every_opener
def test_an_exit_stack_saves_unless_an_exception_leaves_it(fs, name, how):
    with pytest.raises(KeyError, match="not saved"), contextlib.ExitStack() as stack:
        write(stack.enter_context(OPENERS[how](fs, name)), "half")
        stack.callback({}.pop, "missing")
    assert fs.cat(name) == OLD
    with contextlib.ExitStack() as stack:
        write(stack.enter_context(OPENERS[how](fs, name)), "whole")
        stack.enter_context(contextlib.suppress(KeyError))
        raise KeyError
    assert read(fs, name, how) == b"whole"


@pytest.mark.parametrize("mode", ["w", "wb"])
@pytest.mark.parametrize("compression", [None, "gzip"])
def test_a_close_that_is_handed_to_a_thread_saves_only_a_good_write(fs, name, mode, compression):
    async def save(text, keys):
        file = await asyncio.to_thread(fs.open, name, mode, compression=compression)
        try:
            await asyncio.to_thread(file.write, text if mode == "w" else text.encode())
            keys.pop()
        finally:
            await asyncio.to_thread(file.close)

    with pytest.raises(KeyError, match="not saved"):
        asyncio.run(save("half", set()))
    assert fs.cat(name) == OLD
    asyncio.run(save("whole", {1}))
    with fs.open(name, compression=compression) as file:
        assert file.read() == b"whole"


def in_thread(call):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(call).result()


def test_a_close_in_another_threads_own_code_saves_nothing(arden):
    async def fail():
        file = arden.writer("f")
        try:
            file.write(b"half")
            raise KeyError
        finally:
            await asyncio.to_thread(lambda: file.close())

    arden.put("f", b"old")
    with pytest.raises(KeyError):
        asyncio.run(fail())
    assert arden.get("f") == b"old"


@every_opener
def test_an_except_block_means_the_same_in_a_pool(fs, name, how):
    file = plain(OPENERS[how](fs, name))
    write(file, "half")
    try:
        raise KeyError
    except KeyError:
        with pytest.raises(plait.Error, match="not saved"):
            in_thread(lambda: file.close())
    assert fs.cat(name) == OLD
    file = plain(OPENERS[how](fs, name))
    try:
        raise KeyError
    except KeyError:
        in_thread(lambda: write(file, "whole"))
        in_thread(lambda: file.close())
    assert read(fs, name, how) == b"whole"


def test_a_job_that_a_handler_starts_saves_the_files_that_are_opened_later(arden):
    files = queue.Queue()
    with ThreadPoolExecutor(1) as pool:
        try:
            raise KeyError
        except KeyError:
            job = pool.submit(lambda: files.get().close())
        file = arden.writer("f")
        file.write(b"whole")
        files.put(file)
        job.result()
    assert arden.get("f") == b"whole"


@every_opener
def test_a_look_at_closed_is_no_write(fs, name, how):
    file = plain(OPENERS[how](fs, name))
    with pytest.raises(KeyError, match="not saved"):
        try:
            write(file, "half")
            raise KeyError
        except KeyError:
            if hasattr(file, "closed") and not getattr(file, "closed", True):
                type(file).close(file)
            raise
    assert fs.cat(name) == OLD


@every_opener
def test_an_unknown_python_saves_nothing_beside_an_exception(fs, name, how, monkeypatch):
    monkeypatch.setattr(plait._intent._handlers, "IS_KNOWN", False)
    with pytest.raises((plait.Error, KeyError), match="not saved"), OPENERS[how](fs, name) as file:
        write(file, "half")
        raise KeyError
    assert fs.cat(name) == OLD
    with OPENERS[how](fs, name) as file:
        write(file, "whole")
    assert read(fs, name, how) == b"whole"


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


def test_good_writes_through_a_cache_are_saved(fs, container):
    names = [f"{container}/{number}" for number in range(4)]
    with fsspec.open_files([f"simplecache::plait://{it}" for it in names[:2]], "wb") as files:
        for file in files:
            file.write(b"new")
    cached = fsspec.filesystem("simplecache", fs=fs)
    with cached.transaction:
        cached.pipe(names[2], b"new")
        with cached.open(names[3], "w", compression="gzip") as file:
            file.write("new")
        assert fs.find(container) == names[:2]
    assert [*map(fs.cat, names[:3]), gzip.decompress(fs.cat(names[3]))] == [b"new"] * 4


def test_a_cache_shows_nothing_that_was_not_saved(cluster, fs, container, name):
    cached = fsspec.filesystem("simplecache", fs=fs)
    with pytest.raises(KeyError), cached.transaction:
        cached.pipe(name, b"rolled back")
        raise KeyError
    assert cached.cat(name) == OLD
    cluster.admin("quota", container, "--bytes", "1KiB")
    with pytest.raises(plait.QuotaError), cached.transaction:
        cached.pipe(name, noise(5000))
    assert (cached.cat(name), cached._intrans) == (OLD, False)


def test_writes_after_a_failed_commit_are_saved(fs, container):
    with pytest.raises(FileExistsError), fs.transaction:
        fs.pipe_file(f"{container}/f", b"loser", mode="create")
        fs.session(container).put("f", b"winner")
    fs.pipe(f"{container}/g", b"later")
    assert fs.session(container).get_many(["f", "g"]) == [b"winner", b"later"]


def test_a_transaction_saves_a_compressed_file(fs, name):
    with fs.transaction:
        fs.write_text(name, "new", compression="gzip")
        assert fs.cat(name) == OLD
    assert gzip.decompress(fs.cat(name)) == b"new"


def test_a_refused_append_is_kept_once(cluster, fs, container):
    cluster.admin("quota", container, "--bytes", "1KiB")
    first, second = noise(2000), noise(9000, 1)
    with fs.open(f"{container}/log", "ab", block_size=8000) as file:
        file.write(first)
        for call in file.flush, lambda: file.write(second):
            with pytest.raises(plait.QuotaError):
                call()
        cluster.admin("quota", container, "--bytes", "1MiB")
        file.write(second)
    assert fs.cat(f"{container}/log") == first + second


@pytest.mark.parametrize("codec", ["gzip", "bz2", "xz"])
def test_a_refused_compressed_append_is_kept_once(cluster, fs, container, codec):
    cluster.admin("quota", container, "--bytes", "1KiB")
    parts, refusals = [noise(1 << 20, seed) for seed in range(4)], 0
    with fs.open(f"{container}/log", "ab", block_size=8000, compression=codec) as file:
        for part in parts:
            try:
                file.write(part)
            except plait.QuotaError:
                refusals += 1
                cluster.admin("quota", container, "--bytes", "1GiB")
                file.write(part)
    assert refusals == 1
    assert fs.cat_file(f"{container}/log", compression=codec) == b"".join(parts)


def test_a_compressed_append_sends_its_full_blocks(fs, name):
    with fs.open(name, "ab", block_size=8000, compression="bz2") as file:
        file.write(noise(2 << 20))
        file.flush()
        assert fs.size(name) > 1 << 20


def test_nothing_passes_an_append_that_may_be_missing(fs, name):
    def fail(_):
        raise plait.UnavailableError("no answer")

    file = fs.open(name, "ab")
    file.write(b"one")
    append, file._append = file._append, fail
    with pytest.raises(plait.UnavailableError):
        file.flush()
    file._append = append
    for call in file.flush, lambda: file.write(b"two"), file.close:
        with pytest.raises(plait.Error, match="may be missing"):
            call()
    assert fs.cat(name) == OLD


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


def test_a_mappers_keys_are_no_patterns(fs, container):
    store = fs.get_mapper(f"{container}/d")
    store["chr1"] = b"kept"
    store.delitems(["*", "*1"])
    assert (store.getitems(["chr?"], on_error="omit"), dict(store)) == ({}, {"chr1": b"kept"})


def test_a_star_that_exists_is_no_pattern(fs, container):
    fs.pipe({f"{container}/*/meta": b"", f"{container}/chr1/chunk": b"kept"})
    with contextlib.suppress(FileNotFoundError):
        fs.rm(f"{container}/*/chunk")
    assert fs.cat(f"{container}/chr1/chunk") == b"kept"


@pytest.mark.parametrize("pattern", ["d//*.txt", "*//a.txt", "*/./a.txt", "*/../d/a.txt"])
def test_glob_refuses_what_exists_refuses(fs, container, pattern):
    fs.pipe(f"{container}/d/a.txt", b"")
    with pytest.raises(plait.InvalidError):
        fs.glob(f"{container}/{pattern}")


def test_get_follows_no_link_that_a_download_left(fs, container, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    session = fs.session(container)
    session.symlink(outside, "first/d")
    session.symlink(outside / "f", "first/f")
    session.download("first", tmp_path / "out")
    fs.pipe({f"{container}/second/d/f": b"new", f"{container}/f": b"new"})
    for source in "second/", "f":
        with pytest.raises(plait.LocalError):
            fs.get(f"{container}/{source}", f"{tmp_path}/out/", recursive=True)
    assert not list(outside.iterdir())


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


@every_opener
def test_a_context_manager_that_a_finally_closes_saves_nothing(fs, name, how):
    @contextlib.contextmanager
    def report():
        with OPENERS[how](fs, name) as file:
            yield file

    stack = contextlib.ExitStack()
    with pytest.raises(KeyError, match="not saved"):
        try:
            write(stack.enter_context(report()), "half")
            raise KeyError
        finally:
            stack.close()
    assert fs.cat(name) == OLD


@every_opener
def test_an_exception_that_a_helper_catches_again_still_passes(fs, name, how):
    def describe(future):
        with contextlib.suppress(KeyError):
            future.result()

    (future := Future()).set_exception(KeyError())
    file = OPENERS[how](fs, name).__enter__()
    with pytest.raises(KeyError, match="not saved"):
        try:
            future.result()
        finally:
            describe(future)
            write(file, "half")
            file.close()
    assert fs.cat(name) == OLD


def close_at_the_end(file):
    try:
        next(iter(()))
    except StopIteration:
        file.close()


def close_past_a_swallowed_error(file):
    with contextlib.ExitStack() as stack:
        stack.callback(file.close)
        stack.enter_context(contextlib.suppress(OSError))
        raise OSError


def close_with_a_last_word(file):
    try:
        raise OSError
    except OSError:
        write(file, "!")
        file.close()


def close_in_a_pool_at_the_end(file):
    try:
        next(iter(()))
    except StopIteration:
        in_thread(lambda: file.close())


def close_at_the_end_in_a_pool(file):
    in_thread(lambda: close_at_the_end(file))


@pytest.mark.parametrize("how", ["binary", "gzip text", "session text"])
@pytest.mark.parametrize(
    "close",
    [
        close_at_the_end,
        close_past_a_swallowed_error,
        close_with_a_last_word,
        close_in_a_pool_at_the_end,
        close_at_the_end_in_a_pool,
    ],
)
def test_an_inner_handler_hides_no_outer_exception(fs, name, how, close):
    def save(text):
        write(file := OPENERS[how](fs, name), text)
        close(file)
        assert read(fs, name, how).rstrip(b"!") == text.encode()

    file = OPENERS[how](fs, name)
    with pytest.raises(KeyError, match="not saved"):
        try:
            write(file, "half")
            raise KeyError
        finally:
            close(file)
    assert fs.cat(name) == OLD
    earlier = OPENERS[how](fs, name)
    with pytest.raises(KeyError):
        try:
            raise KeyError
        except KeyError:
            save("in except")
            write(earlier, "earlier")
            close(earlier)
            assert read(fs, name, how).rstrip(b"!") == b"earlier"
            raise
        finally:
            save("in finally")


def test_only_an_exception_that_is_still_handled_counts(fs, name):
    file = fs.open(name, "wb")
    with pytest.raises(KeyError, match="not saved"):
        try:
            file.write(b"half")
            raise KeyError
        finally:
            try:
                next(iter(()))
            except StopIteration:
                file.close()
    assert fs.cat(name) == OLD
    file = fs.open(name, "wb")
    try:
        try:
            file.write(b"whole")
            raise KeyError
        finally:
            next(iter(()))
    except StopIteration:
        file.close()
    assert fs.cat(name) == b"whole"


@every_opener
@pytest.mark.parametrize("rows_before", [1, 2])
def test_a_generator_that_was_given_a_file_hears_that_it_is_not_saved(fs, name, how, rows_before):
    def rows(file):
        with file:
            for row in "ab":
                write(file, row)
                yield

    source = rows(plain(OPENERS[how](fs, name)))
    with pytest.raises(plait.Error, match="not saved"):
        try:
            for _ in range(rows_before):
                next(source)
            raise KeyError
        finally:
            list(source)
    assert fs.cat(name) == OLD


@pytest.mark.parametrize("is_awaited", [True, False])
def test_a_second_call_of_the_coroutine_that_opened_a_file_saves_no_half(fs, name, is_awaited):
    async def call(function, *args):
        return function(*args)

    def finish(coroutine):
        try:
            coroutine.send(None)
        except StopIteration as end:
            return end.value

    async def fail():
        file = await call(fs.open, name, "wb") if is_awaited else finish(call(fs.open, name, "wb"))
        try:
            file.write(b"half")
            raise KeyError
        finally:
            await call(file.close) if is_awaited else finish(call(file.close))

    for _ in range(20):  # It takes the first call's address.
        with pytest.raises(KeyError, match="not saved"):
            finish(fail())
        assert fs.cat(name) == OLD


def test_a_compiled_wrapper_that_is_dropped_saves_nothing(fs, container):
    arrow = pytest.importorskip("pyarrow.fs")
    system = arrow.PyFileSystem(arrow.FSSpecHandler(fs))
    fs.pipe(name := f"{container}/f.gz", OLD)

    class Job:
        def open(self):
            self.stream = system.open_output_stream(name)
            self.stream.write(b"new")
            gc.collect()  # No cycle keeps a frame.

    job = Job()
    job.open()
    job.cycle = job
    with pytest.warns(RuntimeWarning, match="dropped without close"):
        job = Job()
        gc.collect()
    assert fs.cat(name) == OLD
    job.open()
    finish = job.stream.close
    finish()
    assert gzip.decompress(fs.cat(name)) == b"new"


def test_a_handled_failure_of_a_file_that_a_pool_opened_fails_no_process(fs, name):
    program = f"""if True:
        import concurrent.futures, contextlib, fsspec
        pool = concurrent.futures.ThreadPoolExecutor(1)
        file = pool.submit(fsspec.filesystem("plait").open, {name!r}, "wb").result()
        with contextlib.suppress(KeyError):
            try:
                pool.submit(file.write, b"half").result()
                raise KeyError
            finally:
                concurrent.futures.ThreadPoolExecutor(1).submit(file.close).result()"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (done.returncode, "was not saved" in done.stderr, fs.cat(name)) == (0, True, OLD), done.stderr


def test_a_weak_references_callback_saves_its_file(arden):
    class Job:
        pass

    arden.put("f", b"old")
    file, job = arden.writer("f"), Job()
    file.write(b"whole")
    job.itself, watcher = job, weakref.ref(job, lambda _: file.close())
    del job
    gc.collect()
    assert (watcher(), arden.get("f")) == (None, b"whole")


@every_opener
def test_the_end_of_a_with_block_is_not_taken_for_the_call_that_began_it(fs, name, how):
    opener = OPENERS[how]
    with opener(fs, name) as file:
        write(file, "whole")
    assert read(fs, name, how) == b"whole"


def close_in_a_task(file):
    async def close():
        file.close()

    return asyncio.shield(close())


@every_opener
def test_a_close_in_another_task_saves_only_a_good_write(fs, name, how):
    async def save(text, keys):
        file = OPENERS[how](fs, name).__enter__()
        try:
            write(file, text)
            keys.pop()
        finally:
            await close_in_a_task(file)

    with pytest.raises(plait.Error, match="not saved"):
        asyncio.run(save("half", set()))
    assert fs.cat(name) == OLD
    asyncio.run(save("whole", {1}))
    assert read(fs, name, how) == b"whole"


@every_opener
def test_a_task_saves_what_it_writes_while_the_opener_handles_an_exception(fs, name, how):
    async def finish(file):
        write(file, "whole")
        await close_in_a_task(file)

    async def main():
        file = OPENERS[how](fs, name).__enter__()
        try:
            raise KeyError
        except KeyError:
            await asyncio.create_task(finish(file))

    asyncio.run(main())
    assert read(fs, name, how) == b"whole"


@every_opener
@pytest.mark.parametrize("reports", [False, True])
def test_only_its_own_write_lets_an_except_block_save(fs, name, how, reports):
    def fail(file):
        try:
            raise KeyError
        except KeyError:
            write(file, "half")
            raise

    file = OPENERS[how](fs, name).__enter__()
    with pytest.raises(KeyError):
        try:
            fail(file)
        except KeyError:
            if reports:
                write(file, " failed")
            file.close()
            raise
    assert read(fs, name, how) == b"half failed" if reports else fs.cat(name) == OLD


@every_opener
@pytest.mark.parametrize("reports", [False, True])
def test_each_block_of_one_function_saves_by_its_own_write(fs, name, how, reports):
    file = OPENERS[how](fs, name).__enter__()
    with pytest.raises(KeyError):
        try:
            try:
                raise KeyError
            except KeyError:
                write(file, "half")
                raise
        except KeyError:
            if reports:
                write(file, " failed")
            file.close()
            raise
    assert read(fs, name, how) == b"half failed" if reports else fs.cat(name) == OLD


@pytest.mark.parametrize("end, left", [(StopAsyncIteration, b"new"), (KeyError, OLD)])
def test_a_waiting_tasks_exception_decides_a_close_in_another(fs, name, end, left):
    async def rows():
        file = await asyncio.to_thread(fs.open, name, "wb")
        try:
            await asyncio.to_thread(file.write, b"new")
            yield
            raise end
        except end:
            await close_in_a_task(file)

    async def main():
        async for _ in rows():
            pass

    with pytest.raises(plait.Error, match="not saved") if left == OLD else contextlib.nullcontext():
        asyncio.run(main())
    assert fs.cat(name) == left


@pytest.mark.parametrize("wrapper", [io.TextIOWrapper, io.BufferedWriter])
@pytest.mark.parametrize(
    "send", [asyncio.to_thread, lambda it: asyncio.get_running_loop().run_in_executor(None, it)]
)
def test_a_wrappers_close_in_a_pool_saves_no_half(fs, name, wrapper, send):
    async def main():
        file = wrapper(fs.open(name, "wb"))
        try:
            write(file, "half")
            raise KeyError
        except KeyError:
            await send(file.close)
            raise

    with pytest.raises(KeyError):
        asyncio.run(main())
    assert fs.cat(name) == OLD


def test_a_clean_up_saves_its_own_report_by_a_shielded_close(fs, name):
    async def report():
        file = fs.open(name, "wb")
        file.write(b"whole")
        await close_in_a_task(file)

    async def main():
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(report)
            await stack.enter_async_context(asyncio.timeout(0))
            await asyncio.sleep(60)

    with pytest.raises(TimeoutError):
        asyncio.run(main())
    assert fs.cat(name) == b"whole"


def test_a_pools_pool_saves_a_file_while_their_task_handles_an_exception(fs, name):
    def job():
        file = fs.open(name, "wb")
        file.write(b"whole")
        go.get()
        with ThreadPoolExecutor() as pool:
            pool.submit(file.close).result()

    async def main():
        running = asyncio.get_running_loop().run_in_executor(None, job)
        try:
            raise TimeoutError
        except TimeoutError:
            go.put(None)
            await running

    go = queue.Queue()
    asyncio.run(main())
    assert fs.cat(name) == b"whole"
