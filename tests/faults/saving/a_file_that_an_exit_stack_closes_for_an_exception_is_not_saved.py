"""A program copies a command's output into a text file. The command fails halfway, which its context manager reports on leaving.
Both are entered on a `contextlib.ExitStack`, on one thread. The stack closes the file for that exception, so the old one must
stay. The last part has an `asyncio.TaskGroup` whose writing task fails. In the control, plain nested `with` takes the stack's place."""

import asyncio
import contextlib
import subprocess
import sys

import fsspec
from rig import check, up, verdict

CONTROL = "control" in sys.argv
up()
fs = fsspec.filesystem("plait")


@contextlib.contextmanager
def output_of(command):
    with subprocess.Popen(command, shell=True, stdout=subprocess.PIPE, text=True) as process:
        yield process.stdout
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)


def copy_output(file):
    source = output_of("echo half; exit 1")
    if CONTROL:
        with file as out, source as lines:
            out.writelines(lines)
    else:
        with contextlib.ExitStack() as stack:
            stack.enter_context(file).writelines(stack.enter_context(source))


async def write_half(out):
    out.write(b"half\n")
    raise KeyError


async def in_a_task(file):
    if CONTROL:
        with file as out:
            async with asyncio.TaskGroup() as group:
                group.create_task(write_half(out))
    else:
        async with contextlib.AsyncExitStack() as stack:
            out = stack.enter_context(file)
            (await stack.enter_async_context(asyncio.TaskGroup())).create_task(write_half(out))


for name, write in [
    ("fsspec.open", lambda: copy_output(fsspec.open("plait://c/f", "w"))),
    ("fs.open", lambda: copy_output(fs.open("c/f", "w"))),
    ("a task group", lambda: asyncio.run(in_a_task(fsspec.open("plait://c/f", "wb")))),
]:
    fs.pipe("c/f", b"old")
    try:
        write()
        raise SystemExit(2)
    except (subprocess.CalledProcessError, ExceptionGroup) as error:
        check(name, (left := fs.cat("c/f")) == b"old", f"{left} after {type(error).__name__}")

verdict("the old file")
