"""A program has a table open for update, and reads it through a mapping. While it is idle, a job in another mount appends rows and closes
the file. Two seconds later the program seeks to the end and adds its own rows. All rows must be there.
In the control it reads with `pread` and has no mapping."""

import mmap
import os
import sys
import time

from rig import TMP, at, check, mount, up, verdict

up(nodes=3)
with at() as s:
    s.put("table", b"row 1, the first\n")
here, there = mount("c", TMP / "here"), mount("c", TMP / "there")

with open(here / "table", "r+b", buffering=0) as file:
    if "control" in sys.argv:
        os.pread(file.fileno(), 100, 0)
    else:
        with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            mapping.read()
    with open(there / "table", "ab") as other:
        other.write(b"row 2, the job's\n")
    time.sleep(2)
    end = file.seek(0, os.SEEK_END)
    file.write(b"row 3, its own..\n")

time.sleep(0.5)
rows = at().get("table")
check(
    "the table",
    rows.count(b"row") == 3,
    f"SEEK_END gave {end} of 34; {rows}; {len(list(at().lost()))} lost writes are listed",
)

verdict("SEEK_END to count an append that was closed two seconds ago")
