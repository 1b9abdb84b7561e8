"""Drives real `plait` processes."""

import contextlib
import json
import os
import random
import shutil
import subprocess
import threading
import time
from pathlib import Path

import plait

BINARY = Path(os.environ.get("PLAIT_BINARY", Path(__file__).parents[1] / "target/debug/plait")).absolute()
SITES = ("arden", "brisk", "corvel")
# How long anything that must happen may take, on a loaded machine.
PATIENCE = 90.0


def run(*args, code=0, input=b"", binary=BINARY, **options):
    """Runs `plait`, and checks its exit code unless `code` is None."""
    done = subprocess.run([binary, *args], input=input, capture_output=True, timeout=300, **options)
    assert code in (None, done.returncode), f"plait {args} gave {done.returncode}: {done.stderr!r}"
    return done


def eventually(check, what="the condition"):
    """Polls until `check` returns something true, and returns that."""
    deadline = time.monotonic() + PATIENCE
    while not (result := check()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return result


def noise(size, seed=0):
    return random.Random(seed).randbytes(size)


def paths(stats):
    return [stat.path for stat in stats]


def take(chunks, size):
    """Joins chunks until there are at least `size` bytes."""
    data = b""
    while len(data) < size:
        data += next(chunks)
    return data


class Directory:
    """A deployment directory, and the commands that use its client files."""

    def __init__(self, folder, binary=BINARY):
        self.dir, self.binary = Path(folder), binary

    def plait(self, *args, **options):
        return run(*args, binary=self.binary, **options)

    def config(self, site):
        return self.dir / f"{site}.toml"

    def run(self, site, *args, **options):
        return self.plait("--config", self.config(site), *args, **options)

    def status(self, site):
        return json.loads(self.run(site, "status", "--json").stdout)

    def nodes(self, site="*"):
        return sorted(file.parent.name for file in self.dir.glob(f"{site}-*/node.toml"))


class Cluster(Directory):
    """A `plait dev` cluster. `options` go to `plait dev up`."""

    def __init__(self, folder, *options):
        super().__init__(folder)
        self._sessions, self._killed = [], set()
        self.dev("up", *options)

    def dev(self, command, *args):
        return run("dev", command, self.dir, *args).stdout.decode()

    def admin(self, command, *args, **options):
        return run("admin", command, self.dir, *args, **options)

    def connect(self, site, container="test", after=None, timeout=PATIENCE):
        """A session, which is ended with the cluster."""
        self._sessions.append(session := plait.connect(self.config(site), container, after, timeout=timeout))
        return session

    @contextlib.contextmanager
    def spawn(self, site, *args, **options):
        """A running command with unbuffered pipes, which is killed when the block ends."""
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options}
        with subprocess.Popen([BINARY, "--config", self.config(site), *args], bufsize=0, **pipes) as process:
            try:
                yield process
            finally:
                process.kill()

    def pid(self, node):
        return int((self.dir / node / "pid").read_text())

    def send_kill(self, *nodes):
        for pid in {self.pid(node) for node in nodes} - self._killed:
            os.kill(pid, 9)
            self._killed.add(pid)

    def kill(self, *nodes):
        """Sends SIGKILL to all the nodes at once, and waits until they are gone."""
        self.send_kill(*nodes)
        for node in nodes:
            self.dev("stop", node, "--kill")

    def destroy(self, *nodes):
        """Kills the nodes, and deletes their data."""
        self.kill(*nodes)
        for node in nodes:
            shutil.rmtree(self.dir / node / "data")

    def end_sessions(self):
        while self._sessions:
            self._sessions.pop().abort()

    def down(self):
        self.end_sessions()
        self.dev("down")


class Load:
    """While its `with` block runs, a thread at each site puts files and reads them back, without errors."""

    def __init__(self, cluster, sites=SITES):
        self.sessions = [cluster.connect(site, "load") for site in sites]
        self.written = {}
        self._errors = []
        self._stop = threading.Event()
        self._threads = [threading.Thread(target=self._write, args=[it], daemon=True) for it in self.sessions]

    def _write(self, session):
        try:
            count = 0
            while count == 0 or not self._stop.wait(0.01):
                path, data = f"{session.site}/{count}", noise(3000, f"{session.site}{count}")
                session.put(path, data)
                self.written[path] = data
                assert session.get(path) == data
                count += 1
        except BaseException as error:
            self._errors.append(error)

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        eventually(lambda: len(self.written) > 20 or self._errors, "the load to begin")
        return self

    def __exit__(self, kind, *_):
        self._stop.set()
        for thread in self._threads:
            thread.join()
        if self._errors and not kind:
            raise self._errors[0]

    def verify(self, session):
        """Checks that `session`, on the container `load`, comes to show exactly what was acknowledged."""
        for writer in self.sessions:
            session.wait_for(writer.token(), PATIENCE)
        assert paths(session.list(recursive=True)) == sorted(self.written)
        assert session.get_many(self.written) == list(self.written.values())
