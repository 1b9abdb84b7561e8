"""One mount removes `out`. Three seconds later another, which had used it, calls `Path("out/step").mkdir(parents=True, exist_ok=True)`.
That must make both directories, for which `mkdir out/step` must give ENOENT. In the control the second mount had never seen `out`."""

import shutil
import sys
import time

from rig import TMP, attempt, check, mount, refused, up, verdict

up(nodes=3)
one, two = mount("c", TMP / "one"), mount("c", TMP / "two")
(one / "out").mkdir()
((one if "control" in sys.argv else two) / "out/result").write_text("x")
time.sleep(1)
shutil.rmtree(one / "out")
outcomes = []
for _ in range(3):
    time.sleep(3)
    outcomes.append(attempt(lambda: (two / "out/step").mkdir(parents=True, exist_ok=True)))
check("mkdir with parents, 3, 6 and 9 s later", not any(map(refused, outcomes)), outcomes)

verdict("success")
