"""A reader follows a file that grows. It keeps the file open, and maps it anew at the size that `fstat` gives, as `mmap.mmap(fd, 0)` does.
Between two passes a job in another mount appends to the file and closes it, and two seconds go by. The reader must get all bytes.
In the control it calls `fstat` twice."""

import subprocess
import sys
import time

from rig import TMP, at, check, mount, spawn, up, verdict

READER = """
import mmap, os, sys
file = os.open(sys.argv[1], os.O_RDONLY)
for _ in sys.stdin:
    if "control" in sys.argv:
        os.fstat(file)
    with mmap.mmap(file, 0, prot=mmap.PROT_READ) as mapping:
        print(mapping.read().count(b"A"), flush=True)
"""

up(nodes=3)
with at() as s:
    s.put("reads", b"A" * 5000)
here, there = mount("c", TMP / "here"), mount("c", TMP / "there")
reader = spawn(
    [sys.executable, "-c", READER, here / "reads", *sys.argv[1:]],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    cwd=TMP,
)
print(file=reader.stdin, flush=True)
check("the first pass (control)", (first := reader.stdout.readline()) == "5000\n", first)
with open(there / "reads", "ab") as file:
    file.write(b"A" * 9000)
time.sleep(2)
second = reader.communicate("\n", 30)[0]
check("the second pass", second == "14000\n", f"{second!r}, exit code {reader.returncode}")

verdict("a mapping to have all the bytes that `fstat` has just counted")
