"""Looks at all that reaches one site of a dev cluster: its disks, and what the other sites send it."""

import asyncio
import contextlib
import os
import re
import ssl
import threading
from pathlib import Path


def _context(protocol, key):
    context = ssl.SSLContext(protocol)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(key)
    return context


def on_disk(cluster, site, *words):
    """Those of the words that some file of the site's nodes has, their logs included."""
    found = set()
    # Unlike a recursive glob, a walk passes over a folder that a node deletes meanwhile.
    folders = (folder for node in cluster.dir.glob(f"{site}-*") for folder in os.walk(node))
    for file in (Path(folder, name) for folder, _, names in folders for name in names):
        with contextlib.suppress(FileNotFoundError):
            data = file.read_bytes()
            found |= {word for word in words if word in data}
    return found


class Wiretap:
    """Keeps the plain text of every connection to `site`, by standing in for both ends with their own keys.

    It changes the other nodes' routes, so the cluster must be down when it begins.
    """

    def __init__(self, cluster, site, site_id):
        self._cluster, self._site, self._streams = cluster, site, []
        self._loop = asyncio.new_event_loop()
        self._loop.set_exception_handler(lambda *_: None)
        self._servers = []
        for sender in set(cluster.nodes()) - set(cluster.nodes(site)):
            text = (file := cluster.dir / sender / "node.toml").read_text()
            for number, receiver in enumerate(cluster.nodes(site)):
                host, port = re.search(rf'"{site_id}\.{number}" = "(.*):(\d+)"', text).groups()
                keys = [cluster.dir / node / "node.pem" for node in (sender, receiver)]
                tap = self._loop.run_until_complete(self._listen(host, int(port), *keys))
                text = text.replace(
                    f'"{site_id}.{number}" = "{host}:{port}"', f'"{site_id}.{number}" = "127.0.0.1:{tap}"'
                )
            file.write_text(text)
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    async def _listen(self, host, port, senders_key, receivers_key):
        as_sender = _context(ssl.PROTOCOL_TLS_CLIENT, senders_key)

        async def carry(reader, writer):
            self._streams.append(stream := bytearray())
            with contextlib.closing(writer):
                while data := await reader.read(1 << 20):
                    stream += data
                    writer.write(data)
                    await writer.drain()

        async def tap(from_sender, to_sender):
            with contextlib.closing(to_sender), contextlib.suppress(OSError):
                from_receiver, to_receiver = await asyncio.open_connection(host, port, ssl=as_sender)
                await asyncio.gather(carry(from_sender, to_receiver), carry(from_receiver, to_sender))

        as_receiver = _context(ssl.PROTOCOL_TLS_SERVER, receivers_key)
        self._servers.append(server := await asyncio.start_server(tap, "127.0.0.1", 0, ssl=as_receiver))
        return server.sockets[0].getsockname()[1]

    def in_transit(self, *words):
        return {word for word in words for stream in self._streams if word in stream}

    def check(self, public, *secrets):
        """The site has had `public`, which shows that the search works, and none of the secrets."""
        found = [self.in_transit(public, *secrets), on_disk(self._cluster, self._site, public, *secrets)]
        assert found == [{public}] * 2, f"in transit and on disk: {found}"

    def close(self):
        async def end():
            for server in self._servers:
                server.close()
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        asyncio.run_coroutine_threadsafe(end(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
