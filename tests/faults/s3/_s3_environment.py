"""A client that also points this process's environment at a dev cluster's S3 endpoint."""

import os
import shlex

from rig import CLUSTER, TMP

for name in list(os.environ):
    if name.upper().startswith(("AWS_", "RCLONE_")) or name.lower().endswith("_proxy"):
        del os.environ[name]
os.environ.update(
    AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=f"{TMP}/none", AWS_SHARED_CREDENTIALS_FILE=f"{TMP}/none"
)

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError


def client(site="arden"):
    """Also points this process's environment at the site."""
    os.environ.update(
        it.split("=", 1)
        for it in shlex.split((CLUSTER / f"{site}.s3.env").read_text(), comments=True)
        if "=" in it
    )
    assert os.environ["AWS_ENDPOINT_URL"].startswith("http://127.0.0.1:")
    return boto3.session.Session().client(
        "s3", config=Config(signature_version="s3v4", retries={"total_max_attempts": 1})
    )


def status(call, **arguments):
    try:
        return call(**arguments)["ResponseMetadata"]["HTTPStatusCode"]
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]
