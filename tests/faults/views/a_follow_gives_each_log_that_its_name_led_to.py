"""A follower is busy for a moment. Meanwhile its name stands for several logs in turn: a link on the way to them moves,
or a put of a heading begins each. It must give every line, and start over for each log. In the control it is read
after each line."""

import sys

from rig import at, check, threads, up, verdict

CONTROL = "control" in sys.argv
up()


def renamed(s, target, link):
    s.symlink(target, "new")
    s.rename("new", link)


def link(s, k):
    s.symlink(f"log{k}", "name")
    return f"log{k}"


def renamed_link(s, k):
    renamed(s, f"log{k}", "name")
    return f"log{k}"


def directory(s, k):
    s.put(f"run{k}/log", b"")
    renamed(s, f"run{k}", "latest")
    if k == 0:
        s.symlink("latest/log", "name")
    return f"run{k}/log"


def two_links(s, k):
    renamed(s, f"log{k}", f"week{k // 2}")
    if k % 2 == 0:
        renamed(s, f"week{k // 2}", "name")
    return f"log{k}"


def removed_logs(s, k):
    log = renamed_link(s, k)
    s.delete(f"log{k - 1}")
    return log


def links_between_files(s, k):
    if k in (0, 4):
        s.put("name", b"")
        return "name"
    return renamed_link(s, k)


def headings(s, k):
    s.put("name", b"#")
    return "name"


WAYS = [link, renamed_link, directory, two_links, removed_logs, links_between_files, headings]


def follow(number):
    rotate = WAYS[number]
    s, given = at(container=f"c{number}"), b""
    for k in range(5):
        s.append(rotate(s, k), b"%d" % k)
        s.publish()
        if k == 0:
            follower = at(container=f"c{number}").follow("name", timeout=3)
        while (k == 0 or CONTROL) and not given.endswith(b"%d" % k):
            given += next(follower)
    given += b"".join(follower)
    lines = b"#0#1#2#3#4" if rotate is headings else b"01234"
    check(rotate.__name__, (given, follower.restarts) == (lines, 4), f"{given}, {follower.restarts} restarts")


threads(follow, len(WAYS))
verdict("each line once")
