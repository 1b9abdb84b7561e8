"""A restored file is no more open than it was, also if a job has written to its deleted parent since.

The control leaves that write out.
"""

import sys

from rig import at, attempt, check, refused, up, verdict

up()
with at() as session:
    session.mkdir("patients", mode=0o700)
    session.mkdir("patients/run7")
    session.put("patients/run7/calls.vcf", b"private")
    session.publish()
    then = session.history("patients")[-1]
    session.delete("patients", recursive=True)
    if "control" not in sys.argv:
        session.append("patients/job.log", b"still running\n")
    session.publish()
    outcome = attempt(lambda: session.restore("patients/run7", then))
    if refused(outcome) and not session.exists("patients/run7/calls.vcf"):
        check("it is refused", True, outcome)
    else:
        modes = [session.stat(it).mode for it in ("patients", "patients/run7", "patients/run7/calls.vcf")]
        check("the modes on the file's path", any(not it & 0o077 for it in modes), list(map(oct, modes)))
verdict("others to have no way to the restored file")
