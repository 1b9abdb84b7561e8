"""The record: a line of JSON for each call and each fault, with its times on the machine's one clock."""

import errno
import json
import os
import time

import plait


class Record:
    def __init__(self, folder):
        self.folder = folder

    def note(self, kind, **fields):
        event = {"kind": kind, "began": time.monotonic(), "ended": time.monotonic(), **fields}
        with open(self.folder / f"{os.getpid()}.jsonl", "ab", buffering=0) as file:
            file.write(json.dumps(event).encode() + b"\n")
        return event

    def call(self, kind, call, **fields):
        """The event has the call's result as `got`, or else an `error`."""
        began = time.monotonic()
        try:
            fields["got"] = call()
        except (plait.Error, OSError) as error:
            is_plain = not isinstance(error, plait.Error) and error.errno
            fields.update(
                error=errno.errorcode[error.errno] if is_plain else type(error).__name__, text=str(error)
            )
        event = self.note(kind, began=began, **fields)
        time.sleep(0.1 if "error" in event else 0)
        return event

    def events(self):
        """In the order of their starts. A process that runs or was killed may have half a last line."""
        lines = (line for file in self.folder.iterdir() for line in file.read_bytes().split(b"\n")[:-1])
        return sorted(map(json.loads, lines), key=lambda it: it["began"])


def having(events, kind, **fields):
    return [it for it in events if it["kind"] == kind and all(it.get(k) == v for k, v in fields.items())]


def good(events, kind, **fields):
    return having(events, kind, error=None, **fields)
