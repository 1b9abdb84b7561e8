"""The link between Arden and Brisk is down, and Corvel passes their traffic on. A job at Arden reads a large new input, writes the
end of its output, and closes that. Arden answers Brisk's question and the input keeps arriving, so a reader at Brisk must
get all of the output."""

import os

from commands import until
from rig import TMP, at, attempt, check, dev, mount, up, verdict

up("--mbit", "8", "--rtt", "20", sites="arden,brisk,corvel")
here, there = mount("c"), mount("c", TMP / "there", "brisk")
dev("partition", "arden", "brisk")
with open(here / "output", "wb", buffering=0) as file:
    file.write(b"start")
    assert until(lambda: attempt(lambda: (there / "output").stat().st_size) == 5, 60)
    with at() as session:
        session.put("input", os.urandom(16_000_000))
        token = session.token()
    os.getxattr(here, f"user.plait.after.{token}")
    (here / "input").read_bytes()
    file.write(b"end")
got = attempt((there / "output").read_bytes)
check("the output at Brisk", got == b"startend", got)
verdict("the whole file")
