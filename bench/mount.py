#!/usr/bin/env python3
"""Times file system jobs on Plait's mount, SeaweedFS's mount and a pass-through FUSE file system.

Each job gets a fresh mount. Everything listens on loopback only.
journal/mount-measurements.md has the method.
"""

import argparse
import contextlib
import io
import multiprocessing
import os
import random
import socket
import sqlite3
import statistics
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from importlib.util import find_spec
from pathlib import Path

Command = list[str | Path]
# Starts the servers, and gives the command that mounts on a directory.
System = Callable[[argparse.Namespace, Path, contextlib.ExitStack], Callable[[Path], Command]]

HOST = "127.0.0.1"
FILE_SIZE, PER_DIRECTORY, CREATORS, COMMITTERS = 4096, 100, 64, 16


def run(*command: str | Path) -> bytes:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout


def until(ready: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if ready():
                return
        time.sleep(0.05)
    raise TimeoutError("a server or a mount did not start")


@contextlib.contextmanager
def spawned(command: Command, work: Path) -> Iterator[subprocess.Popen[bytes]]:
    with (
        (work / "log").open("ab") as log,
        subprocess.Popen(command, cwd=work, stdout=log, stderr=log) as process,
    ):
        try:
            yield process
        finally:
            process.kill()


def plait_of(program: str, work: Path, stack: contextlib.ExitStack) -> Callable[[Path], Command]:
    stack.callback(run, program, "dev", "down", work / "cluster")
    run(program, "dev", "up", work / "cluster", "--sites", "arden")
    return lambda at: [program, "--config", work / "cluster/arden.toml", "mount", "bench", at]


def plait(args: argparse.Namespace, work: Path, stack: contextlib.ExitStack) -> Callable[[Path], Command]:
    return plait_of(args.plait, work, stack)


def no_close_to_open(
    args: argparse.Namespace, work: Path, stack: contextlib.ExitStack
) -> Callable[[Path], Command]:
    mount = plait(args, work, stack)
    return lambda at: [*mount(at), "--no-close-to-open"]


def earlier(args: argparse.Namespace, work: Path, stack: contextlib.ExitStack) -> Callable[[Path], Command]:
    return plait_of(args.earlier, work, stack)


def local(args: argparse.Namespace, work: Path, _: contextlib.ExitStack) -> Callable[[Path], Command]:
    return lambda at: []


def seaweedfs(args: argparse.Namespace, work: Path, stack: contextlib.ExitStack) -> Callable[[Path], Command]:
    """A master, two volume servers that both hold every file, and a filer."""
    master, *volumes, filer = range(args.port, args.port + 4)

    def serve(role: str, port: int, *options: str) -> None:
        # Each server also listens 10,000 ports higher. Binding fails if someone else has either.
        for needed in (port, port + 10_000):
            socket.create_server((HOST, needed)).close()
        (folder := work / str(port)).mkdir()
        address = [f"-ip={HOST}", f"-ip.bind={HOST}", f"-port={port}"]
        stack.enter_context(spawned([args.weed, "-logtostderr=true", role, *address, *options], folder))

    def answers(port: int, path: str) -> None:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        until(lambda: direct.open(f"http://{HOST}:{port}{path}").read())

    serve("master", master, "-mdir=.", "-peers=none", "-telemetry=false", "-defaultReplication=001")
    answers(master, "/cluster/status")
    for port in volumes:
        serve("volume", port, f"-master={HOST}:{master}", "-dir=.", "-max=64", "-index=memory")
    serve("filer", filer, f"-master={HOST}:{master}", "-defaultStoreDir=.", "-localSocket=filer.sock")
    answers(filer, "/")
    answers(master, "/vol/grow?replication=001&count=4")
    return lambda at: [
        *(args.weed, "-logtostderr=true", "mount", f"-filer={HOST}:{filer}", f"-dir={at}"),
        *(f"-cacheDir={tempfile.mkdtemp(dir=work)}", f"-localSocket={work}/mount.sock"),
    ]


def passthrough(args: argparse.Namespace, work: Path, _: contextlib.ExitStack) -> Callable[[Path], Command]:
    """libfuse's own example, over a local directory."""
    source = Path(args.examples, "passthrough_fh.c")
    flags = run("pkg-config", "fuse3", "--cflags", "--libs").decode().split()
    run("cc", "-O2", "-DHAVE_UTIMENSAT", source, *flags, "-o", work / "passthrough")
    (work / "files").mkdir()
    return lambda at: [work / "passthrough", "-f", "-o", f"modules=subdir,subdir={work}/files", at]


@contextlib.contextmanager
def mounted(command: Command, at: Path) -> Iterator[None]:
    if not command:
        yield
        return
    with spawned(command, at.parent) as process:
        until(at.is_mount)
        try:
            yield
        finally:
            run("fusermount3", "-uz", at)
            process.wait(120)


def name(number: int) -> str:
    return f"tree/d{number // PER_DIRECTORY:05}/f{number:07}"


def make_archive(path: Path, files: int) -> None:
    with tarfile.open(path, "w") as archive:
        for number in range(files):
            member = tarfile.TarInfo(name(number))
            member.size, member.mtime = FILE_SIZE, 1_700_000_000
            archive.addfile(member, io.BytesIO(os.urandom(FILE_SIZE)))


def untar(args: argparse.Namespace, at: Path) -> None:
    run("tar", "-xf", args.archive, "--no-same-owner", "-C", at)


def cp(args: argparse.Namespace, at: Path) -> None:
    run("cp", "-a", args.inputs / "tree", at / "cp")


def rsync(args: argparse.Namespace, at: Path) -> None:
    run("rsync", "-a", args.inputs / "tree", at / "rsync")


def make_references(folder: Path, size: int) -> None:
    """A genome of so many bases and a database of so many bytes, with places to look up in each."""
    pick, bases = random.Random(1), bytes.maketrans(bytes(range(256)), b"ACGT" * 64)
    lines = (pick.randbytes(60).translate(bases) + b"\n" for _ in range(size // 60))
    (folder / "ref.fa").write_bytes(b">1\n" + b"".join(lines))
    run("samtools", "faidx", folder / "ref.fa")
    starts = (pick.randrange(1, size - 200) for _ in range(size // 1000))
    (folder / "regions").write_text("".join(f"1:{start}-{start + 99}\n" for start in starts))
    with contextlib.closing(sqlite3.connect(folder / "ref.db")) as database, database:
        database.execute("create table t (row blob)")
        database.executemany(
            "insert into t values (?)", ([pick.randbytes(1000)] for _ in range(size // 1000))
        )


def references(args: argparse.Namespace, at: Path) -> None:
    packages = [Path(str(find_spec(name).origin)).parent for name in ("pandas", "numpy")]  # type: ignore[union-attr]
    run("cp", "-a", *args.inputs.glob("ref.*"), *packages, *packages[1].parent.glob("numpy.libs"), at)


def faidx(args: argparse.Namespace, at: Path) -> None:
    run("samtools", "faidx", at / "ref.fa", "-r", args.inputs / "regions")


def look_up_rows(args: argparse.Namespace, uri: str, first: str) -> None:
    rows = random.Random(1).choices(range(1, args.reference // 1000), k=args.reference // 1000)
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
        database.execute(first)
        assert all(database.execute("select row from t where rowid = ?", [row]).fetchone() for row in rows)


def sqlite(args: argparse.Namespace, at: Path) -> None:
    """Read-only, in one transaction."""
    look_up_rows(args, f"file:{at}/ref.db?mode=ro", "begin")


def sqlite_locking(args: argparse.Namespace, at: Path) -> None:
    """As SQLite does by default: open for writing, and with a lock for each statement."""
    look_up_rows(args, f"file:{at}/ref.db", "")


def pandas(args: argparse.Namespace, at: Path) -> None:
    run(sys.executable, "-c", f"import sys; sys.path.insert(0, {str(at)!r}); import pandas")


def create_files(folder: Path, count: int) -> None:
    folder.mkdir(parents=True)
    for number in range(count):
        file = os.open(f"{folder}/{number}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
        os.write(file, os.urandom(FILE_SIZE))
        os.close(file)


def creators(args: argparse.Namespace, at: Path) -> None:
    with multiprocessing.Pool(CREATORS) as pool:
        pool.starmap(
            create_files, [(at / f"made/{one}", args.files // CREATORS) for one in range(CREATORS)], 1
        )


def commit_files(folder: Path, count: int) -> None:
    folder.mkdir(parents=True)
    for number in range(count):
        file = os.open(f"{folder}/{number}.tmp", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
        os.write(file, os.urandom(FILE_SIZE))
        os.close(file)
        os.rename(f"{folder}/{number}.tmp", f"{folder}/{number}")


def committers(args: argparse.Namespace, at: Path) -> None:
    shares = [(at / f"committed/{one}", args.files // COMMITTERS) for one in range(COMMITTERS)]
    with multiprocessing.Pool(COMMITTERS) as pool:
        pool.starmap(commit_files, shares, 1)


def git_add(args: argparse.Namespace, at: Path) -> None:
    """Of the tree that `rsync` has made."""
    run("git", "init", "--quiet", at / "rsync")
    run("git", "-C", at / "rsync", "add", ".")


def rm(args: argparse.Namespace, at: Path) -> None:
    """Of the tree that `cp` has made."""
    run("rm", "-r", at / "cp")


def find(args: argparse.Namespace, at: Path) -> None:
    assert run("find", at / "tree", "-type", "f").count(b"\n") == args.files


def stats(args: argparse.Namespace, at: Path) -> None:
    numbers = random.Random(1).sample(range(args.files), args.files)
    paths = (f"{at}/{name(number)}{'.missing' * (number % 2)}" for number in numbers)
    assert sum(map(os.path.exists, paths)) == (args.files + 1) // 2


def stream_out(args: argparse.Namespace, at: Path) -> None:
    block = os.urandom(1 << 20)
    with (at / "stream").open("wb", buffering=0) as file:
        for _ in range(args.mib):
            file.write(block)
        os.fsync(file)


def stream_in(args: argparse.Namespace, at: Path) -> None:
    block = bytearray(1 << 20)
    with (at / "stream").open("rb", buffering=0) as file:
        assert sum(iter(lambda: file.readinto(block), 0)) == args.mib << 20


SYSTEMS: dict[str, System] = {
    system.__name__: system for system in (plait, no_close_to_open, earlier, seaweedfs, passthrough, local)
}
# These are timed on their second run.
REPEATED = (faidx, sqlite, sqlite_locking, pandas)
TREES = (untar, cp, rsync, git_add, rm, find, stats)
JOBS = {
    job.__name__: job for job in (*TREES, creators, committers, stream_out, stream_in, references, *REPEATED)
}


def measure(args: argparse.Namespace, work: Path) -> dict[tuple[str, str], float]:
    """One run. The systems take turns at each job, so that they meet about the same load."""
    seconds = {}
    with contextlib.ExitStack() as stack:
        mounts = {}
        for system in args.systems:
            (at := work / system / "mount").mkdir(parents=True)
            mounts[system] = (SYSTEMS[system](args, at.parent, stack), at)
        for job in args.jobs:
            for system, (command, at) in mounts.items():
                with mounted(command(at), at):
                    if JOBS[job] in REPEATED:
                        JOBS[job](args, at)
                    began = time.perf_counter()
                    JOBS[job](args, at)
                    seconds[job, system] = time.perf_counter() - began
                print(
                    f"{job} {system}: {seconds[job, system]:.2f} s, load {os.getloadavg()[0]:.0f}",
                    file=sys.stderr,
                )
    return seconds


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("--plait", default="plait", help="an absolute path, or a name on PATH")
    cli.add_argument("--earlier", help="likewise, an earlier release")
    cli.add_argument("--examples", default="/usr/share/doc/libfuse3-dev/examples", help="libfuse's")
    cli.add_argument("--weed", default="weed", help="likewise, SeaweedFS's program")
    cli.add_argument("--dir", default="/dev/shm", help="where the servers keep their data")
    cli.add_argument("--port", type=int, default=19_300, help="the first of SeaweedFS's four ports")
    cli.add_argument("--files", type=int, default=100_000)
    cli.add_argument("--mib", type=int, default=4768, help="the stream's length")
    cli.add_argument("--reference", type=int, default=100_000_000, help="each reference's bytes")
    cli.add_argument("--runs", type=int, default=3)
    cli.add_argument("--systems", nargs="+", choices=SYSTEMS, default=["plait", "seaweedfs", "passthrough"])
    cli.add_argument(
        "--jobs", nargs="+", choices=JOBS, default=list(JOBS), help="those that read need their writer"
    )
    args = cli.parse_args()

    runs = []
    with tempfile.TemporaryDirectory(dir=args.dir) as top:
        args.archive = Path(top, "files.tar").absolute()
        args.inputs = args.archive.parent
        make_archive(args.archive, args.files)
        untar(args, args.inputs)
        if "references" in args.jobs:
            make_references(args.inputs, args.reference)
        for _ in range(args.runs):
            with tempfile.TemporaryDirectory(dir=top) as work:
                runs.append(measure(args, Path(work).absolute()))

    print(f"| Seconds: median (range) | {' | '.join(args.systems)} |\n|{' --- |' * (1 + len(args.systems))}")
    for job in args.jobs:
        columns = ([one[job, system] for one in runs] for system in args.systems)
        cells = (f"{statistics.median(times):.2f} ({min(times):.2f}-{max(times):.2f})" for times in columns)
        print(f"| {job} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
