"""Who gets what through S3."""

import subprocess
from dataclasses import replace

from harness import eventually, noise
from s3 import MIB, Bucket, etag, fetch, own_endpoint, refused


def test_each_user_has_the_rights_of_her_credentials_until_they_are_revoked(s3_cluster, s3_site, bucket):
    own, shared, secret = (f"{bucket.name}{ending}" for ending in ("-own", "-shared", ""))
    bucket.put("k", b"secret")
    bucket.client.create_bucket(Bucket=shared)
    bucket.client.put_object(Bucket=shared, Key="k", Body=b"shared")
    kim = s3_site.new_user(s3_cluster, own, "--write", own, "--read", shared).client()
    own, shared, secret = (Bucket(kim, name) for name in (own, shared, secret))
    own.create_bucket()
    own.copy_object(Key="k", CopySource=f"{shared.name}/k")
    own.copy_object(Key="again", CopySource=f"{own.name}/k")
    assert own.get("again") == b"shared"
    assert [it["Name"] for it in kim.list_buckets()["Buckets"]] == [own.name, shared.name]
    for call in [
        secret.listed,
        secret.create_bucket,
        secret.list_multipart_uploads,
        Bucket(kim, "never-made").listed,
        lambda: secret.get("k"),
        lambda: own.copy_object(Key="k", CopySource=f"{secret.name}/k"),
        lambda: shared.put("k"),
        lambda: shared.delete_object(Key="k"),
        lambda: shared.create_multipart_upload(Key="k"),
    ]:
        with refused("AccessDenied"):
            call()
    s3_cluster.admin("revoke", own.name)
    for call in lambda: own.get("k"), lambda: own.put("k"), shared.listed, kim.list_buckets:
        with refused("AccessDenied"):
            call()


def test_a_quota_stops_puts_and_lets_an_upload_be_completed(s3_cluster, s3_site, bucket):
    kim = Bucket(s3_site.new_user(s3_cluster, bucket.name, "--write", bucket.name).client(), bucket.name)
    s3_cluster.admin("quota", bucket.name, "--bytes=3MiB")
    upload = {"Key": "k", "UploadId": kim.create_multipart_upload(Key="k")["UploadId"]}
    part = {"PartNumber": 1, "ETag": kim.upload_part(PartNumber=1, Body=noise(2 * MIB), **upload)["ETag"]}
    with refused("QuotaExceeded"):
        kim.put("more", noise(30 * MIB))
    kim.complete_multipart_upload(MultipartUpload={"Parts": [part]}, **upload)
    assert kim.listed() == ["k"] and etag(kim.get("k")) == part["ETag"]


def test_only_what_was_signed_is_done(s3_site, bucket):
    bucket.put("secret", b"secret")
    put, get = bucket.presigned("put_object", "k"), bucket.presigned("get_object", "k")
    assert fetch("PUT", put, b"data")[0] == 200 and fetch("GET", get) == (200, b"data")
    version_2 = Bucket(s3_site.client(signature_version="s3"), bucket.name)
    for status, request in [
        (403, ("GET", get.partition("?")[0])),
        (403, ("GET", get.replace("/k?", "/secret?"))),
        (403, ("DELETE", get)),
        (403, ("PUT", put, b"", {"x-amz-copy-source": f"{bucket.name}/secret"})),
        (403, ("GET", bucket.presigned("get_object", "k", 8 * 24 * 3600))),
        (400, ("GET", version_2.presigned("get_object", "k"))),
        (501, ("POST", put, b"", {"Content-Type": "multipart/form-data; boundary=x"})),
    ]:
        assert fetch(*request)[0] == status, request
    brief = bucket.presigned("get_object", "k", 1)
    eventually(lambda: fetch("GET", brief)[0] == 403, "the URL to expire")
    for code, keys in (
        ("SignatureDoesNotMatch", {"secret": "wrong"}),
        ("InvalidAccessKeyId", {"key": "NOBODY"}),
    ):
        with refused(code):
            Bucket(replace(s3_site, **keys).client(), bucket.name).get("k")
    assert bucket.get("k") == b"data"


def test_it_serves_tls_and_needs_that_beyond_loopback(s3_cluster, bucket, tmp_path):
    # Without a client file, nothing listens even if the check fails.
    assert b"--allow-http" in s3_cluster.plait("s3", "--listen=0.0.0.0:0", code=1).stderr
    cert, key = tmp_path / "cert.pem", tmp_path / "key.pem"
    request = "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=test"
    names = ["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", cert]
    subprocess.run([*request.split(), *names], check=True, capture_output=True)
    with own_endpoint(s3_cluster, "--tls-cert", cert, "--tls-key", key) as (site, _):
        secure, data = Bucket(site.client(verify=str(cert)), bucket.name), noise(3 * MIB)
        assert site.urls[0].startswith("https:")
        assert secure.put("k", data)["ETag"] == etag(secure.get("k")) == etag(data)


def test_a_bucket_can_be_named_in_the_host(s3_cluster, bucket):
    bucket.put("k", b"data")
    with own_endpoint(s3_cluster, "--domain=s3.test") as (site, _):
        assert site.send("GET", "/k", headers={"Host": f"{bucket.name}.s3.test"}) == (200, b"data")
