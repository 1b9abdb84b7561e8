"""Files are rewritten in a mount with other bytes of the same length. `rclone sync --checksum` must then update the backup, and
`rclone check` must tell before. One file has the greatest length that gets an MD5."""

import base64
import hashlib

from _s3 import body, client, rclone, until
from rig import TMP, check, mount, up, verdict

up("--s3")
s3 = client()
s3.create_bucket(Bucket="bkt")
place, backup = mount("bkt"), TMP / "backup"
backup.mkdir()
for version in b"0/1\n", b"1/1\n":
    files = {"calls.vcf": b"chr1 100 " + version, "large": bytes((8 << 20) - 4) + version}
    for name, data in files.items():
        (place / name).write_bytes(data)
        until(lambda: body(s3, name) == data)
    checked = rclone("check", "p:bkt", backup)
    check("the check of an old backup", "2 differences found" in checked.stderr, checked.stderr[-200:])
    rclone("sync", "--checksum", "p:bkt", backup, check=True)
    for name, data in files.items():
        kept, md5 = (backup / name).read_bytes(), hashlib.md5(data)
        check(f"the backup of {name}", kept == data, kept[-4:])
        sums = {"md5chksum": base64.b64encode(md5.digest()).decode(), "s3cmd-attrs": f"md5:{md5.hexdigest()}"}
        given = s3.head_object(Bucket="bkt", Key=name)["Metadata"]
        check(f"the metadata of {name}", given == sums, given)
with open(place / "large", "ab") as file:
    file.write(b"!")
until(lambda: s3.head_object(Bucket="bkt", Key="large")["ContentLength"] > 8 << 20)
given = s3.head_object(Bucket="bkt", Key="large")["Metadata"]
check("the metadata of a longer file", given == {}, given)
verdict("the new bytes")
