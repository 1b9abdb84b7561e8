"""At one healthy site a job saves its state in place: open "r+", truncate(0), write, close. Each version is shorter than
the one before. Another process renames the job's directory. The file at the new name must be a state that the file has had:
one whole version, or empty. Control: the directory is copied. With `file`, only the file is renamed."""

import os
import sys
import threading
import time

from rig import at, check, mount, up, verdict

CONTROL, FILE = "control" in sys.argv, "file" in sys.argv
up(nodes=3)
place, session = mount("c"), at()


def version(number):
    return b"%04d," % number * (3000 - number) + b"END"


def job(path, closed, stop):
    try:
        for number in range(1, 2900):
            with os.fdopen(os.open(path, os.O_RDWR), "r+b") as file:
                file.truncate(0)
                file.write(version(number))
            closed.append(number)
            if stop.is_set():
                return
    except OSError as error:
        closed.append(error.strerror)


mixed, rounds = [], 60 if FILE else 10
for k in range(rounds):
    session.put_many(
        [(f"run{k}/a-state", version(0))] + [(f"run{k}/f{n}", b"x") for n in range(0 if FILE else 500)]
    )
    session.publish()
    time.sleep(0.1)
    closed, stop = [], threading.Event()
    (thread := threading.Thread(target=job, args=(place / f"run{k}/a-state", closed, stop))).start()
    time.sleep(0.15)
    rest = "/a-state" if FILE else ""
    (session.copy if CONTROL else session.rename)(f"run{k}{rest}", f"done{k}{rest}")
    session.publish()
    stop.set()
    thread.join()
    time.sleep(0.2)
    got = session.get(f"done{k}/a-state")
    if got and got != version(int(got[:4])):
        mixed.append(k)
        print(k, "starts", got[:10], "ends", got[got.find(b"END") - 10 :][:60], "last closes", closed[-3:])
check("files that mix versions", not mixed, f"{len(mixed)} of {rounds}")
verdict("none")
