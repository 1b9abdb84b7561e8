"""A job uses `simplecache::plait://` or `filecache::plait://`, and the site's nodes are paused for longer
than its time-out. Questions about a file that exists must raise or say that it does, as they do without
the cache. In the control no node is paused."""

import os
import signal
import sys

import fsspec
from rig import A, attempt, check, pid_of, refused, threads, up, verdict

up()
fsspec.filesystem("plait").pipe("c/d/result", b"1")
questions = []
for chain in "", "simplecache::", "filecache::":
    store = fsspec.get_mapper(
        f"{chain}plait://c/d", **({"plait": {"timeout": 1}} if chain else {"timeout": 1})
    )
    assert "result" in store
    name = chain or "plain (control)"
    questions += [
        (f"{name} exists", lambda store=store: store.fs.exists("c/d/result")),
        (f"{name} in", lambda store=store: "result" in store),
        (f"{name} getitems", lambda store=store: store.getitems(["result"], on_error="omit")),
    ]

paused = [] if "control" in sys.argv else [pid_of(node) for node in A[:2]]
answers = {}
for pid in paused:
    os.kill(pid, signal.SIGSTOP)
threads(lambda k: answers.update({k: attempt(questions[k][1])}), len(questions))
for pid in paused:
    os.kill(pid, signal.SIGCONT)
for k, (name, _) in enumerate(questions):
    check(name, answers[k], type(answers[k]).__name__ if refused(answers[k]) else answers[k])

verdict("an error, or that the file exists")
