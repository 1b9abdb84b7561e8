"""fsspec's `get` of a tree must not give a write without the one that its writer had made before.

During the call a writer adds a part, and then names it in the manifest. The control writes before the call.
"""

import os
import sys
import time

import fsspec
from fsspec.callbacks import Callback
from rig import TMP, at, check, up, verdict

control = "control" in sys.argv
up()
parts = [f"chunk-{k:04}" for k in range(600)]
writer = at()
writer.put_many({f"set/{part}": b"x" for part in parts})
writer.put("set/manifest", " ".join(parts).encode())
writer.publish()


def add_part():
    writer.put("set/chunk-0600", b"x")
    writer.put("set/manifest", " ".join([*parts, "chunk-0600"]).encode())
    writer.publish()
    time.sleep(1)


class Progress(Callback):
    """It only fixes the moment of the other session's writes."""

    def call(self, *_, **__):
        if self.value == 1 and not control:
            add_part()


if control:
    add_part()
fsspec.filesystem("plait").get("c/set", f"{TMP}/set", recursive=True, callback=Progress())
missing = set((TMP / "set/manifest").read_text().split()) - set(os.listdir(TMP / "set"))
check("parts that the copy's manifest names and the copy lacks", not missing, missing or None)
verdict("a copy of one cut")
