"""Two sites write one file in a partition."""

from rig import MNT, at, check, config, dev, run, up


def run_apart(at_brisk, at_arden):
    """Each script must leave its site's name in `out`, and the heal must leave one of those."""
    up("--threads", "1", "--rtt", "40", sites="arden,brisk")
    with at() as session:
        session.put("out", b"old\n")
        session.flush()
        at("brisk").wait_for(session.token())
    dev("partition", "brisk")
    for site, script in ("brisk", at_brisk), ("arden", at_arden):
        job = run("plait", "--config", config(site), "run", "c", MNT, "--", "sh", "-c", script)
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
        *(
            line
            for line in run("plait", "status").stdout.splitlines()
            if "void" in line.lower() or "out" in line
        ),
        sep="\n",
    )
