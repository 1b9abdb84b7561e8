"""pandas writes a table as UTF-16, and appends to one in UTF-8 with a signature, as for Excel. Read back,
each must have the values that the same calls give on a local disk, unless the write was refused. The control
uses plain UTF-8."""

import sys

import pandas
from rig import TMP, attempt, check, refused, up, verdict

CONTROL = "control" in sys.argv
up()
frame = pandas.DataFrame({"a": [1]})
for name, encoding in ("sig", "utf-8-sig"), ("wide", "utf-16"):
    options = {"encoding": "utf-8" if CONTROL else encoding}
    for label, url in ("local (control)", f"{TMP}/{name}"), ("Plait", f"plait://c/{name}"):
        outcomes = [
            attempt(lambda: frame.to_csv(url, index=False, mode=mode, header=mode == "w", **options))
            for mode in "wa"
        ]
        values = attempt(lambda: pandas.read_csv(url, **options).a.tolist())
        check(f"{encoding}, {label}", any(map(refused, outcomes)) or values == [1, 1], ascii(values))

verdict("the values of a local file")
