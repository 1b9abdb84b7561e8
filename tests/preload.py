"""Replaces calls of the C library in the processes that a test starts."""

import contextlib
import subprocess

import pytest

HEADERS = b"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
#define TRIGGERED (!access(getenv("FAULT_TRIGGER"), F_OK))
"""


@contextlib.contextmanager
def failing_on(trigger, calls):
    """These calls of processes started meanwhile fail whenever the file `trigger` exists."""
    library = trigger.with_name("faults.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=HEADERS + calls, check=True)
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(library))
        environment.setenv("FAULT_TRIGGER", str(trigger))
        yield
