"""A job fills Arden and flushes. One of Brisk's two machines is small, and has filled up meanwhile. Arden is
lost and retired. Brisk's operator then replaces the large machine as the manual says: add a node, `drain
--wait`, `remove` without `--force`. Those may refuse or time out. If they succeed, every flushed file must
still be readable. With `control`, both machines are large."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, refused, run, verdict


def admin(verb, *args):
    done = run("plait", "admin", verb, CLUSTER, *args)
    print(verb, "exits", done.returncode, (done.stdout + done.stderr).strip().splitlines()[-1:])
    return done.returncode == 0


YES = ["--yes"] if "--yes" in run("plait", "admin", "remove", "--help", check=True).stdout else []
dev("up", "--sites", "arden,brisk", "--nodes", "2", "--rtt", "20")
dev("down")
for node, size in (
    ("arden-0", "256MiB"),
    ("arden-1", "256MiB"),
    ("brisk-0", "1GiB" if "control" in sys.argv else "32MiB"),
):
    settings = CLUSTER / node / "node.toml"
    settings.write_text(f'space_limit = "{size}"\n' + settings.read_text())
dev("up")

job, files = at("arden"), {}
while len(files) < 4000:
    name, data = f"results/{len(files)}", os.urandom(200_000)
    if refused(attempt(lambda: job.put(name, data))):
        break
    files[name] = data
job.flush(60)
time.sleep(5)
job.abort()
kill("arden-0", "arden-1")
assert admin("retire", "arden", "--yes")
print("short of copies at Brisk:", at("brisk").status()["short_of_copies_bytes"])

dev("add", "brisk", "--nodes", "1")
assert admin("apply")
if admin("drain", "brisk-1", "--wait", "--timeout", "60s") and admin("remove", "brisk-1", *YES):
    attempt(lambda: run("plait", "dev", "stop", CLUSTER, "brisk-1"))
time.sleep(15)

reader, lost, samples = at("brisk", timeout=5), [], list(files)[:: -len(files) // 12]
for name in samples:
    if (got := attempt(lambda: reader.get(name))) != files[name]:
        lost.append(f"{name}: {got if refused(got) else 'other bytes'!r}")
check(
    "flushed files after the replacement",
    not lost,
    f"{len(lost)} of {len(samples)} samples unreadable {lost[:1]}",
)
verdict("every flushed file")
