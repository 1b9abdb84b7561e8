"""A client asks `DeleteObjects` for the key `a&b`, and writes the `&` as a CDATA section, which XML allows anywhere in text.
The endpoint must delete that key or refuse the request. The control writes `&amp;`."""

import os
import sys

os.environ.update(
    AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull
)
import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from rig import CLUSTER, check, up, verdict

up("--s3", nodes=3)
env = dict(line.split("=", 1) for line in (CLUSTER / "arden.s3.env").read_text().split())
assert env["AWS_ENDPOINT_URL"].startswith("http://127.0.0.1:")
keys = boto3.session.Session(env["AWS_ACCESS_KEY_ID"], env["AWS_SECRET_ACCESS_KEY"], region_name="arden")
s3 = keys.client(
    "s3", endpoint_url=env["AWS_ENDPOINT_URL"], config=Config(proxies={}, retries={"total_max_attempts": 1})
)


def spell(params, **_):
    assert b"&amp;" in params["body"]
    params["body"] = params["body"].replace(b"&amp;", b"&amp;" if "control" in sys.argv else b"<![CDATA[&]]>")


s3.meta.events.register("before-call.s3.DeleteObjects", spell)
s3.create_bucket(Bucket="bkt")
for key in "a&b", "ab":
    s3.put_object(Bucket="bkt", Key=key, Body=b"ACGT")
try:
    s3.delete_objects(Bucket="bkt", Delete={"Objects": [{"Key": "a&b"}]})
    wanted = ["ab"]
except ClientError as error:
    assert error.response["Error"]["Code"] in ("MalformedXML", "NotImplemented"), error
    wanted = ["a&b", "ab"]
left = [it["Key"] for it in s3.list_objects_v2(Bucket="bkt")["Contents"]]
check("the keys that are left", left == wanted, left)

verdict("a delete of `a&b` to remove no other key")
