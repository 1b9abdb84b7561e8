"""Bad input gets a clear error, changes nothing and disturbs nobody else."""

import base64
import contextlib
import errno
import pickle
import re
import socket
import ssl
import tomllib

import plait
import pytest
from harness import PATIENCE, Load, noise, run


@contextlib.contextmanager
def raises(kind, match=None):
    """The exception is also a `plait.Error`, and can travel between processes."""
    with pytest.raises(kind, match=match) as caught:
        yield caught
    assert isinstance(caught.value, plait.Error)
    assert str(pickle.loads(pickle.dumps(caught.value))) == str(caught.value)


@pytest.mark.parametrize(
    "path", ["", "/a", "a//b", "a/../b", "./a", "a\0b", "\ud800", "x" * 4097], ids=range(8)
)
def test_bad_paths(arden, path):
    for call, *args in [
        (arden.put, b"x"),
        (arden.append, noise(1 << 20)),
        (arden.get,),
        (arden.delete,),
        (arden.rename, "b"),
        (arden.follow,),
        (arden.writer,),
    ]:
        with raises(ValueError, "path"):
            call(path, *args)
    assert not arden.exists("")


def test_bad_arguments(cluster, arden):
    for kind, call in [
        (TypeError, lambda: arden.put("f", "text")),
        (TypeError, lambda: arden.put("f", 5)),
        (TypeError, lambda: arden.put(None, b"")),
        (TypeError, lambda: arden.put("f", b"", {"key": 1})),
        (TypeError, lambda: arden.put_many(["abc"])),
        (TypeError, lambda: arden.get_many("one path")),
        (TypeError, lambda: arden.flush("soon")),
        (ValueError, lambda: arden.put("f", b"", {"key": "x" * 70_000})),
        (ValueError, lambda: arden.put("f", b"", mode=0o100000)),
        (ValueError, lambda: arden.write_at("f", -1, b"x")),
        (ValueError, lambda: arden.write_at("f", 1 << 60, b"x")),
        (ValueError, lambda: arden.truncate("f", 1 << 70)),
        (ValueError, lambda: arden.flush(float("nan"))),
        (ValueError, lambda: arden.wait_for(arden.token()[:-2])),
        (ValueError, lambda: arden.view("cut_nonsense")),
        (ValueError, lambda: cluster.connect("arden", "no/slashes")),
    ]:
        with raises(kind):
            call()
    assert not arden.exists("")


def test_missing_files_and_directories(arden, tmp_path):
    arden.put("dir/file", b"")
    for call in arden.get, arden.stat, arden.chunks, arden.readlink:
        with raises(FileNotFoundError) as caught:
            call("dir/missing")
        assert (caught.value.errno, caught.value.filename) == (errno.ENOENT, "dir/missing")
    arden.mkdir("made")
    for call, path in (arden.get, "made"), (arden.chunks, "dir"):
        with raises(IsADirectoryError):
            call(path)
    with raises(FileNotFoundError, "absent"):
        arden.upload(tmp_path / "absent", "f")


def test_a_huge_sparse_file_is_read_in_ranges_and_refused_whole(arden):
    arden.write_at("sparse", 1 << 50, b"end")
    assert arden.get("sparse", (1 << 50) - 2) == b"\0\0end"
    assert next(arden.chunks("sparse"))[:4] == bytes(4)
    for call in lambda: arden.get("sparse"), lambda: arden.get_many(["sparse"]):
        with raises(ValueError, "stream"):
            call()


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda text: "", "missing field"),
        (lambda text: text[: len(text) // 2], "client.toml"),
        (lambda text: text.replace("nodes", "nodez"), "nodez"),
        (lambda text: text.replace("PRIVATE KEY", "NOTHING"), "key"),
    ],
)
def test_broken_client_files(cluster, tmp_path, damage, message):
    (file := tmp_path / "client.toml").write_text(damage(cluster.config("arden").read_text()))
    with raises(plait.ConfigError, message):
        plait.connect(file, "c")
    assert message in run("--config", file, "ls", "c", code=1).stderr.decode()


def test_missing_client_files(tmp_path):
    with raises(plait.ConfigError, "absent.toml"):
        plait.connect(tmp_path / "absent.toml", "c")
    with raises(plait.ConfigError, "PLAIT_CONFIG"):
        plait.connect(None, "c")
    assert b"PLAIT_CONFIG" in run("ls", "c", code=1).stderr


def test_a_client_file_from_windows_works(cluster, container, tmp_path):
    text = "\ufeff" + cluster.config("arden").read_text().replace("\n", "\r\n")
    (file := tmp_path / "my client.toml").write_bytes(text.encode())
    with plait.connect(file, container) as session:
        assert not session.exists("f")


def test_another_clusters_credentials_are_refused(cluster, tmp_path):
    ours = tomllib.loads(cluster.config("arden").read_text())
    (tmp_path / "hosts").write_text("".join(f"arden {node} m{at}\n" for at, node in enumerate(ours["nodes"])))
    run("init", tmp_path / "other", "--hosts", tmp_path / "hosts")
    with raises(PermissionError, "credentials"):
        plait.connect(tmp_path / "other/arden.toml", "c")
    assert b"access denied" in run("--config", tmp_path / "other/arden.toml", "ls", "c", code=1).stderr


def test_garbage_on_the_port_disturbs_nobody(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden")
    config = tomllib.loads(cluster.config("arden").read_text())
    (tmp_path / "client.pem").write_text(for_openssl(config["credentials"]))
    anonymous, known = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    known.load_cert_chain(tmp_path / "client.pem")
    for context in anonymous, known:
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    pids = [cluster.pid(node) for node in cluster.nodes()]

    with Load(cluster, ["arden"]) as load:
        for address in config["nodes"]:
            host, port = address.rsplit(":", 1)
            for context in None, anonymous, known:
                for garbage in b"GET / HTTP/1.1\r\n\r\n", noise(1 << 20), b"\xff" * 64, bytes(64):
                    with socket.create_connection((host, port), PATIENCE) as plain:
                        assert_hangs_up(plain, context, garbage)
    load.verify(cluster.connect("arden", "load"))
    cluster.dev("up")
    assert [cluster.pid(node) for node in cluster.nodes()] == pids


def for_openssl(pem):
    """Some OpenSSL releases read only the first version of PKCS #8, which lacks the public key."""
    key = re.search("BEGIN PRIVATE KEY-----([^-]*)", pem)[1]
    der = bytes.fromhex("302e020100300506032b657004220420") + base64.b64decode(key)[16:48]
    return pem.replace(key, f"\n{base64.b64encode(der).decode()}\n")


def assert_hangs_up(plain, context, garbage):
    """A time-out fails the test."""
    with (
        contextlib.suppress(ConnectionError, ssl.SSLError),
        context.wrap_socket(plain) if context else plain as stream,
    ):
        stream.sendall(garbage)
        while stream.recv(4096):
            pass
