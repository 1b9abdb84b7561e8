"""The same calls through a session, fsspec, S3 and a mount. Each lists the steps that it has as `hows`."""

import contextlib
import errno
import mmap
import os
import random
from pathlib import Path

import fsspec
from botocore.exceptions import BotoCoreError, ClientError
from rig import at, config, run
from s3 import _s3

TIMEOUT = 60


def files_of(view, tree):
    paths = [it.path for it in view.list(tree, recursive=True) if not it.is_dir] if view.exists(tree) else []
    return {path: b"only listed" if it is None else it for path, it in zip(paths, view.get_many(paths))}


class Python:
    via, hows = "python", ("put", "append", "write_at", "truncate", "delete", "rename", "rename_dir", "copy")

    def __init__(self, site, container):
        self.site, self.container, self._session = site, container, None
        self.who = {"via": self.via, "site": site, "container": container}

    @property
    def session(self):
        if not self._session or self._session._link.connection().has_ended():
            self._session = at(self.site, self.container, timeout=TIMEOUT)
        return self._session

    def __getattr__(self, how):
        return getattr(self.session, how)

    def wait(self, token):
        self.session.wait_for(token, TIMEOUT)

    def read(self, tree):
        with self.session.view() as view:
            return files_of(view, tree)

    def catch_up(self):
        self.session.catch_up(timeout=TIMEOUT)

    def put_flushed(self, path, data):
        (session := self.session).put(path, data)
        session.flush(TIMEOUT)


class Command:
    def __init__(self, site, container):
        self.site, self.container = site, container
        self.who = {"via": "command", "site": site, "container": container}

    def run(self, *words):
        done = run("plait", "--config", config(self.site), *words, "--timeout", str(TIMEOUT), text=False)
        if done.returncode:
            raise (FileNotFoundError if b"no such file" in done.stderr else ConnectionError)(
                done.stderr.decode()
            )
        return done.stdout

    def get(self, path):
        return self.run("cat", f"{self.container}/{path}")

    def catch_up(self):
        self.run("catch-up", self.container)


class Witness:
    """It flushes what it has only read."""

    def __init__(self, site, container):
        self.writer, self.reader = Python(site, container), Python(site, container)
        self.who = self.reader.who | {"via": "witness"}

    def put_flushed(self, path, data):
        writer, reader = self.writer.session, self.reader.session
        writer.put(path, data)
        reader.wait_for(writer.token(), TIMEOUT)
        reader.get(path)
        reader.flush(TIMEOUT)


class Fsspec:
    via, hows = "fsspec", ("put", "append", "write_at", "delete", "rename", "copy", "put_by_symlink")

    def __init__(self, site, container, **options):
        self.site, self.container = site, container
        self.who = {"via": self.via, "site": site, "container": container}
        self.fs = fsspec.filesystem(
            "plait", config=config(site), timeout=TIMEOUT, skip_instance_cache=True, **options
        )

    def name(self, path):
        return f"{self.container}/{path}"

    def put(self, path, data, mode="wb"):
        with self.fs.open(self.name(path), mode) as file:
            file.write(data)

    put_flushed = put

    def put_by_symlink(self, path, data, link):
        self.fs.session(self.container).symlink(f"../{path}", link)
        self.put(link, data)

    def append(self, path, data):
        self.put(path, data, "ab")

    def write_at(self, path, offset, data):
        with self.fs.open(self.name(path), "r+b") as file:
            file.seek(offset)
            file.write(data)

    def delete(self, path):
        self.fs.rm_file(self.name(path))

    def rename(self, path, to):
        self.fs.mv(self.name(path), self.name(to))

    def copy(self, path, to):
        self.fs.cp_file(self.name(path), self.name(to))

    def get(self, path):
        with self.fs.open(self.name(path)) as file:
            return file.read()

    def stream(self, path, parts):
        with self.fs.open(self.name(path), "ab") as file:
            for part in parts:
                file.write(part)
                file.flush()

    def increment(self, path):
        with self.fs.open(self.name(path), "r+b") as file:
            value = int(file.read()) + 1
            file.seek(0)
            file.write(b"%d" % value)
        return value

    def token(self):
        return self.fs.session(self.container).token()

    def wait(self, token):
        self.fs.session(self.container).wait_for(token, TIMEOUT)

    def read(self, tree):
        found = self.fs.find(self.name(tree))
        return {name.partition("/")[2]: data for name, data in self.fs.cat(found).items()} if found else {}


