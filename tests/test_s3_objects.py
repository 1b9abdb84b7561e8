"""Buckets and objects through S3."""

import base64
import hashlib
import socket
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from urllib.parse import unquote, urlsplit
from xml.etree import ElementTree

import pytest
from botocore.exceptions import ClientError
from harness import noise, paths
from s3 import MIB, Bucket, etag, own_endpoint, refused


def test_a_bucket_lasts_from_its_creation_until_it_is_deleted_empty(s3_cluster, buckets):
    one, other = buckets
    session = s3_cluster.connect("arden", one.name)

    def is_listed():
        return one.name in [it["Name"] for it in other.client.list_buckets()["Buckets"]]

    assert is_listed() and paths(session.list()) == []
    one.put("a/b")
    with refused("BucketNotEmpty"):
        other.delete_bucket()
    one.delete_object(Key="a/b")
    other.head_bucket()
    one.delete_bucket()
    assert not is_listed()
    for call in other.listed, other.delete_bucket, lambda: other.put("a"), lambda: other.get("a"):
        with refused("NoSuchBucket"):
            call()
    session.put("back", b"")
    session.close()
    other.delete_object(Key="back")
    assert is_listed()


def test_a_file_is_the_same_through_s3_and_python(s3_cluster, bucket):
    data = noise(700_000)
    assert bucket.put("run/a b+ü", data, Metadata={"lane": "7"}, ContentType="text/x-sam")["ETag"] == etag(
        data
    )
    with s3_cluster.connect("arden", bucket.name) as session:
        assert session.get("run/a b+ü") == data
        assert session.stat("run/a b+ü").meta == {"lane": "7", "Content-Type": "text/x-sam"}
        session.put("theirs", b"ACGT", meta={"Kit": "v2", "no header": "x"})
        session.symlink("theirs", "link")
    assert bucket.head("run/a b+ü")["ContentType"] == "text/x-sam"
    assert bucket.get_object(Key="theirs", ResponseContentType="text/plain")["ContentType"] == "text/plain"
    head = bucket.head("theirs")
    md5 = hashlib.md5(b"ACGT")
    sums = {"md5chksum": base64.b64encode(md5.digest()).decode(), "s3cmd-attrs": f"md5:{md5.hexdigest()}"}
    assert (head["Metadata"], head["MissingMeta"], bucket.get("link")) == ({"kit": "v2", **sums}, 1, b"ACGT")
    assert not sums.keys() & bucket.head("link")["Metadata"].keys()
    with refused("InvalidRequest"):
        bucket.put("link/below")


def test_an_etag_is_an_md5_only_while_the_bytes_have_it(s3_cluster, bucket):
    bucket.put("a", b"ACGT")
    session = s3_cluster.connect("arden", bucket.name)
    session.rename("a", "b")
    session.set_attrs("b", mode=0o600)
    session.close()
    seen = [bucket.head("b")["ETag"]]
    assert seen == [etag(b"ACGT")]
    for change, *arguments in ("write_at", 0, b"T"), ("write_at", 0, b"G"), ("append", b"A"), ("truncate", 4):
        with s3_cluster.connect("arden", bucket.name) as session:
            getattr(session, change)("b", *arguments)
        seen.append(bucket.head("b")["ETag"])
        assert seen[-1].endswith('-1"') and seen[-1] == bucket.list_objects_v2()["Contents"][0]["ETag"]
    assert len(set(seen)) == 5
    bucket.put("b", b"new")
    assert s3_cluster.connect("arden", bucket.name).stat("b").mode == 0o600


def test_ranges_and_conditions_of_a_get(s3_site, bucket):
    data = noise(9 * MIB)
    tag, modified = bucket.put("k", data)["ETag"], bucket.head("k")["LastModified"]
    for text, part in [("0-0", data[:1]), ("7-", data[7:]), ("-9", data[-9:]), ("5-99999999", data[5:])]:
        assert etag(bucket.get("k", Range=f"bytes={text}", IfMatch=f'"other", {tag}')) == etag(part)
    for code, options in [
        ("InvalidRange", {"Range": f"bytes={len(data)}-"}),
        ("PreconditionFailed", {"IfMatch": '"other"'}),
        ("PreconditionFailed", {"IfUnmodifiedSince": modified - timedelta(seconds=1)}),
        ("304", {"IfNoneMatch": tag}),
        ("304", {"IfModifiedSince": modified}),
    ]:
        with refused(code):
            bucket.get("k", **options)
    for if_range, expected in (tag, (206, 2)), ('"other"', (200, len(data))):
        status, body = s3_site.send(
            "GET", f"/{bucket.name}/k", None, {"Range": "bytes=1-2", "If-Range": if_range}
        )
        assert (status, len(body)) == expected


