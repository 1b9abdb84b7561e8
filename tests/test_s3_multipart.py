"""Multipart uploads."""

import base64
import hashlib
import zlib

import pytest
from harness import eventually, noise, paths
from s3 import MIB, etag, own_endpoint, refused


def begin(bucket, key="k", **options):
    return {"Key": key, "UploadId": bucket.create_multipart_upload(Key=key, **options)["UploadId"]}


def listing(*parts):
    return {"Parts": [{"PartNumber": number, "ETag": etag(data)} for number, data in enumerate(parts, 1)]}


def test_an_upload_goes_through_any_endpoint_and_leaves_only_the_object(s3_cluster, buckets):
    one, other = buckets
    source, last = noise(6 * MIB), b"end"
    parts = [noise(5 * MIB, 1), source[7:], last]
    one.put("source", source)
    upload = begin(one, Metadata={"lane": "7"}, ContentType="text/x-sam")
    for number, data in (1, b"replaced"), (1, parts[0]), (3, last), (4, b"unused"):
        buckets[number % 2].upload_part(PartNumber=number, Body=data, **upload)
    copied = {"CopySource": f"{one.name}/source", "CopySourceRange": f"bytes=7-{len(source) - 1}"}
    one.upload_part_copy(PartNumber=2, **copied, **upload)
    listed = [it["ETag"] for page in other.pages("list_parts", MaxParts=3, **upload) for it in page["Parts"]]
    assert listed == [etag(data) for data in [*parts, b"unused"]] and one.listed() == ["source"]

    tag = etag(b"".join(hashlib.md5(data).digest() for data in parts))[:-1] + '-3"'
    for bucket in buckets:  # The second is a retry.
        assert bucket.complete_multipart_upload(MultipartUpload=listing(*parts), **upload)["ETag"] == tag
    head = other.head("k")
    assert (head["ETag"], head["Metadata"], head["ContentType"]) == (tag, {"lane": "7"}, "text/x-sam")
    assert etag(other.get("k")) == etag(b"".join(parts)) and other.get("k", PartNumber=3) == last
    assert one.copy_object(Key="source", CopySource=f"{one.name}/k")["CopyObjectResult"]["ETag"] == tag
    assert paths(s3_cluster.connect("arden", one.name).list()) == ["k", "source"]


@pytest.mark.parametrize("kind", ["COMPOSITE", "FULL_OBJECT"])
def test_the_objects_checksum_follows_from_the_parts(bucket, kind):
    def crc(data):
        return zlib.crc32(data).to_bytes(4)

    parts, upload = [noise(5 * MIB), b"end"], begin(bucket, ChecksumAlgorithm="CRC32", ChecksumType=kind)
    for number, data in enumerate(parts, 1):
        bucket.upload_part(PartNumber=number, Body=data, **upload)
    with refused("BadDigest"):
        bucket.complete_multipart_upload(MultipartUpload=listing(*parts), ChecksumCRC32="AAAAAA==", **upload)
    bucket.complete_multipart_upload(MultipartUpload=listing(*parts), **upload)
    summed, ending = (map(crc, parts), "-2") if kind == "COMPOSITE" else (parts, "")
    expected = base64.b64encode(crc(b"".join(summed))).decode() + ending
    assert bucket.head("k", ChecksumMode="ENABLED")["ChecksumCRC32"] == expected


def test_a_wrong_completion_changes_nothing(s3_cluster, bucket):
    bucket.put("k", b"old")
    upload = begin(bucket)
    for number in 1, 2:
        bucket.upload_part(PartNumber=number, Body=b"part", **upload)
    for code, options in [
        ("EntityTooSmall", {"MultipartUpload": listing(b"part", b"part")}),
        ("InvalidPart", {"MultipartUpload": listing(b"other")}),
        ("InvalidPartOrder", {"MultipartUpload": {"Parts": listing(b"part")["Parts"] * 2}}),
        ("PreconditionFailed", {"MultipartUpload": listing(b"part"), "IfNoneMatch": "*"}),
        ("NoSuchUpload", {"MultipartUpload": listing(b"part"), "Key": "other"}),
    ]:
        with refused(code):
            bucket.complete_multipart_upload(**upload | options)
    bucket.abort_multipart_upload(**upload)
    with refused("NoSuchUpload"):
        bucket.upload_part(PartNumber=1, Body=b"late", **upload)
    assert bucket.get("k") == b"old" and paths(s3_cluster.connect("arden", bucket.name).list()) == ["k"]


def test_uploads_are_listed_by_key_and_then_by_age(bucket):
    begun = [begin(bucket, key) for key in ("b", "a/1", "b", "a/2", "c")]
    pages = bucket.pages("list_multipart_uploads", MaxUploads=1)
    listed = [it["UploadId"] for page in pages for it in page["Uploads"]]
    assert listed == [it["UploadId"] for it in sorted(begun, key=lambda it: it["Key"])]
    assert bucket.list_multipart_uploads(Delimiter="/")["CommonPrefixes"] == [{"Prefix": "a/"}]


def test_an_endpoint_that_never_saw_an_abandoned_upload_frees_it(s3_cluster, bucket):
    bucket.upload_part(PartNumber=1, Body=b"part", **begin(bucket))
    session = s3_cluster.connect("arden", bucket.name)
    assert len(paths(session.list(recursive=True))) == 2
    with own_endpoint(s3_cluster, "--abandon-after=1s"):
        eventually(lambda: not paths(session.list(recursive=True)), "the upload to be freed")
