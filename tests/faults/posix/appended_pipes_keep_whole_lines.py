"""Two slow programs print lines, through the usual block buffering of a pipe, into `plait append - c/log`. A
pipe is appended in whole lines, so no line of the file may mix the two. In the control the programs flush
each line."""

import os
import sys

from rig import at, check, sh, up, verdict

CONTROL = "control" in sys.argv
up()
os.environ.pop("PYTHONUNBUFFERED", None)
PROGRAM = f"import sys, time\nfor _ in range(300): print(sys.argv[1] * 99, flush={CONTROL}); time.sleep(0.04)"
os.environ.update(PYTHON=sys.executable, PROGRAM=PROGRAM)
sh(
    'for x in a b; do "$PYTHON" -c "$PROGRAM" $x | sed -%s "" | plait append - c/log & sleep 0.4; done; wait'
    % ("ue" if CONTROL else "e"),
    check=True,
)
lines = at().get("log").splitlines()
check("all bytes (control)", sum(map(len, lines)) == 600 * 99, len(lines))
torn = [line for line in lines if line not in (b"a" * 99, b"b" * 99)]
check("torn lines", not torn, f"{len(torn)} of {len(lines)}")

verdict("whole lines")
