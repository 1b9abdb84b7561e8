# also: two-down
"""A job fills Arden. Brisk, which is smaller, has room for only some of the data, so the job's flush fails,
as it should. Arden then has a power cut, the operator gives Brisk more room, and Arden's machines boot some
seconds apart. The job flushes again. That may fail or take long, but if it succeeds, every file must be
readable at Brisk after Arden's loss. Variant `two-down`: no power cut; two of Arden's five machines are down
for a minute. With `control`, no machine of Arden stops."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, refused, start, timed, verdict

CONTROL, TWO_DOWN = "control" in sys.argv, "two-down" in sys.argv
COUNT = 5 if TWO_DOWN else 3
ARDEN, BRISK = ([f"{site}-{k}" for k in range(COUNT)] for site in ("arden", "brisk"))


def limit(node, size):
    settings = CLUSTER / node / "node.toml"
    others = [line for line in settings.read_text().splitlines(True) if not line.startswith("space_limit")]
    settings.write_text(f'space_limit = "{size}"\n' + "".join(others))


dev("up", "--sites", "arden,brisk", "--nodes", str(COUNT), "--rtt", "20", "--retention", "2s")
dev("down")
for node in ARDEN + BRISK:
    limit(node, "48MiB" if node in ARDEN else "8MiB")
dev("up")

job, files = at("arden", timeout=10), {}
while len(files) < 2000:
    name, data = f"results/{len(files)}", os.urandom(128 << 10)
    if refused(attempt(lambda: job.put(name, data))):
        break
    files[name] = data
attempt(lambda: at("brisk").wait_for(job.token(), 30))
check("the flush while Brisk is full (control)", refused(outcome := attempt(lambda: job.flush(3))), outcome)
emptiest, *fuller = (it["name"] for it in sorted(job.status()["nodes"], key=lambda it: it["held_bytes"]))

dev("up", "--mbit", "200")
if not CONTROL:
    kill(*(fuller[-2:] if TWO_DOWN else ARDEN))
for node in BRISK:
    dev("stop", node)
    limit(node, "1GiB")
    start(node)
    time.sleep(1.5)
if TWO_DOWN:
    time.sleep(45)
elif not CONTROL:
    start(emptiest)
    time.sleep(8)
dev("up")

seconds, outcome = timed(lambda: job.flush(60))
kill(*ARDEN)
print(f"the second flush, after {seconds:.1f} s:", outcome or "succeeded")
reader, lost = at("brisk", timeout=5), []
samples = [] if refused(outcome) else list(files)[:: -len(files) // 16]
for name in samples:
    if (got := attempt(lambda: reader.get(name))) != files[name]:
        lost.append(f"{name}: {got if refused(got) else 'other bytes'!r}")
check(
    "flushed files at Brisk after Arden's loss",
    not lost,
    f"{len(lost)} of {len(samples)} samples unreadable {lost[:1]}",
)
verdict("a failed flush, or every file")
