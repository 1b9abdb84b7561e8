"""A write through `simplecache::plait://` fails halfway: in the `with` block of `fsspec.open_files`, with a
text file that is then dropped unclosed, or in a transaction that goes on without it. The old files must stay.
The control leaves out `simplecache::`."""

import contextlib
import gc
import sys
import warnings

import fsspec
from rig import check, up, verdict

CONTROL = "control" in sys.argv
up()
warnings.simplefilter("ignore")
fs, URL = fsspec.filesystem("plait"), "plait://c/" if CONTROL else "simplecache::plait://c/"


def open_files():
    with fsspec.open_files([URL + "open_files", URL + "untouched"], "wb") as files:
        files[0].write(b"half" * 10000)
        raise KeyError


def dropped():
    file = fsspec.open(URL + "dropped", "w").open()
    file.write("half")
    raise KeyError


def transaction():
    cached = fs if CONTROL else fsspec.filesystem("simplecache", fs=fs)
    with cached.transaction, contextlib.suppress(KeyError), cached.open("c/transaction", "wb") as file:
        file.write(b"half")
        raise KeyError


names = ["open_files", "untouched", "dropped", "transaction"]
fs.pipe({f"c/{name}": b"old" for name in names})
for failing in open_files, dropped, transaction:
    with contextlib.suppress(Exception):
        failing()
    gc.collect()
for name in names:
    check(name, (left := fs.cat(f"c/{name}")) == b"old", f"{len(left)} bytes, {left[:8]}")

verdict("the old files")
