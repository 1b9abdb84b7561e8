"""What the cases about mounts share: one sound site with some mounts, and calls that start together."""

import os
import random
import sys
import threading
import time

from rig import TMP, at, attempt, config, leave, run, spawn, up

CONTROL = "control" in sys.argv
_processes = {}


def mount(name, *options, site="arden"):
    (place := TMP / name).mkdir()
    _processes[place] = process = spawn(["plait", "--config", config(site), "mount", *options, "c", place])
    while not os.path.ismount(place):
        assert process.poll() is None, "the mount did not start"
        time.sleep(0.05)
    return place


def site_with_mounts(count=2, *options, limit=200):
    timer = threading.Timer(limit, leave, (2, "expected the experiment to end; got a call that hangs"))
    timer.daemon = True
    timer.start()
    up(nodes=3)
    with at() as session:
        session.put("first", b"")
    return [mount(f"m{k}", *options) for k in range(count)]


def send_signal(place, number):
    _processes[place].send_signal(number)


def unmount(place):
    """Gives the mount's exit code."""
    run("fusermount3", "-u", place, check=True)
    return _processes.pop(place).wait(60)


def together(*calls, spread=0.003):
    """Makes each call in a thread, after a random wait. Gives their results or errors."""
    results, gate = [None] * len(calls), threading.Barrier(len(calls))

    def one(k, wait):
        gate.wait()
        time.sleep(wait)
        results[k] = attempt(calls[k])

    started = [threading.Thread(target=one, args=(k, random.random() * spread)) for k in range(len(calls))]
    [thread.start() for thread in started]
    [thread.join() for thread in started]
    return results


def race(*calls, spread=0.003):
    """Like `together`. In the control, the calls come one after another."""
    return [attempt(call) for call in calls] if CONTROL else together(*calls, spread=spread)


def append(path, data):
    file = os.open(path, os.O_WRONLY | os.O_APPEND)
    try:
        os.write(file, data)
    finally:
        os.close(file)


def read(path):
    return attempt(path.read_bytes)


def rounds(seconds, enough=lambda: False):
    """Counts until the time is up, or `enough` says so."""
    end, k = time.monotonic() + seconds, 0
    while time.monotonic() < end and not enough():
        yield k
        k += 1
