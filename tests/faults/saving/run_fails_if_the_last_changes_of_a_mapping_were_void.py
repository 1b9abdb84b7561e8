"""A job under `plait run` maps a file, closes the descriptor and computes. Another mount at the site replaces the file. A
second later the job fills the mapping, unmaps it and exits 0. Its bytes must be in some file, or the run must fail, as for
other void writes. Control: the job closes its descriptor after the munmap."""

import subprocess
import sys
import time

from rig import TMP, at, check, mount, run, sh, spawn, up, verdict

up(nodes=3)
other, work = mount("c", TMP / "other"), TMP / "work"
work.mkdir()
(TMP / "fill.c").write_text("""
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int fd = open(argv[1], O_RDWR);
    char go, *bytes = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (argc == 2) close(fd);
    if (write(1, bytes, 1) != 1 || read(0, &go, 1) != 1) return 1;
    memset(bytes, 'x', 4096);
    return munmap(bytes, 4096);
}""")
run("cc", "-o", TMP / "fill", TMP / "fill.c", check=True)

codes = []
for number in range(10):
    name = f"array{number}"
    (other / name).write_bytes(b"0" * 4096)
    time.sleep(0.2)
    command = ["plait", "run", "c", work, "--", TMP / "fill", work / name, *sys.argv[1:]]
    job = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert job.stdout.read(1) == b"0"
    sh(f"echo new > next && mv next {name}", cwd=other, check=True)
    time.sleep(1)
    job.communicate(b"\n", 60)
    codes.append(job.returncode)
session = at()
saved = sum(b"x" in session.get(stat.path) for stat in session.list(""))
check("runs that succeeded", codes.count(0) <= saved, f"exit codes {codes}; {saved} files have their bytes")
verdict("the bytes, or a failure")
