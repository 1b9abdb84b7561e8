"""A job under `plait run` that has one file open, and that a case leads step by step."""

import subprocess
import sys
import tempfile

from rig import TMP, spawn

PROGRAM = """
import fcntl, os, sys
top, path = sys.argv[1:]
for line in sys.stdin:
    exec(line)
    print(flush=True)
os.close(fd)
"""


class Job:
    def __init__(self, name, flags):
        top = tempfile.mkdtemp(dir=TMP)
        command = ["plait", "run", "c", top, "--", sys.executable, "-c", PROGRAM, top, f"{top}/{name}"]
        self._process = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.do(f"fd = os.open(path, {flags})")

    def do(self, line):
        self._process.stdin.write(f"{line}\n".encode())
        assert self._process.stdout.readline(), f"the job failed at {line}"

    def wait_for(self, token):
        self.do(f"os.getxattr(top, 'user.plait.after.{token}')")

    def close(self):
        """Makes it close its file and end, and gives the exit code."""
        self._process.stdin.close()
        return self._process.wait(60)
