"""A follower is busy for a moment, far less than the window. Meanwhile its log is rotated twice, with a line
before each. It must give every line once, and start over for each log.
A file that is only replaced must bring no error. In the control the follower is read
before each rotation."""

import sys

from rig import at, attempt, check, mount, sh, up, verdict

CONTROL = "control" in sys.argv
up()
writer = at()
writer.put("x", b"")
writer.publish()
m = mount("c")


def append(name, line):
    writer.append(name, f"{line}\n".encode())
    writer.publish()


def shell(command):
    return lambda name, line: sh(command.format(name=name, line=line), cwd=m, check=True)


echo = shell("echo {line} >> {name}; sync {name}")
for name, write, rotate in [
    ("rename", append, lambda name, line: writer.rename(name, f"{name}.{line}")),
    ("truncate", append, lambda name, _: writer.truncate(name, 0)),
    ("empty put", append, lambda name, _: writer.put(name, b"")),
    ("delete", append, lambda name, _: writer.delete(name)),
    ("mv", echo, shell("mv {name} {name}.{line}")),
    ("empty", echo, shell(": > {name}")),
]:
    write(name, 1)
    follower = at().follow(name, timeout=2)
    given = next(follower)
    for line in 2, 3:
        write(name, line)
        given += next(follower) if CONTROL else b""
        rotate(name, line)
    write(name, 4)
    given += b"".join(follower)
    is_right = (given, follower.restarts) == (b"1\n2\n3\n4\n", 2)
    check(name, is_right, f"{given!r}, {follower.restarts} restarts")

for name, replace in [
    ("put", lambda name, line: writer.put(name, f"{line}\n".encode())),
    ("redirect", shell("echo {line} > {name}")),
]:
    replace(name, 0)
    follower = at().follow(name, timeout=2)
    next(follower)
    for line in range(1, 51):
        replace(name, line)
    rest = attempt(lambda: [int(line) for line in b"".join(follower).split()])
    check(name, isinstance(rest, list) and rest == sorted({*rest, 50}), repr(rest))
verdict("each line once")
