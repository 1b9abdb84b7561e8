"""Sparse files in a mount."""

import errno
import mmap
import os
import subprocess

import pytest
from mounts import opened

MIB = 1 << 20


def data_ranges(file):
    ranges, end = [], 0
    with pytest.raises(OSError, check=lambda error: error.errno == errno.ENXIO):
        while True:
            start = os.lseek(file, end, os.SEEK_DATA)
            ranges.append((start, end := os.lseek(file, start, os.SEEK_HOLE)))
    return ranges


def test_a_sparse_file_stays_sparse_when_cp_copies_it_out(mount, tmp_path):
    with opened(path := mount() / "db") as file:
        os.pwrite(file, b"data", 20 * MIB)
        os.truncate(file, 64 * MIB)
    subprocess.run(["cp", path, copy := tmp_path / "copy"], check=True)
    assert copy.stat().st_blocks * 512 < MIB
    assert copy.read_bytes() == (bytes(20 * MIB) + b"data").ljust(64 * MIB, b"\0")


def test_seeking_finds_all_data_that_is_queued_mapped_or_unlinked(mount):
    with opened(path := mount() / "f") as file:
        os.truncate(file, 4 * MIB)
        assert data_ranges(file) == []
        os.pwrite(file, b"queued", 10)
        with mmap.mmap(file, 0) as mapping:
            mapping[MIB : MIB + 6] = b"mapped"
            assert data_ranges(file) == [(10, 16), (MIB, MIB + 6)]
        path.unlink()
        os.pwrite(file, b"unlinked", 2 * MIB)
        assert data_ranges(file) == [(0, 4 * MIB)]


def test_seeking_passes_any_number_of_pieces(mount):
    with opened(mount() / "f") as file:
        for offset in reversed(range(5000)):
            os.pwrite(file, b"x", offset)
        os.truncate(file, MIB)
        assert data_ranges(file) == [(0, 5000)]
