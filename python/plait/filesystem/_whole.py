"""A file that was closed at another site is read whole. If more of it arrives, the call starts over."""

import functools
from collections.abc import Callable, Iterator
from typing import Any, TypeVar, cast

from fsspec.utils import isfilelike

from .. import _native
from ..errors import Error
from ._base import Base

T = TypeVar("T")
Method = TypeVar("Method", bound=Callable[..., Any])


def until_whole(attempt: Callable[[_native.Asked], T]) -> T:
    asked = _native.Asked()
    while True:
        try:
            return attempt(asked)
        except Error:
            if not asked.starts_over():
                raise


def reads_whole_files(method: Method) -> Method:
    """For a call that takes its views from `_view`, and can be repeated."""

    def repeatable(value: Any) -> Any:
        return list(value) if isinstance(value, Iterator) and not isfilelike(value) else value

    @functools.wraps(method)
    def call(self: Base, *args: Any, **options: Any) -> Any:
        with self._as_one_call() as fs:
            state = fs._call
            assert state
            if state.views is not None:  # Only the call that fixed those can start over.
                return method(fs, *args, **options)
            outer, args = state.asked, tuple(map(repeatable, args))
            options = {name: repeatable(value) for name, value in options.items()}

            def attempt(asked: _native.Asked) -> Any:
                state.asked = asked
                return method(fs, *args, **options)

            try:
                return until_whole(attempt)
            finally:
                state.asked = outer
                if not outer:
                    state.were_dirs.clear()

    return cast(Method, call)