def test_a_copy_keeps_the_etag_within_and_between_buckets(bucket):
    data, far = noise(MIB), Bucket(bucket.client, f"{bucket.name}-far")
    far.create_bucket()
    bucket.put("a", data, Metadata={"lane": "7"})
    for target in bucket, far:
        source = {"CopySource": f"{bucket.name}/a"}
        target.copy_object(Key="b", **source)
        target.copy_object(Key="c", MetadataDirective="REPLACE", Metadata={"kit": "2"}, **source)
        heads = [(it["ETag"], it["Metadata"]) for it in map(target.head, "bc")]
        assert heads == [(etag(data), {"lane": "7"}), (etag(data), {"kit": "2"})]
        with refused("PreconditionFailed"):
            target.copy_object(Key="d", CopySourceIfNoneMatch=etag(data), **source)
    bucket.delete_objects(Delete={"Objects": [{"Key": key} for key in ("a", "c", "none")]})
    assert bucket.listed() == ["b"] and etag(bucket.get("b")) == etag(far.get("b")) == etag(data)


def test_no_key_destroys_another(bucket):
    for key in "file", "file/below", "dir/", "dir/below":
        bucket.put(key)
    for key in "file/", "dir":
        with refused("InvalidRequest"):
            bucket.put(key)
        bucket.delete_object(Key=key)
    for key in "a//b", "a/../file", "./file", ".plait-s3/deleted":
        with refused("InvalidArgument"):
            bucket.put(key)
    assert bucket.listed() == ["dir/", "dir/below", "file", "file/below"]


def test_each_endpoint_shows_at_once_what_the_other_wrote(buckets):
    for number in range(40):
        writer, reader = buckets[number % 2], buckets[1 - number % 2]
        writer.put("k", b"%d" % number)
        assert reader.get("k") == b"%d" % number
        reader.delete_object(Key="k")
        assert writer.listed() == []


def test_conditional_puts_have_one_winner(buckets):
    def attempt(bucket, data, condition):
        try:
            return bucket.put("k", data, **condition)["ETag"]
        except ClientError as error:
            assert error.response["Error"]["Code"] == "PreconditionFailed"

    condition = {"IfNoneMatch": "*"}
    with ThreadPoolExecutor(8) as pool:
        for turn in range(12):
            tries = [pool.submit(attempt, buckets[n % 2], b"%d %d" % (turn, n), condition) for n in range(8)]
            [winner] = filter(None, [it.result() for it in tries])
            assert etag(buckets[0].get("k")) == winner
            condition = {"IfMatch": winner}


@pytest.mark.parametrize("plain", ["put", "delete", "complete"])
def test_a_conditional_put_never_replaces_a_plain_write_at_the_same_moment(buckets, plain):
    one, other = buckets

    def conditional(key, delay, condition):
        time.sleep(delay)
        try:
            other.put(key, b"conditional", **condition)
        except ClientError as error:
            assert error.response["Error"]["Code"] in ("PreconditionFailed", "NoSuchKey")

    def race(turn):
        key, condition = str(turn), {"IfNoneMatch": "*"}
        if turn % 2 or plain == "delete":
            condition = {"IfMatch": one.put(key, b"old")["ETag"]}
        if plain == "complete":
            upload = {"Key": key, "UploadId": one.create_multipart_upload(Key=key)["UploadId"]}
            part = {"PartNumber": 1, "ETag": one.upload_part(**upload, PartNumber=1, Body=b"plain")["ETag"]}
        rival = pool.submit(conditional, key, turn % 5 / 1000, condition)
        if plain == "complete":
            one.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        elif plain == "delete":
            one.delete_object(Key=key)
        else:
            one.put(key, b"plain")
        rival.result()

    with ThreadPoolExecutor(1) as pool:
        for turn in range(30):
            race(turn)
    # Either the conditional put came first, or its condition failed.
    left = [one.get(key) for key in one.listed()]
    assert left == ([] if plain == "delete" else [b"plain"] * 30)


def crc32(data):
    return base64.b64encode(zlib.crc32(data).to_bytes(4)).decode()


def chunked(size):
    return {
        "x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        "x-amz-decoded-content-length": str(size),
        "x-amz-trailer": "x-amz-checksum-crc32",
        "Content-Encoding": "aws-chunked",
    }


def last_chunk(data):
    return f"0\r\nx-amz-checksum-crc32:{crc32(data)}\r\n\r\n".encode()


