"""What cases share to run commands and wait for their effects."""

import datetime
import sys
import time

from rig import CLUSTER, config, now, run

CONTROL = "control" in sys.argv


def cli(*args, site="arden", **options):
    return run("plait", "--config", config(site), *map(str, args), **options)


def issue(name, *rights, site="arden"):
    """Issues credentials. `at` and `cli` take the result as their site."""
    run("plait", "credential", CLUSTER, site, name, *rights, check=True)
    return f"{site}.{name}"


def moment():
    """The present in RFC 3339, well apart from the writes before and after it."""
    time.sleep(0.3)
    text = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(0.3)
    return text


def until(test, seconds):
    """Whether `test` came true in time."""
    end = now() + seconds
    while not test():
        if now() > end:
            return False
        time.sleep(0.5)
    return True
