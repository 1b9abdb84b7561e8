# also: worker
"""A program has a large file open. It forks children that never use Plait: each closes the descriptors that it
has inherited, as a daemon does, and opens files of its own. It also runs commands with a `preexec_fn`. No
child may crash, or find bytes that it never wrote. In the control the file is closed first. With
`worker` the children are those of `multiprocessing`."""

import os
import sys
import time
from collections import Counter

import fsspec
from rig import TMP, check, forks, run, up, verdict

up()
fs = fsspec.filesystem("plait")
fs.pipe("c/input", os.urandom(3 << 20))
file = fs.open("c/input")
if "control" in sys.argv:
    file.close()


def open_own_files(delay):
    try:
        time.sleep(delay)
        os.closerange(3, 256)
        for number in range(40):
            os.open(TMP / f"own-{number}", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
        time.sleep(0.1)
        os._exit(0)
    finally:
        os._exit(1)


def daemon(delay):
    if "worker" in sys.argv:
        (worker := forks.Process(target=open_own_files, args=[delay])).start()
        worker.join()
        code = worker.exitcode
    else:
        code = os.waitstatus_to_exitcode(os.waitpid(os.fork() or open_own_files(delay), 0)[1])
    has_bytes = any(path.stat().st_size for path in TMP.glob("own-*"))
    return "foreign bytes in its files" if has_bytes else f"exit code {code}"


ends = Counter(daemon(number / 1000) for number in range(30))
check("the daemons", set(ends) == {"exit code 0"}, dict(ends))
commands = [run("true", preexec_fn=os.setsid) for _ in range(200)]
harmed = sum(bool(it.returncode or it.stderr) for it in commands)
check("the commands", not harmed, f"{harmed} of 200 failed or printed an error")
verdict("children that Plait leaves alone")
