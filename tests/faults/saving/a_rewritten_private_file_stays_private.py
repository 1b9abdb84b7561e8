# also: delete
# also: sites
# also: sites delete
"""A file has mode 600. At one healthy site, a program in one mount renames it, while a program in another
writes it anew, with O_CREAT, O_TRUNC and mode 600. Nobody ever asks for another mode, so no file may be more
open than 600 afterwards. Variants: `delete` (the file is removed), and `sites` (the two work at sites that
are cut off from each other). Control: nobody renames it."""

import os
import sys
import threading
import time

from rig import TMP, at, attempt, check, dev, leave, mount, run, threads, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()

if "sites" not in sys.argv:
    up(nodes=3)
    with at() as session:
        for k in range(60):
            session.put(f"{k}", b"old\n", mode=0o600)
    one, two, barrier = mount("c", TMP / "one"), mount("c", TMP / "two"), threading.Barrier(2)

    def rewrite(path):
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
            file.write("private\n")

    def work(worker):
        for k in range(60):
            barrier.wait()
            if worker:
                time.sleep(k % 6 * 0.0005)
                attempt(lambda: rewrite(two / f"{k}"))
            elif "control" not in sys.argv:
                attempt(
                    lambda: (
                        os.unlink(one / f"{k}")
                        if "delete" in sys.argv
                        else os.rename(one / f"{k}", one / f"{k}.bak")
                    )
                )

    threads(work, 2)
    with at() as session:
        session.wait_for(session.site_token())
        opened = [(oct(stat.mode), session.get(stat.path)) for stat in session.list("") if stat.mode & 0o077]
    check("files that others may now read", not opened, f"{len(opened)} of 60 {opened[:1]}")
    verdict("no file more open than 600")

up(sites="arden,brisk")
with at() as session:
    session.put("patients.tsv", b"old\n", meta={"consent": "restricted"}, mode=0o600)
    token = session.token()
far = at("brisk", after=token)
dev("partition", "arden")
if "delete" in sys.argv and "control" not in sys.argv:
    far.delete("patients.tsv")
elif "control" not in sys.argv:
    far.rename("patients.tsv", "patients.bak")
far.publish()
time.sleep(1)
(work := TMP / "work").mkdir()
script = f"umask 077; echo private > {work}/patients.tsv; stat -c %a {work}/patients.tsv"
job = run("plait", "run", "--token-file", TMP / "token", "c", work, "--", "sh", "-ec", script)
dev("heal")
if job.returncode == 0:
    check("the mode that the job saw (control)", job.stdout.strip() == "600", job.stdout)
    far.wait_for((TMP / "token").read_text().strip(), timeout=60)
files = {stat.path: (far.get(stat.path), oct(stat.mode), stat.meta) for stat in far.list("")}
check("the files", all(int(mode, 8) & 0o077 == 0 for _, mode, _ in files.values()), files)
verdict("no file more open than 600")
