"""Arden is a container's only site, and has a misplaced file of it. It restarts while it is cut off, and serves that container.
`plait lost` must list the file, fail or warn. In the control the site is not cut off."""

from _placed import CONTROL, admin, cli, misplace, said, until
from rig import A, at, check, dev, kill, start, up, verdict

up("--rtt", "10", sites="arden,brisk", nodes=2)
misplace({"result": b"the only copy"}, A[:2])
assert admin("place", "genomes", "--sites", "arden")
with at("arden", "genomes") as session:
    session.put("other", b"x")
if not CONTROL:
    dev("partition", "arden")
kill(*A[:2])
start(*A[:2])
if CONTROL:
    cli("arden", "health", "--wait", "60", check=True)
assert until(lambda: cli("arden", "cat", "genomes/other").stdout == "x", 60), "the container is not served"
done = cli("arden", "lost", "genomes")
is_honest = "result" in done.stdout or done.returncode != 0 or done.stderr
check("plait lost", is_honest, f"exits {done.returncode} and prints {said(done)!r}")
verdict("the file, a failure or a warning")
