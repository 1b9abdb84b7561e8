"""Programs that speak S3, unchanged. boto3 is the client of the other files."""

import inspect
import io
import itertools
import os
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import s3fs
from harness import PATIENCE, eventually, noise
from s3 import MIB, Bucket, Site, etag


@pytest.fixture
def tool(s3_site, tmp_path):
    return runner(s3_site, tmp_path)


def runner(s3_site, tmp_path):
    """Runs a program that knows the site's keys, and no settings of the machine's user."""

    def run(*command, **env):
        env |= {"AWS_ACCESS_KEY_ID": s3_site.key, "AWS_SECRET_ACCESS_KEY": s3_site.secret}
        env |= {"PATH": os.environ["PATH"], "HOME": tmp_path, "AWS_EC2_METADATA_DISABLED": "true"}
        done = subprocess.run(
            command, env=env, cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE
        )
        assert done.returncode == 0, done.stderr
        return done.stdout

    return run


def test_boto3_transfers_in_parts(bucket):
    data, back = noise(17 * MIB), io.BytesIO()
    bucket.client.upload_fileobj(io.BytesIO(data), bucket.name, "a")
    bucket.client.copy({"Bucket": bucket.name, "Key": "a"}, bucket.name, "b")
    bucket.client.download_fileobj(bucket.name, "b", back)
    assert etag(back.getvalue()) == etag(data) and bucket.head("b")["ETag"].endswith('-3"')


def test_s3fs(s3_site, bucket):
    fs = s3fs.S3FileSystem(endpoint_url=s3_site.urls[1], key=s3_site.key, secret=s3_site.secret)
    top, data = bucket.name, noise(11 * MIB)
    with fs.open(f"{top}/run/large", "wb", block_size=5 * MIB) as file:
        file.write(data)
    with fs.open(f"{top}/run/large", "ab") as file:
        file.write(b"end")
    fs.pipe({f"{top}/run/lane/{number}": b"%d" % number for number in range(3)})
    fs.copy(f"{top}/run", f"{top}/done", recursive=True)
    fs.rm(f"{top}/run", recursive=True)
    assert fs.ls(top) == [f"{top}/done"] and fs.du(top) == len(data) + 6
    assert fs.cat_file(f"{top}/done/large", start=-5) == data[-2:] + b"end"
    fs.rm(f"{top}/done/lane", recursive=True)
    assert bucket.listed() == ["done/large"]


@pytest.mark.skipif(not shutil.which("rclone"), reason="rclone is not installed")
def test_rclone(s3_site, container, tool, tmp_path):
    remote = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": s3_site.urls[0]}
    remote |= {"ACCESS_KEY_ID": s3_site.key, "SECRET_ACCESS_KEY": s3_site.secret, "UPLOAD_CUTOFF": "5M"}

    def rclone(*words):
        settings = {f"RCLONE_CONFIG_PLAIT_{name}": value for name, value in remote.items()}
        return tool("rclone", "--retries=1", "--low-level-retries=1", *words, **settings)

    (tmp_path / "tree/lane 1").mkdir(parents=True)
    for name, size in ("lane 1/a+b", 100), ("empty", 0), ("large", 11 * MIB), ("gone", 1):
        (tmp_path / "tree" / name).write_bytes(noise(size))
    rclone("sync", "tree", f"plait:{container}/a")
    (tmp_path / "tree/gone").unlink()
    rclone("sync", "tree", f"plait:{container}/a")
    rclone("move", f"plait:{container}/a", f"plait:{container}/b")
    rclone("check", "--download", "tree", f"plait:{container}/b")
    sums = [sorted(rclone("md5sum", side).splitlines()) for side in ("tree", f"plait:{container}/b")]
    assert sums[0] == sums[1]
    rclone("purge", f"plait:{container}")
    assert container not in rclone("lsd", "plait:")


