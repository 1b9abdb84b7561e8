"""A program does what mmap(2) allows and most C programs do: open, ftruncate, mmap, close, fill, munmap, exit. Once it
has ended, a step in another mount at the site reads the file, renames it, or compresses it with gzip. Each must get the
program's bytes, or fail. Control: the program closes its descriptor after the munmap."""

import gzip
import os
import sys
import time

from rig import TMP, attempt, check, mount, refused, run, up, verdict

up(nodes=3)
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
(TMP / "fill.c").write_text("""
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int fd = open(argv[1], O_RDWR | O_CREAT | O_TRUNC, 0644);
    if (ftruncate(fd, 4096)) return 1;
    char *bytes = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (argc == 2 && close(fd)) return 1;
    memset(bytes, 'x', 4096);
    return munmap(bytes, 4096) || (argc > 2 && close(fd));
}""")
run("cc", "-o", TMP / "fill", TMP / "fill.c", check=True)


def rename(path):
    os.rename(path, f"{path}.done")
    time.sleep(0.1)
    return path.with_suffix(".done").read_bytes()


def compress(path):
    run("gzip", path)
    return gzip.decompress(path.with_suffix(".gz").read_bytes())


for name, step in {"read": lambda path: path.read_bytes(), "renamed": rename, "compressed": compress}.items():
    wrong = 0
    for number in range(20):
        run(TMP / "fill", mine / f"{name}{number}", *sys.argv[1:], check=True)
        got = attempt(lambda: step(other / f"{name}{number}"))
        wrong += not refused(got) and got != b"x" * 4096
    check(f"files {name} as zeros", not wrong, f"{wrong} of 20")
verdict("none")
