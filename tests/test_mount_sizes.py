"""After each random change in one mount, another must show the file whichever way a program asks."""

import contextlib
import fcntl
import mmap
import os
import random
import subprocess
import sys

import pytest
from mounts import opened
from seeded import SEEDS, mounts_of_one_site

BUSY_READER = """
import os, sys
while True:
    file = os.open(sys.argv[1], os.O_RDONLY)
    os.read(file, 8)
    os.close(file)
"""


@contextlib.contextmanager
def busy_readers(path, count):
    readers = [subprocess.Popen([sys.executable, "-c", BUSY_READER, path]) for _ in range(count)]
    try:
        yield
        assert [reader.poll() for reader in readers] == [None] * count
    finally:
        for reader in readers:
            reader.kill()
            reader.wait()


def change(rng, file, model):
    data = rng.randbytes(rng.choice([1, 17, 4096, 5000, 4097 - len(model) % 4096]))
    match rng.choice(["append", "append", "overwrite", "resize", "map"] if model else ["append"]):
        case "append":
            assert os.lseek(file, 0, os.SEEK_END) == len(model)
            os.write(file, data)
            model += data
        case "overwrite":
            os.pwrite(file, data, at := rng.randrange(len(model)))
            model[at : at + len(data)] = data
        case "resize":
            os.ftruncate(file, size := rng.randrange(len(model) + 3000))
            model[:] = model[:size].ljust(size, b"\0")
        case "map":
            with mmap.mmap(file, 0) as mapping:
                assert copy_of(mapping) == model
                mapping[-1] = model[-1] = data[0]
                os.pread(file, 1, 0)


def copy_of(mapping):
    """The kernel copies it, so a page that would raise `SIGBUS` only ends the copy."""
    with open(os.memfd_create("copy"), "r+b", buffering=0) as copy:
        copy.write(mapping)
        return os.pread(copy.fileno(), len(mapping), 0)


def check_read(file, model):
    assert os.pread(file, len(model) + 1, 0) == model


def check_seek(file, model):
    assert os.lseek(file, 0, os.SEEK_END) == len(model)


def check_sendfile(file, model):
    with open(os.memfd_create("copy"), "r+b", buffering=0) as copy:
        while os.sendfile(copy.fileno(), file, copy.tell(), 1 << 20):
            pass
        assert copy.tell() == len(model)
        check_read(copy.fileno(), model)


def check_mapping(file, model):
    if model:
        with mmap.mmap(file, 0, prot=mmap.PROT_READ) as mapping:
            assert copy_of(mapping) == model


@pytest.mark.parametrize("seed", SEEDS)
def test_every_way_to_read_shows_another_mounts_change(new_cluster, tmp_path, seed):
    rng, model = random.Random(seed), bytearray()
    with mounts_of_one_site(new_cluster, tmp_path, seed, 2) as tops, contextlib.ExitStack() as stack:
        held = {top: stack.enter_context(opened(top / "f")) for top in tops}
        for top in tops:
            stack.enter_context(busy_readers(top / "f", 2 * (seed % 2)))
        for _ in range(300):
            there, here = rng.sample(tops, 2)
            fcntl.flock(held[there], fcntl.LOCK_EX)
            change(rng, held[there], model)
            if opens := rng.random() < 0.5:
                os.fsync(held[there])
            fcntl.flock(held[there], fcntl.LOCK_UN)

            check = rng.choice([check_read, check_seek, check_sendfile, check_mapping])
            if opens:
                flags = rng.choice([os.O_RDONLY, os.O_WRONLY if check is check_seek else os.O_RDWR])
                with opened(here / "f", flags) as file:
                    check(file, model)
            else:
                fcntl.flock(held[here], fcntl.LOCK_SH)
                check(held[here], model)
                fcntl.flock(held[here], fcntl.LOCK_UN)
