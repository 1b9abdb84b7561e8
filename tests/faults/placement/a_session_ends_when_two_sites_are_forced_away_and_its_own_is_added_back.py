"""Arden is cut off, and a job at Brisk reads a file that Corvel has written since. Both are taken away with `--force`, and Brisk is
added back while the job computes. The job's next put must fail, or show. It must not leave both sites with missing data. In the control
the file reaches Arden before the partition."""

from _placed import CONTROL, admin, cli, said, until
from rig import at, attempt, check, dev, refused, up, verdict

up("--rtt", "10", "--threads", "1", sites="arden,brisk,corvel", nodes=2)
assert until(lambda: admin("place", "c", "--sites", "arden,brisk,corvel"), 90)


def write_at_corvel(path):
    with at("corvel", timeout=90) as session:
        session.put(path, b"x")
        return session.token()


token = write_at_corvel("input" if CONTROL else "other")
at("arden", after=token, timeout=90).close()
dev("partition", "arden")
job = at("brisk", after=token if CONTROL else write_at_corvel("input"), timeout=60)
job.get("input")
assert admin("place", "c", "--sites", "arden", "--force")
dev("heal")
assert until(lambda: admin("place", "c", "--sites", "arden,brisk", "--wait"), 90)

outcome = attempt(lambda: job.put("output", b"y"))
shows = refused(outcome) or until(lambda: at("brisk").exists("output"), 15)
check("the job's put", shows, repr(outcome) if refused(outcome) else f"acknowledged; shows: {shows}")
health = cli("arden", "health", "--strict", "--wait", "10")
check("Arden's health", "holds some of the data" not in health.stderr, said(health))
verdict("an error, or a put that shows")
