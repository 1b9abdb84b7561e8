"""The faults. Each is a context, and strikes a site or one of its nodes."""

import contextlib
import os
import shutil
import signal

from rig import CLUSTER, config, dev, kill, pid_of, run, start


def nodes_of(site):
    return [f"{site}-{k}" for k in range(3)]


def await_health(site):
    run("plait", "--config", config(site), "health", "--strict", "--wait", "100s", check=True)


@contextlib.contextmanager
def kill_node(site, node, other):
    kill(node)
    yield
    start(node)


@contextlib.contextmanager
def pause_node(site, node, other):
    os.kill(pid := pid_of(node), signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def _partition(*ends):
    dev("partition", *ends)
    yield
    dev("heal")


def cut_node(site, node, other):
    return _partition(node)


def cut_link(site, node, other):
    return _partition(site, other)


def cut_site(site, node, other):
    return _partition(site)


@contextlib.contextmanager
def kill_site(site, node, other):
    kill(*nodes_of(site))
    yield
    dev("up")


@contextlib.contextmanager
def wipe_node(site, node, other):
    await_health(site)
    kill(node)
    shutil.rmtree(CLUSTER / node / "data")
    start(node)
    yield
    await_health(site)


@contextlib.contextmanager
def _without_room(nodes):
    def restart(prefix):
        for node, text in settings.items():
            kill(node)
            (CLUSTER / node / "node.toml").write_text(prefix + text)
            start(node)

    settings = {node: (CLUSTER / node / "node.toml").read_text() for node in nodes}
    restart('space_limit = "1MiB"\n')
    yield
    restart("")


def fill_node(site, node, other):
    return _without_room([node])


def fill_site(site, node, other):
    return _without_room(nodes_of(site))


ORDINARY = {it.__name__: it for it in (kill_node, pause_node, cut_link, cut_site)}
ALL = ORDINARY | {it.__name__: it for it in (cut_node, kill_site, wipe_node, fill_node, fill_site)}
