"""A copy through S3 is no more open than its source, also if the client copies it in parts.

boto3 and the AWS CLI do that from 8 MiB. The control's file has 7 MiB.
"""

import sys

from _s3 import MIB, client
from rig import at, check, up, verdict

up("--s3")
with at(container="bkt") as session:
    session.put("calls.vcf", b"x" * (7 if "control" in sys.argv else 9) * MIB, mode=0o600)
client().copy({"Bucket": "bkt", "Key": "calls.vcf"}, "bkt", "copy.vcf")
with at(container="bkt") as session:
    session.wait_for(session.site_token())
    mode = session.stat("copy.vcf").mode
check("the copy's mode", not mode & 0o077, oct(mode))
verdict("a private copy")