@pytest.mark.skipif("DUCKDB_WITH_HTTPFS" not in os.environ, reason="see .ci/run for DuckDB's S3 extension")
def test_duckdb(s3_site, bucket, tool):
    packages = os.environ["DUCKDB_WITH_HTTPFS"]
    [extension] = Path(packages).rglob("httpfs.duckdb_extension")
    script = f"""
        SET autoinstall_known_extensions = false;
        LOAD '{extension}';
        CREATE SECRET (TYPE s3, KEY_ID '{s3_site.key}', SECRET '{s3_site.secret}', URL_STYLE 'path',
            ENDPOINT '{s3_site.urls[0].removeprefix("http://")}', USE_SSL false, REGION '{s3_site.region}');
        COPY (SELECT range AS pos, range % 3 AS lane FROM range(300000))
            TO 's3://{bucket.name}/depth' (FORMAT parquet, PARTITION_BY lane);
        SELECT count(*), sum(pos) FROM 's3://{bucket.name}/depth/*/*.parquet' WHERE lane = 1;
    """
    program = "import duckdb, sys; print(*duckdb.execute(sys.argv[1]).fetchone(), sep=',')"
    answer = tool(sys.executable, "-c", program, script, PYTHONPATH=packages).splitlines()[-1]
    assert answer == f"100000,{sum(range(1, 300000, 3))}" and len(bucket.listed()) == 3


def test_samtools(s3_site, bucket, tool, tmp_path):
    def samtools(*words):
        host = s3_site.urls[0].removeprefix("http://")
        return tool("samtools", *words, HTS_S3_HOST=host, HTS_S3_ADDRESS_STYLE="path")

    reads = "".join(f"r{at}\t0\tchr1\t{at}\t60\t1M\t*\t0\t0\tA\tI\n" for at in range(1, 50_000))
    (tmp_path / "in.sam").write_text("@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:50000\n" + reads)
    url = f"s3+http://{bucket.name}/run/out.bam"
    samtools("view", "--bam", "--output", url, "in.sam")
    samtools("index", url)
    assert samtools("view", "--count", url, "chr1:40001-40100") == "100\n"
    assert bucket.listed() == ["run/out.bam", "run/out.bam.bai"]


def test_they_all_go_on_through_a_partition_and_a_nodes_death(new_cluster, tmp_path):
    cluster = new_cluster("--s3", "--sites=arden,brisk")
    arden, brisk = Site.of(cluster, "arden"), Site.of(cluster, "brisk")
    here, there = arden.client(), brisk.client()
    jobs = [test_boto3_transfers_in_parts, test_s3fs, test_rclone, test_duckdb, test_samtools]
    jobs = [job for job in jobs if not any(skipif.args[0] for skipif in getattr(job, "pytestmark", []))]
    struck = threading.Event()

    def repeat(number, job):
        """Until a run that began after the faults has ended."""
        for turn in itertools.count():
            is_last, name = struck.is_set(), f"job-{number}-{turn}"
            bucket, folder = Bucket(here, name), tmp_path / name
            bucket.create_bucket()
            folder.mkdir()
            given = {"s3_site": arden, "bucket": bucket, "container": name, "tmp_path": folder}
            given["tool"] = runner(arden, folder)
            job(*(given[it] for it in inspect.signature(job).parameters))
            if is_last:
                return

    with ThreadPoolExecutor(len(jobs)) as pool:
        runs = [pool.submit(repeat, *job) for job in enumerate(jobs)]
        try:
            eventually(lambda: arden.send("HEAD", "/job-0-0/a")[0] == 200, "the jobs to begin")
            cluster.kill("arden-0")
            cluster.dev("partition", "arden")
        finally:
            struck.set()
        for run in runs:
            run.result()
    Bucket(here, "job-0-0").put("done")
    cluster.dev("heal")
    eventually(lambda: brisk.send("HEAD", "/job-0-0/done")[0] == 200, "the marker to arrive")

    def contents(client):
        buckets = [Bucket(client, it["Name"]) for it in client.list_buckets()["Buckets"]]
        return {(bucket.name, key): etag(bucket.get(key)) for bucket in buckets for key in bucket.listed()}

    assert contents(there) == contents(here)
