"""Marks for the tests of known issues.

Only an assertion with the message `PROMISE` is expected to fail, so a broken set-up fails its test.
"""

import pytest

PROMISE = "the promise is broken"
BROKEN = pytest.RaisesExc(AssertionError, match=PROMISE)
KNOWN_ISSUE = pytest.mark.xfail(raises=BROKEN, strict=True, reason="a known issue")
IN_A_RACE = pytest.mark.xfail(raises=BROKEN, reason="a known issue, in a race")
