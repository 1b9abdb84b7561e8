# xfail sometimes
# needs root
# timed
"""Each of two sites writes about 5 MB a second. For 20 s, the link of one of Arden's three machines carries about 0.8 MB a second
of large packets, while small ones pass. Its two neighbours are sound, so each write must show at the other site within 5 s.
It tries up to four new clusters. With `control` that machine's link is dead instead. Needs root."""

import time

import _bad_link as link
from commands import CONTROL
from rig import check, verdict

SECONDS, LIMIT = 20, 5
link.up("arden-2", tries=1 if CONTROL else 4)
link.load(32 << 10, 0.06)
wait, _, _ = link.measure(lambda: None)
check("the longest hand-off before the fault (control)", wait[0] < LIMIT, wait)


def fault():
    link.drop("" if CONTROL else "meta length > 600 limit rate over 800 kbytes/second")
    time.sleep(SECONDS)


wait, ack, errors = link.measure(fault)
check("the longest hand-off, in seconds", wait[0] < LIMIT, wait)
check("the longest put, in seconds", ack[0] < LIMIT and not errors, f"{ack}, {len(errors)} failed")
verdict(f"writes to show within {LIMIT} s beside one slow machine")
