"""Follows the links of a console's pages."""

import html
import re
import subprocess
from urllib.parse import urljoin
from urllib.request import ProxyHandler, build_opener

from rig import attempt, config, refused, spawn

_open = build_opener(ProxyHandler({})).open


def _links(address, pattern):
    found = re.findall(r'href="([^"]*)"', _open(address).read().decode())
    return [urljoin(address, html.unescape(it)) for it in found if re.search(pattern, it)]


def versions(path):
    """What each past state that the file's page links to downloads."""
    top = (
        spawn(["plait", "--config", config(), "console"], stdout=subprocess.PIPE, text=True)
        .stdout.readline()
        .strip()
    )
    pages = _links(f"{top.rstrip('/')}/files/c/{path}", "/files/c(@@|%40%40)")
    assert pages, "the page links to no past state"
    found = [attempt(lambda: _open(_links(page, "/download/")[0]).read()) for page in pages]
    return [str(it) if refused(it) else it for it in found]
