"""Keeps the machines of a run in step: each brings a value to the first, which answers them all together."""

import json
import socket
import time
from collections.abc import Callable
from typing import Any, TextIO

PATIENCE = 3600.0


def send(link: TextIO, value: Any) -> None:
    print(json.dumps(value), file=link, flush=True)


def receive(link: TextIO) -> Any:
    if not (line := link.readline()):
        raise ConnectionError("another machine has left the run")
    return json.loads(line)


def dial(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + 120
    while True:
        try:
            return socket.create_connection(address, PATIENCE)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


class Meeting:
    def __init__(self, first: tuple[str, int], me: int, machines: int) -> None:
        self._me = me
        if me:
            self._links = [dial(first).makefile("rw")]
            send(self._links[0], me)
            return
        with socket.create_server(first, backlog=machines) as server:
            server.settimeout(PATIENCE)
            links = [server.accept()[0].makefile("rw") for _ in range(1, machines)]
        self._links = sorted(links, key=receive)

    def hold(self, value: Any, answer: Callable[[list[Any]], list[Any]]) -> Any:
        """Waits for all. On the first machine, `answer` turns their values into a reply for each."""
        if self._me:
            send(self._links[0], value)
            return receive(self._links[0])
        own, *others = answer([value, *map(receive, self._links)])
        for link, reply in zip(self._links, others, strict=True):
            send(link, reply)
        return own

    def moment(self, ahead: float) -> int:
        """Waits for all, and gives them one whole second of Unix time, at least `ahead` seconds from now."""
        return int(self.hold(None, lambda values: [time.time() + ahead + 1] * len(values)))
