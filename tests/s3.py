"""S3 clients for a cluster that was started with `--s3`. Each is told its endpoint and keys."""

import contextlib
import hashlib
import http.client
import os
import subprocess
from dataclasses import dataclass, replace
from urllib.parse import urlsplit

import boto3
import pytest
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError
from harness import BINARY, PATIENCE, eventually, run

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

MIB = 1 << 20


def variables(text):
    return dict(line.split("=", 1) for line in text.splitlines())


class Signer(SigV4Auth):
    def _normalize_url_path(self, path):
        """S3 signs a path as it is sent."""
        return path


@dataclass
class Site:
    """A site's endpoints, and one user's keys."""

    urls: list[str]
    key: str
    secret: str
    region: str

    @classmethod
    def of(cls, cluster, name):
        env = variables((cluster.dir / f"{name}.s3.env").read_text())
        urls = env["PLAIT_S3_ENDPOINTS"].split(",")
        assert len(set(urls)) == 2 and env["AWS_ENDPOINT_URL"] == urls[0]
        return cls(urls, env["AWS_ACCESS_KEY_ID"], env["AWS_SECRET_ACCESS_KEY"], env["AWS_REGION"])

    def with_keys_of(self, client_file):
        env = variables(run("--config", client_file, "s3", "--print-keys").stdout.decode())
        return replace(self, key=env["AWS_ACCESS_KEY_ID"], secret=env["AWS_SECRET_ACCESS_KEY"])

    def new_user(self, cluster, name, *rights):
        file = cluster.dir / f"{self.region}.s3/users/{name}.toml"
        run("credential", cluster.dir, self.region, name, *rights, "--output", file)
        user = self.with_keys_of(file)
        eventually(lambda: all(replace(user, urls=[url]).send("GET", "/")[0] == 200 for url in self.urls))
        return user

    def client(self, endpoint=0, verify=None, **config):
        """It repeats no request, so that no failure is hidden."""
        config = {"retries": {"total_max_attempts": 1}, "read_timeout": PATIENCE, **config}
        keys = {"aws_access_key_id": self.key, "aws_secret_access_key": self.secret}
        url = self.urls[endpoint]
        return boto3.client(
            "s3", self.region, endpoint_url=url, verify=verify, config=Config(**config), **keys
        )

    def signed(self, method, path, headers):
        request = AWSRequest(
            method, self.urls[0] + path, {"x-amz-content-sha256": "UNSIGNED-PAYLOAD", **headers}
        )
        Signer(Credentials(self.key, self.secret), "s3", self.region).add_auth(request)
        return dict(request.headers)

    def send(self, method, path, body=None, headers=None):
        """A signed request with any headers. It returns what `fetch` does."""
        return fetch(method, self.urls[0] + path, body, self.signed(method, path, headers or {}))


def fetch(method, url, body=None, headers=None):
    """The status and the body of the response."""
    parts = urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=PATIENCE)) as connection:
        connection.request(method, url.removeprefix(f"http://{parts.netloc}"), body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()


@contextlib.contextmanager
def own_endpoint(cluster, *options):
    """Another endpoint at Arden, with the given options of `plait s3`. It gives a `Site` and the process."""
    command = [BINARY, "--config", cluster.config("arden"), "s3", "--listen=127.0.0.1:0", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            url = process.stdout.readline().strip()
            assert url.startswith("http")
            yield Site([url], "", "", "arden").with_keys_of(cluster.config("arden")), process
        finally:
            process.kill()


@contextlib.contextmanager
def refused(code):
    with pytest.raises(ClientError) as caught:
        yield
    assert caught.value.response["Error"]["Code"] == code, caught.value


def etag(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


class Bucket:
    """boto3's calls, with the bucket filled in."""

    def __init__(self, client, name):
        self.client, self.name = client, name

    def __getattr__(self, call):
        return lambda **options: getattr(self.client, call)(Bucket=self.name, **options)

    def put(self, key, data=b"", **options):
        return self.put_object(Key=key, Body=data, **options)

    def get(self, key, **options):
        return self.get_object(Key=key, **options)["Body"].read()

    def head(self, key, **options):
        return self.head_object(Key=key, **options)

    def pages(self, call, **options):
        return self.client.get_paginator(call).paginate(Bucket=self.name, **options)

    def listed(self, **options):
        return [
            it["Key"] for page in self.pages("list_objects_v2", **options) for it in page.get("Contents", [])
        ]

    def presigned(self, call, key, seconds=600):
        return self.client.generate_presigned_url(call, {"Bucket": self.name, "Key": key}, seconds)
