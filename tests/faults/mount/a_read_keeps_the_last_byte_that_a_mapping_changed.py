"""A program lengthens an open file to a page and one byte, maps it, and sets bit 0 of the last byte. Its child then sets bit 1
whenever it finds that clear. The parent calls `read` for the first byte. The file must end with both bits, since nobody clears one.
Control: nobody calls `read`."""

import mmap
import os
import time

from _mounts import CONTROL, read, rounds, site_with_mounts
from rig import check, forks, verdict

one, two = site_with_mounts()
SIZE, lost, done = mmap.PAGESIZE + 1, 0, 0
for k in rounds(5 if CONTROL else 40, lambda: lost >= 5):
    file = os.open(one / f"{k}", os.O_RDWR | os.O_CREAT)
    os.write(file, b"x")
    os.pread(file, 1, 0)
    os.ftruncate(file, SIZE)
    pages, stage = mmap.mmap(file, SIZE), forks.Value("i", 0, lock=False)
    pages[-1] = 1

    def keep_bit():
        pages[-1] |= 2
        stage.value = 1
        while stage.value < 2:
            if not (byte := pages[-1]) & 2:
                pages[-1] = byte | 2

    (child := forks.Process(target=keep_bit)).start()
    while not stage.value:
        time.sleep(0.001)
    if not CONTROL:
        os.pread(file, 1, 0)
    stage.value = 2
    child.join()
    assert child.exitcode == 0
    pages.flush()
    pages.close()
    os.close(file)
    done, lost = done + 1, lost + (read(two / f"{k}")[-1] != 3)
check("files that lost bit 0", not lost, f"{lost} of {done}")
verdict("none")
