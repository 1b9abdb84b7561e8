"""In a partition, a job at Brisk runs `: > out; echo >> out`, and then one at Arden `truncate -s 0 out; echo >> out`. After the
heal, the file must be one of the two. In the control Arden empties it with `: > out`."""

import sys

from rig import MNT, at, check, config, dev, run, up, verdict

up("--threads", "1", "--rtt", "40", sites="arden,brisk")
with at() as session:
    session.put("out", b"old\n")
    session.flush()
    at("brisk").wait_for(session.token())
dev("partition", "brisk")
for site, how in ("brisk", ": >"), ("arden", ": >" if "control" in sys.argv else "truncate -s 0"):
    job = run(
        "plait",
        "--config",
        config(site),
        "run",
        "c",
        MNT,
        "--",
        "sh",
        "-c",
        f"{how} {MNT}/out; echo {site} >> {MNT}/out",
    )
    check(
        f"the job at {site} (control)",
        not job.returncode and at(site).get("out") == f"{site}\n".encode(),
        job.stderr,
    )
dev("heal")
tokens = [at(site).site_token() for site in ("arden", "brisk")]
for site in "arden", "brisk":
    session = at(site)
    for token in tokens:
        session.wait_for(token)
    check(f"the file at {site}", (data := session.get("out")) in (b"arden\n", b"brisk\n"), data)
print(
    *(line for line in run("plait", "status").stdout.splitlines() if "void" in line.lower() or "out" in line),
    sep="\n",
)
verdict("one job's output")
