"""A Python file is saved by a good close, and by no other. That hangs on the interpreter's ways."""

import contextlib
import gc
import gzip
import io
import sys
import weakref
from concurrent.futures import Future

import pandas as pd
import plait
import pytest
from fsspec_files import (  # noqa: F401
    DROPPED,
    OLD,
    OPENERS,
    every_opener,
    fs,
    in_thread,
    name,
    needs_pandas,
    plain,
    read,
    write,
)

# ruff: noqa: F811


@every_opener
@pytest.mark.parametrize("failure", [ZeroDivisionError, KeyboardInterrupt])
def test_a_failed_write_leaves_the_old_file(fs, name, how, failure):
    with pytest.raises(failure, match="not saved"), OPENERS[how](fs, name) as file:
        write(file, "half")
        raise failure
    with pytest.raises(failure):
        file = plain(OPENERS[how](fs, name))
        try:
            write(file, "half")
            raise failure
        finally:
            file.close()
    del file
    gc.collect()
    assert fs.cat(name) == OLD


@every_opener
def test_a_good_write_is_saved_while_an_exception_is_handled(fs, name, how):
    def save(text):
        with OPENERS[how](fs, name) as file:
            write(file, text)
        assert read(fs, name, how) == text.encode()

    earlier = plain(OPENERS[how](fs, name))
    with pytest.raises(KeyError):
        try:
            raise KeyError
        except KeyError:
            save("in except")
            write(earlier, "opened before")
            earlier.close()
            assert read(fs, name, how) == b"opened before"
            raise
        finally:
            save("in finally")


def tidy(file):
    if not file.closed:
        file.flush()
        file.close()


def leave(file):
    with file:
        print("giving up")


@every_opener
@pytest.mark.parametrize("close", [None, tidy, leave])
def test_a_close_that_only_cleans_up_in_an_except_block_saves_nothing(fs, name, how, close):
    file = plain(OPENERS[how](fs, name))
    with pytest.raises(KeyError, match="not saved"):
        try:
            write(file, "half")
            raise KeyError
        except KeyError as error:
            print("failed:", error, file.closed, file.writable())
            close(file) if close else file.close()
            raise
    assert fs.cat(name) == OLD


@every_opener
def test_a_close_says_that_it_saves_nothing_where_the_exception_may_end(fs, name, how):
    file, is_fatal = plain(OPENERS[how](fs, name)), False
    with pytest.raises(plait.Error, match="not saved"):
        try:
            write(file, "half")
            raise KeyError
        except KeyError as error:
            print("failed:", error)
            file.close()
            if is_fatal:
                raise
    assert fs.cat(name) == OLD


@every_opener
def test_the_end_of_the_input_is_no_failure(fs, name, how):
    file, parts = plain(OPENERS[how](fs, name)), iter(["who", "le"])
    try:
        while True:
            write(file, next(parts))
    except StopIteration:
        file.close()
    assert read(fs, name, how) == b"whole"


def test_a_wrappers_last_bytes_are_no_good_write(fs, name):
    file = fs.open(name, "wb")
    text = io.TextIOWrapper(gzip.GzipFile(fileobj=file, mode="wb"))
    with pytest.raises(KeyError, match="not saved"):
        try:
            text.write("half")
            raise KeyError
        except KeyError:
            text.close()
            file.close()
            raise
    assert fs.cat(name) == OLD


@every_opener
def test_a_write_that_raises_the_handled_exception_again_is_not_saved(fs, name, how):
    with pytest.raises(KeyError):
        try:
            raise KeyError
        except KeyError:
            with OPENERS[how](fs, name) as file:
                write(file, "half")
                raise
    assert fs.cat(name) == OLD


@every_opener
def test_a_dropped_file_is_not_saved_and_says_so(fs, name, how):
    with pytest.warns(RuntimeWarning, match=DROPPED):
        write(plain(OPENERS[how](fs, name)), "half")
        gc.collect()
    assert fs.cat(name) == OLD


@every_opener
def test_an_exit_that_cuts_a_write_short_is_no_success(fs, name, how):
    with pytest.raises(plait.Error, match="not saved"), OPENERS[how](fs, name) as file:
        write(file, "half")
        sys.exit(0)
    assert fs.cat(name) == OLD


@pytest.mark.filterwarnings(f"ignore:.*{DROPPED}")
@needs_pandas
def test_a_failure_in_pandas_leaves_the_old_file(fs, name):
    class Unprintable:
        def __str__(self):
            raise KeyboardInterrupt

    frame, url = pd.DataFrame({"a": [1] * 1000 + [Unprintable()]}), f"plait://{name}"
    for compression in None, "gzip", "zip":
        with pytest.raises(KeyboardInterrupt):
            frame.to_csv(url, chunksize=10, compression=compression)
    for attempt in (
        lambda: frame.to_csv(url, compression={"method": "gzip", "no_such_option": 1}),
        lambda: frame.to_pickle(url),
        lambda: pd.DataFrame({"a": [1]}).to_parquet(url, compression="no such codec"),
    ):
        with pytest.raises(Exception, match=r"no_such_option|pickle|local object|codec"):
            attempt()
    gc.collect()
    assert fs.cat(name) == OLD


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
