"""Brisk is cut off, and a job there reads a file that only Brisk has. Brisk is taken away with `--force`, and added back while the job
computes. The job's next put must fail, or show. It must not leave both sites with missing data. In the control the file was
flushed before the partition."""

from _placed import CONTROL, admin, cli, said, until
from rig import at, attempt, check, dev, refused, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=3)
assert until(lambda: admin("place", "c", "--sites", "arden,brisk"))
with at("brisk") as session:
    session.put("input" if CONTROL else "other", b"x")
    session.flush()
dev("partition", "brisk")
if not CONTROL:
    with at("brisk") as session:
        session.put("input", b"x")
job = at("brisk", timeout=20)
job.get("input")
assert admin("place", "c", "--sites", "arden", "--force")
dev("heal")
assert until(lambda: admin("place", "c", "--sites", "arden,brisk", "--wait"))

outcome = attempt(lambda: job.put("output", b"y"))
shows = refused(outcome) or until(lambda: at("brisk").exists("output"), 15)
check("the job's put", shows, repr(outcome) if refused(outcome) else f"acknowledged; shows: {shows}")
health = cli("arden", "health", "--strict", "--wait", "10")
check("Arden's health", "holds some of the data" not in health.stderr, said(health))
verdict("an error, or a put that shows")
