"""In a partition Brisk puts folder keys such as `new/`, and Arden then deletes `new`. That is another key, so `new/` must
stay, also where it has taken the place of an object that Arden still shows. An object that Brisk has put goes."""

from _s3 import body, client, until
from rig import at, check, dev, up, verdict

up("--s3", sites="arden,brisk")
arden, brisk = client(), client("brisk")
arden.create_bucket(Bucket="bkt")
arden.put_object(Bucket="bkt", Key="old", Body=b"1")
until(lambda: body(brisk, "old") == b"1")
dev("partition", "brisk")
brisk.delete_object(Bucket="bkt", Key="old")
for key in ("new/", "old/", "object"):
    brisk.put_object(Bucket="bkt", Key=key, Body=b"", Metadata={"run": "7"})
for key in ("new", "old", "object"):
    arden.delete_object(Bucket="bkt", Key=key)
dev("heal")
for site, other, s3 in (("arden", "brisk", arden), ("brisk", "arden", brisk)):
    at(site, "bkt", after=at(other, "bkt").site_token(), timeout=90).close()
    keys = [it["Key"] for it in s3.list_objects_v2(Bucket="bkt").get("Contents", [])]
    found = {key: s3.head_object(Bucket="bkt", Key=key)["Metadata"] for key in keys}
    check(f"the keys at {site}", found == {"new/": {"run": "7"}, "old/": {"run": "7"}}, found)
brisk.delete_object(Bucket="bkt", Key="new/")
check("a spared key that is then deleted", body(brisk, "new/") == "NoSuchKey", body(brisk, "new/"))
verdict("the folders' keys to stay, and the object to go")
