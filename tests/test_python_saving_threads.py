"""Whether a Python file is saved when another thread or task closes it."""

import asyncio
import contextlib
import io
import queue
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import plait
import pytest
from fsspec_files import OLD, OPENERS, every_opener, fs, in_thread, name, plain, read, write  # noqa: F401

# ruff: noqa: F811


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