def test_a_broken_upload_leaves_the_old_object(s3_cluster, s3_site, bucket):
    bucket.put("k", b"old")
    path = f"/{bucket.name}/k"
    for code, body, headers in [
        ("BadDigest", b"new", {"Content-MD5": base64.b64encode(bytes(16)).decode()}),
        ("BadDigest", b"new", {"x-amz-checksum-crc32": crc32(b"other")}),
        ("XAmzContentSHA256Mismatch", b"new", {"x-amz-content-sha256": hashlib.sha256().hexdigest()}),
        ("BadDigest", b"3\r\nnew\r\n" + last_chunk(b"other"), chunked(3)),
        ("IncompleteBody", b"3\r\nnew\r\n" + last_chunk(b"new"), chunked(4)),
        ("IncompleteBody", b"3\r\nnew\r\n" + last_chunk(b"new"), chunked(2)),
        ("IncompleteBody", b"3\r\nnew\r\n", chunked(3)),
        ("InvalidRequest", b"3\r\nnew\r\n0\r\n\r\n", chunked(3)),
    ]:
        status, answer = s3_site.send("PUT", path, body, headers)
        assert status == 400 and f"<Code>{code}<" in answer.decode(), answer
    address = urlsplit(s3_site.urls[0])
    headers = s3_site.signed("PUT", path, {"Host": address.netloc, "Content-Length": str(2 * MIB)})
    head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    with socket.create_connection((address.hostname, address.port)) as connection:
        connection.sendall(f"PUT {path} HTTP/1.1\r\n{head}\r\n".encode() + noise(MIB))
        connection.shutdown(socket.SHUT_WR)
        assert not connection.recv(99).startswith(b"HTTP/1.1 200")
    assert bucket.get("k") == b"old"
    assert paths(s3_cluster.connect("arden", bucket.name).list(recursive=True)) == ["k"]


def test_a_large_object_in_one_chunk_takes_flat_memory(s3_cluster, bucket):
    data = bytes(400 * MIB)
    with own_endpoint(s3_cluster) as (site, process):
        body = [b"%x\r\n" % len(data), data, b"\r\n" + last_chunk(data)]
        assert site.send("PUT", f"/{bucket.name}/k", iter(body), chunked(len(data)))[0] == 200
        peak = Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]
    assert int(peak) << 10 < len(data) / 2
    head = bucket.head("k", ChecksumMode="ENABLED")
    assert (head["ETag"], head["ChecksumCRC32"], head.get("ContentEncoding")) == (
        etag(data),
        crc32(data),
        None,
    )


@pytest.mark.parametrize(
    "options",
    [
        {"ACL": "public-read"},
        {"ServerSideEncryption": "AES256"},
        {"Tagging": "a=b"},
        {"StorageClass": "GLACIER"},
        {"ObjectLockLegalHoldStatus": "ON"},
        {"WriteOffsetBytes": 0},
    ],
)
def test_an_option_that_is_not_supported_is_refused(bucket, options):
    with refused("NotImplemented"):
        bucket.put("k", b"data", **options)
    assert bucket.listed() == []


def test_a_call_that_is_not_supported_is_not_taken_for_another(s3_site, bucket):
    bucket.put("k", b"data")
    for method, query in ("DELETE", "versionId=7"), ("DELETE", "tagging"), ("PUT", "acl"), ("PUT", "novelty"):
        assert s3_site.send(method, f"/{bucket.name}/k?{query}")[0] == 501
    assert bucket.get("k") == b"data"


def test_a_copy_may_leave_out_the_annotations_that_no_object_has(s3_site, bucket):
    """The AWS CLI asks for that with every copy."""
    bucket.put("a", b"data")
    headers = {"x-amz-copy-source": f"{bucket.name}/a", "x-amz-object-annotation-directive": "EXCLUDE"}
    assert s3_site.send("PUT", f"/{bucket.name}/b", headers=headers)[0] == 200
    assert bucket.get("b") == b"data"


def test_replies_keep_a_carriage_return_in_a_key(s3_site, bucket):
    key = "Icon\r"
    bucket.put(key, b"<a>\r\n</a>", ContentType="application/xml")
    assert bucket.get(key) == b"<a>\r\n</a>"
    listing = ElementTree.fromstring(s3_site.send("GET", f"/{bucket.name}")[1])
    assert [it.text for it in listing.iterfind(".//{*}Key")] == [key]
    assert bucket.delete_objects(Delete={"Objects": [{"Key": key}]})["Deleted"] == [{"Key": key}]


@pytest.mark.parametrize("char", ["\x01", "\ufffe"])
def test_keys_with_a_character_that_xml_lacks(s3_site, bucket, char):
    key = f"a{char}b"
    upload = {"Key": key, "UploadId": bucket.create_multipart_upload(Key=key)["UploadId"]}
    part = {"PartNumber": 1, "ETag": bucket.upload_part(**upload, PartNumber=1, Body=b"data")["ETag"]}
    assert len(bucket.list_parts(**upload)["Parts"]) == 1
    assert [unquote(it["Key"]) for it in bucket.list_multipart_uploads(EncodingType="url")["Uploads"]] == [
        key
    ]
    assert b"<Key>a&#x%x;b</Key>" % ord(char) in s3_site.send("GET", f"/{bucket.name}?uploads=")[1]
    bucket.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    assert [it["Key"] for it in bucket.list_objects(Prefix=key)["Contents"]] == [key]
    bucket.put("other")
    with refused("MalformedXML"):
        bucket.delete_objects(Delete={"Objects": [{"Key": "other"}, {"Key": key}]})
    assert bucket.listed() == [key, "other"] and bucket.get(key) == b"data"
