"""In a partition each site creates one key and replaces another twice, always with a condition. After the heal both show
the later site's bytes, and `plait lost` must have the other's last, also once the keys have been deleted."""

from _s3 import body, client
from rig import at, check, dev, up, verdict

up("--s3", sites="arden,brisk")
clients = {site: client(site) for site in ("arden", "brisk")}
sessions = [at(site, container="bkt") for site in clients]


def show_everywhere():
    for one, other in (sessions, sessions[::-1]):
        other.wait_for(one.site_token(), 60)


clients["arden"].create_bucket(Bucket="bkt")
first = clients["arden"].put_object(Bucket="bkt", Key="state", Body=b"old")["ETag"]
show_everywhere()
dev("partition", "brisk")
for site, s3 in clients.items():
    s3.put_object(Bucket="bkt", Key="commit", Body=f"commit of {site}", IfNoneMatch="*")
    etag = first
    for step in (1, 2):
        etag = s3.put_object(Bucket="bkt", Key="state", Body=f"state {step} of {site}", IfMatch=etag)["ETag"]
dev("heal")
show_everywhere()
shown = [body(s3, key) for s3 in clients.values() for key in ("commit", "state")]
check("the winners", shown == [b"commit of brisk", b"state 2 of brisk"] * 2, shown)
for key in ("commit", "state"):
    sessions[0].delete(key)
show_everywhere()
listed = list(sessions[0].lost())
check("the reasons", len(listed) == 2 and all("conditional" in it.why for it in listed), listed)
copies = sorted(map(sessions[0].get_lost, listed))
check("the copies", copies == [b"commit of arden", b"state 2 of arden"], copies)
verdict("one winner, and the loser's bytes in plait lost")
