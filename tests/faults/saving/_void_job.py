"""A job whose open file is replaced."""

import time

from rig import MNT, TMP, at, check, now, spawn, up


def replace_under_a_job(ending, **options):
    """The job then runs `ending`, which writes `result` to descriptor 3. That must show, or the job fail."""
    up()
    with at() as s:
        s.put("out", b"old\n")
    started, go, token = TMP / "started", TMP / "go", TMP / "token"
    script = f"exec 3>> {MNT}/out; touch {started}; until [ -e {go} ]; do sleep 0.05; done; {ending}"
    job, end = (
        spawn(["plait", "run", "--token-file", token, "c", MNT, "--", "sh", "-c", script], **options),
        now() + 60,
    )
    while not started.exists():
        assert now() < end and job.poll() is None, "the job did not start"
        time.sleep(0.05)
    with at() as s:
        s.put("out", b"other\n")
    time.sleep(1)
    go.touch()
    code = job.wait(90)
    content = at().get("out")
    check(
        "the job",
        b"result" in content or (code != 0 and not token.exists()),
        f"exit {code}, token {token.exists()}, file {content}",
    )
