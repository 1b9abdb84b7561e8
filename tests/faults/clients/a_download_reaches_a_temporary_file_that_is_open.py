"""A program downloads into a `NamedTemporaryFile` by its name, and then reads the open file. It must get the bytes,
as from fsspec's own file systems, or an error. The control opens the name again."""

import sys
import tempfile
from pathlib import Path

import fsspec
from rig import TMP, attempt, check, refused, up, verdict

up()
for url, name in ("memory://c/table", "from memory (control)"), ("plait://c/table", "from Plait"):
    fs, path = fsspec.url_to_fs(url)
    fs.pipe(path, b"rows")
    for download in fs.get, fs.get_file:
        with tempfile.NamedTemporaryFile(dir=TMP) as local:
            outcome = attempt(lambda: download(path, local.name))
            got = Path(local.name).read_bytes() if "control" in sys.argv else local.read()
        check(f"{download.__name__} {name}", refused(outcome) or got == b"rows", got)
verdict("the downloaded bytes in the open file")
