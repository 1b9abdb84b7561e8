"""S3's listings, against a sorted list of the keys."""

import functools
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError


def expected(keys, prefix, delimiter, after):
    def entry(key):
        head, found, _ = key[len(prefix) :].partition(delimiter) if delimiter else ("", "", "")
        return (prefix + head + found, True) if found else (key, False)

    return sorted(it for it in {entry(key) for key in keys if key.startswith(prefix)} if it[0] > after)


def random_text(rng, most):
    return "".join(rng.choices("aab-0//é", k=rng.randint(0, most)))


def test_pages_have_what_s3_would_list_in_its_order(bucket):
    rng = random.Random(1)
    valid = [
        key for key in (random_text(rng, 6) for _ in range(900)) if key and key[0] != "/" and "//" not in key
    ]
    keys = list({key.removesuffix("/"): key for key in valid}.values())
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(bucket.put, keys))
    bucket.create_multipart_upload(Key="unfinished")
    compare_pages(bucket, keys, rng)


def test_links_to_directories_are_listed_unless_they_lead_back(s3_cluster, bucket):
    inner = ["", "-", "a-", "a/", "a/0", "a0", "é"]
    for key in [f"b/{name}" for name in inner] + ["0/a", "a-", "a0", "é/b"]:
        bucket.put(key)
    links = {"a": "b", "a-0": "a", "0/-": "../b/a", "0/b": "../é", "é/a": "../0", "b/up": "..", "b/a/b": "."}
    with s3_cluster.connect("arden", bucket.name) as session:
        for link, target in links.items():
            session.symlink(target, link)
    keys = [f"{top}/{name}" for top in ("a", "a-0", "b") for name in inner] + ["a-", "a0", "é/b", "0/b/b"]
    keys += [f"{top}/{name}" for top in ("0", "é/a") for name in ("a", "-/", "-/0")]
    for key in keys:
        bucket.head(key)
    compare_pages(bucket, keys, random.Random(2))
    assert bucket.listed(Prefix="0/b/") == ["0/b/b"]
    assert bucket.listed(Prefix="a/up/a0") == ["a/up/a0"]


def compare_pages(bucket, keys, rng):
    text = functools.partial(random_text, rng)
    assert bucket.listed() == sorted(keys)
    for _ in range(150):
        prefix, delimiter = text(2), rng.choice(["", "/", "/", "/", "-", "a/", "é"])
        after = rng.choice(["", text(3), prefix + text(3), rng.choice(keys)])
        call, start = rng.choice([("list_objects", "Marker"), ("list_objects_v2", "StartAfter")])
        wanted, got = expected(keys, prefix, delimiter, after), []
        most = rng.randint(1, 3) + len(wanted) // 6
        for page in bucket.pages(call, Prefix=prefix, Delimiter=delimiter, MaxKeys=most, **{start: after}):
            objects = [(it["Key"], False) for it in page.get("Contents", [])]
            prefixes = [(it["Prefix"], True) for it in page.get("CommonPrefixes", [])]
            assert (objects, prefixes) == (sorted(objects), sorted(prefixes))
            assert len(objects + prefixes) == min(most, len(wanted) - len(got))
            got += sorted(objects + prefixes)
        assert got == wanted, (prefix, delimiter, after, most)


def test_what_other_interfaces_make_is_listed_as_it_can_be_read(s3_cluster, bucket):
    with s3_cluster.connect("arden", bucket.name) as session:
        session.mkdir("empty")
        session.mkdir("run")
        session.put("run/reads", b"ACGT")
        for link, target in ("latest", "run/reads"), ("dangling", "none"), ("outside", "../other/file"):
            session.symlink(target, link)
    sizes = [(it["Key"], it["Size"]) for it in bucket.list_objects_v2()["Contents"]]
    assert sizes == [("latest", 4), ("run/reads", 4)]
    assert [it["Prefix"] for it in bucket.list_objects_v2(Delimiter="/")["CommonPrefixes"]] == [
        "empty/",
        "run/",
    ]


def test_a_name_that_is_not_utf_8_fails_only_the_page_that_would_have_it(s3_cluster, bucket, container):
    with s3_cluster.connect("arden", container) as session:
        session.put_many({b"a": b"", b"odd/caf\xe9": b"", b"z": b""})

    def listed(**options):
        return [it["Key"] for it in bucket.list_objects_v2(**options)["Contents"]]

    assert listed(Delimiter="/") == ["a", "z"]
    assert (listed(MaxKeys=1), listed(StartAfter="p"), listed(Prefix="z")) == (["a"], ["z"], ["z"])
    assert bucket.list_objects_v2(MaxKeys=1)["IsTruncated"]
    with pytest.raises(ClientError, match=r"odd/caf.* is not UTF-8"):
        listed()