class S3:
    via, hows = "s3", ("put", "put", "delete", "copy")

    def __init__(self, site, container, flush=False):
        self.site, self.python = site, Python(site, container)
        self.who = self.python.who | {"via": self.via}
        self.endpoints = [_s3.client(site, number) for number in range(2)]
        if flush:
            self.endpoints = list(map(_s3.flushing, self.endpoints))

    def ask(self, request, **args):
        try:
            got = getattr(random.choice(self.endpoints), request)(Bucket=self.python.container, **args)
            return got | {"Body": got["Body"].read()} if "Body" in got else got
        except ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            kinds = {
                403: PermissionError,
                404: FileNotFoundError,
                409: FileExistsError,
                412: FileExistsError,
                503: ConnectionError,
                507: lambda text: OSError(errno.ENOSPC, text),
            }
            raise kinds.get(status, OSError)(str(error)) from None
        except BotoCoreError as error:
            raise ConnectionError(str(error)) from None

    def put(self, path, data):
        self.ask("put_object", Key=path, Body=data)

    put_flushed = put

    def delete(self, path):
        self.ask("delete_object", Key=path)

    def copy(self, path, to):
        self.ask("copy_object", Key=to, CopySource=f"{self.python.container}/{path}")

    def get(self, path):
        return self.ask("get_object", Key=path)["Body"]

    def increment(self, path):
        old = self.ask("get_object", Key=path)
        value = int(old["Body"]) + 1
        self.ask("put_object", Key=path, Body=b"%d" % value, IfMatch=old["ETag"])
        return value

    def token(self):
        return self.python.site_token(TIMEOUT)

    def wait(self, token):
        """S3 takes no token, but it shows what is published, and the causes of that."""
        (session := self.python.session).wait_for(token, TIMEOUT)
        session.put("waited", b"")
        session.publish()

    def read(self, tree):
        keys = [it["Key"] for it in self.ask("list_objects_v2", Prefix=f"{tree}/").get("Contents", ())]
        return {key: self.ask("get_object", Key=key)["Body"] for key in keys if not key.endswith("/")}


class Mount:
    via = "mount"
    hows = "put", "append", "write_at", "truncate", "delete", "rename", "rename_dir", "put_by_symlink", "map"

    def __init__(self, site, container, top):
        self.site, self.top, self.python = site, Path(top), Python(site, container)
        self.who = self.python.who | {"via": self.via, "mount": self.top.name}

    def made(self, path):
        (self.top / path).parent.mkdir(parents=True, exist_ok=True)
        return self.top / path

    @contextlib.contextmanager
    def opened(self, path, flags):
        file = os.open(self.made(path), os.O_CREAT | flags, 0o644)
        try:
            yield file
        finally:
            os.close(file)

    def write_at(self, path, offset, data, flags=0):
        with self.opened(path, os.O_WRONLY | flags) as file:
            os.lseek(file, offset, os.SEEK_SET)
            while data:
                data = data[os.write(file, data) :]

    def put(self, path, data):
        self.write_at(path, 0, data, os.O_TRUNC)

    def append(self, path, data):
        self.write_at(path, 0, data, os.O_APPEND)

    def put_by_symlink(self, path, data, link):
        self.made(link).symlink_to(f"../{path}")
        self.put(link, data)

    def map(self, path, offset, data):
        with self.opened(path, os.O_RDWR) as file:
            if os.fstat(file).st_size < offset + len(data):
                os.ftruncate(file, offset + len(data))
            with mmap.mmap(file, 0) as mapping:
                mapping[offset : offset + len(data)] = data
                mapping.flush()

    def get(self, path):
        return (self.top / path).read_bytes()

    def stream(self, path, parts):
        with open(self.made(path), "wb") as file:
            for part in parts:
                file.write(part)
                file.flush()

    def truncate(self, path, size):
        os.truncate(self.top / path, size)

    def delete(self, path):
        os.unlink(self.top / path)

    def rename(self, path, to):
        os.rename(self.top / path, self.made(to))

    def link(self, path, to):
        os.link(self.top / path, self.made(to))

    def token(self):
        return os.getxattr(self.top, "user.plait.token").decode()

    def wait(self, token):
        os.getxattr(self.top, f"user.plait.after.{token}")

    def read(self, tree):
        def unless_gone(error):  # An implicit directory goes with its last file.
            if not isinstance(error, FileNotFoundError):
                raise error

        paths = [
            Path(folder, it)
            for folder, _, names in os.walk(self.top / tree, onerror=unless_gone)
            for it in names
        ]
        return {str(path.relative_to(self.top)): path.read_bytes() for path in paths}
