"""Times fsspec, zarr and Parquet on a site of three nodes, in turn with s3fs on MinIO with two drives.

It needs a release build of the module, `plait` and `minio` on PATH, and s3fs, zarr, pandas, pyarrow and dask.
"""

import argparse
import contextlib
import filecmp
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import zarr
from minio_server import minio

KIB, MIB = 1 << 10, 1 << 20


@dataclass
class Turn:
    """One job's run in a new directory of one store."""

    protocol: str
    options: dict[str, Any]
    root: str
    scratch: Path
    times: dict[str, list[float]]

    @property
    def fs(self) -> Any:
        return fsspec.filesystem(self.protocol, **self.options)

    @property
    def url(self) -> str:
        return f"{self.protocol}://{self.root}"

    @contextlib.contextmanager
    def timed(self, row: str, count: int = 1) -> Iterator[None]:
        began = time.perf_counter()
        yield
        self.times.setdefault(row, []).append((time.perf_counter() - began) * 1e3 / count)


def expect(holds: object, what: str) -> None:
    if not holds:
        sys.exit(f"wrong result: {what}")


def single_calls(turn: Turn) -> None:
    fs, files = turn.fs, {f"{turn.root}/{n}": os.urandom(4 * KIB) for n in range(100)}
    with turn.timed("open, write 4 KiB, close", len(files)):
        for name, data in files.items():
            with fs.open(name, "wb") as file:
                file.write(data)
    with turn.timed("open, read 4 KiB, close", len(files)):
        for name, data in files.items():
            with fs.open(name) as file:
                expect(file.read() == data, name)
    with turn.timed("cat_file", len(files)):
        expect(all(fs.cat_file(name) == data for name, data in files.items()), "cat_file")
    with turn.timed("mv", len(files)):
        for name in files:
            fs.mv(name, f"{name}.done")
    expect(fs.cat(f"{turn.root}/*") == {f"{name}.done": data for name, data in files.items()}, "mv")


def tree(turn: Turn, count: int, size: int, what: str) -> None:
    fs, root, source, copy = turn.fs, turn.root, turn.scratch / "source", turn.scratch / "copy"
    names = [f"{n % 10}/{n}" for n in range(count)]
    for name in names:
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        (source / name).write_bytes(os.urandom(size))
    with turn.timed(f"put {what}"):
        fs.put(str(source), f"{root}/a", recursive=True)
    with turn.timed(f"copy {what}"):
        fs.copy(f"{root}/a", f"{root}/b", recursive=True)
    with turn.timed(f"get {what}"):
        fs.get(f"{root}/b", str(copy), recursive=True)
    with turn.timed(f"mv a list of {what}"):
        fs.mv([f"{root}/b/{name}" for name in names], [f"{root}/b/{name}.done" for name in names])
    with turn.timed(f"rm twice {what}"):
        fs.rm(root, recursive=True)
    expect(filecmp.cmpfiles(source, copy, names, shallow=False)[0] == names and not fs.exists(root), what)
    shutil.rmtree(source)
    shutil.rmtree(copy)


def ranges(turn: Turn) -> None:
    name, data = f"{turn.root}/large", os.urandom(32 * MIB)
    starts = np.random.default_rng().integers(0, len(data), 500).tolist()
    turn.fs.pipe_file(name, data)
    with turn.timed("cat_ranges, 500 of 4 KiB"):
        got = turn.fs.cat_ranges([name] * len(starts), starts, [start + 4 * KIB for start in starts])
    expect(got == [data[start : start + 4 * KIB] for start in starts], "cat_ranges")


def array(turn: Turn, chunks: int, size: int, what: str) -> None:
    data = np.random.default_rng().integers(1, 2**31, (chunks, size // 4), dtype="i4")
    with turn.timed(f"zarr: write {what}"):
        shape: dict[str, Any] = {"shape": data.shape, "chunks": (1, size // 4), "dtype": "i4"}
        zarr.create_array(turn.url, storage_options=turn.options, **shape)[:] = data
    with turn.timed(f"zarr: read {what}"):
        got = zarr.open_array(turn.url, mode="r", storage_options=turn.options)[:]
    expect((data == got).all(), "zarr")


def parquet(turn: Turn) -> None:
    rows, options = 2_000_000, {"storage_options": turn.options}
    table = pd.DataFrame({"pos": np.arange(rows), "depth": np.random.default_rng().random(rows)})
    with turn.timed("pandas: write 25 MB of Parquet"):
        table.to_parquet(f"{turn.url}/one", **options)
    with turn.timed("pandas: read it"):
        got = pd.read_parquet(f"{turn.url}/one", **options)
    expect(got.equals(table), "pandas")
    with turn.timed("Dask: write it in 200 parts"):
        parts = dd.from_pandas(table, npartitions=200)  # type: ignore[no-untyped-call]
        parts.to_parquet(f"{turn.url}/parts", **options)
    with turn.timed("Dask: read them"):
        got = dd.read_parquet(f"{turn.url}/parts", **options).compute()
    expect(got.equals(table), "Dask")


JOBS: dict[str, Callable[[Turn], None]] = {
    "calls": single_calls,
    "small-tree": lambda turn: tree(turn, 300, 4 * KIB, "300 files of 4 KiB"),
    "large-tree": lambda turn: tree(turn, 8, 16 * MIB, "8 files of 16 MiB"),
    "ranges": ranges,
    "small-zarr": lambda turn: array(turn, 1000, 4 * KIB, "1,000 chunks of 4 KiB"),
    "large-zarr": lambda turn: array(turn, 32, 4 * MIB, "32 chunks of 4 MiB"),
    "parquet": parquet,
}


@contextlib.contextmanager
def plait_site(folder: Path) -> Iterator[dict[str, Any]]:
    try:
        up = ["plait", "dev", "up", str(folder), "--sites", "arden", "--nodes", "3"]
        subprocess.run(up, check=True, capture_output=True)
        yield {"config": str(folder / "arden.toml")}
    finally:
        subprocess.run(["plait", "dev", "down", folder], capture_output=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", nargs="+", choices=list(JOBS), default=list(JOBS))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--dir", help="where both stores keep their data")
    arguments = parser.parse_args()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    times: dict[str, dict[str, list[float]]] = {"plait": {}, "s3": {}}
    with (
        tempfile.TemporaryDirectory(dir=arguments.dir) as scratch,
        plait_site(Path(scratch, "plait")) as ours,
        minio(Path(scratch, "minio")) as theirs,
    ):
        fsspec.filesystem("s3", **theirs).mkdir("bench")
        for job in arguments.jobs:
            for run in range(arguments.runs):
                for protocol, options in ("plait", ours), ("s3", theirs):
                    turn = Turn(protocol, options, f"bench/{job}/{run}", Path(scratch), times[protocol])
                    turn.fs.pipe_file("bench/warm", b"")
                    JOBS[job](turn)
    print("| ms | Plait | s3fs on MinIO | Ratio of medians |\n| --- | --- | --- | --- |")
    for row in times["plait"]:
        cells = [" · ".join(f"{ms:.{0 if ms >= 10 else 2}f}" for ms in it[row]) for it in times.values()]
        ratio = statistics.median(times["plait"][row]) / statistics.median(times["s3"][row])
        print(f"| {row} | {' | '.join(cells)} | {ratio:.2f} |")


if __name__ == "__main__":
    main()
