"""Checks callers' arguments, and turns them into what the native module takes."""

import contextlib
import mmap
import operator
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, TypeAlias

from . import _native
from .errors import ArgumentTypeError, InvalidError

Path: TypeAlias = str | bytes | os.PathLike[str] | os.PathLike[bytes]
Data: TypeAlias = bytes | bytearray | memoryview | mmap.mmap
Attrs: TypeAlias = tuple[str, int | None, int | None, dict[str, str]]


def _wrong_type(name: str, expected: str, value: object) -> ArgumentTypeError:
    return ArgumentTypeError(f"{name} must be {expected}, not {type(value).__name__}")


def _fspath(value: Path) -> str | bytes:
    try:
        return os.fspath(value)
    except TypeError:
        raise _wrong_type("a path", "str, bytes or os.PathLike", value) from None


def path(value: Path) -> bytes:
    """A path in a container. Text is UTF-8, with `surrogateescape` for other bytes."""
    named = value if type(value) is str else _fspath(value)
    try:
        return named.encode("utf-8", "surrogateescape") if isinstance(named, str) else named
    except UnicodeEncodeError as error:
        raise InvalidError(f"bad path {named!r}: {error.reason}") from None


def file_path(value: Path) -> bytes:
    """Likewise, but never the container's top."""
    if not (named := path(value)):
        raise InvalidError('bad path "": it is empty')
    return named


def local_path(value: Path) -> str:
    _native.refuse_url(name := os.fsdecode(_fspath(value)))
    return name


def _iterate(name: str, values: Iterable[Any]) -> Iterator[Any]:
    if isinstance(values, str | bytes) or not isinstance(values, Iterable):
        raise _wrong_type(name, "an iterable", values)
    return iter(values)


def paths(values: Iterable[Path]) -> list[bytes]:
    return [path(value) for value in _iterate("paths", values)]


def data(value: Data) -> bytes:
    """Any other buffer is copied, since its owner could change it while the call waits."""
    return value if isinstance(value, bytes) else bytes(check_data(value))


def contiguous(value: Data) -> Data:
    """What a file of `io` takes. A buffer with gaps is copied, and anything else raises a `TypeError`."""
    try:
        return value if check_data(value).c_contiguous else data(value)
    except TypeError:
        # NumPy has no buffer format for times, and `join` asks for none.
        with contextlib.suppress(TypeError):
            return b"".join([value])
        raise


def any_data(value: Data) -> bytes:
    """The bytes of whatever a file of `io` takes."""
    return value if type(value) is bytes else data(contiguous(value))


def check_data(value: Data) -> memoryview:
    try:
        return memoryview(value)
    except (TypeError, ValueError, BufferError):
        raise _wrong_type("data", "a bytes-like object", value) from None


def _pairs(pairs: Iterable[tuple[Path, Data]] | Mapping[Any, Data]) -> Iterator[tuple[bytes, Data]]:
    for pair in _iterate("files", pairs.items() if isinstance(pairs, Mapping) else pairs):
        try:
            name, content = pair
        except (TypeError, ValueError):
            raise _wrong_type("each file", "a (path, data) pair", pair) from None
        yield path(name), content


def files(pairs: Iterable[tuple[Path, Data]] | Mapping[Any, Data]) -> Iterator[tuple[bytes, bytes]]:
    """What is in memory already is checked first, so that a bad item changes nothing."""
    if isinstance(pairs, dict | list | tuple):
        for name, content in _pairs(pairs):
            _native.check_path(name)
            check_data(content)
    return ((name, data(content)) for name, content in _pairs(pairs))


def integer(name: str, value: int, least: int = 0, most: int = 2**63 - 1) -> int:
    try:
        number = operator.index(value)
    except TypeError:
        raise _wrong_type(name, "an integer", value) from None
    if not least <= number <= most:
        raise InvalidError(f"{name} must be from {least} to {most}, not {number}")
    return number


def span(offset: int, length: int | None) -> tuple[int, int | None]:
    return integer("offset", offset), None if length is None else integer("length", length)


def seconds(value: float | None) -> float:
    """A time-out, where None means for ever."""
    if value is None:
        return float("inf")
    if not isinstance(value, int | float):
        raise _wrong_type("timeout", "a number of seconds", value)
    if not value >= 0:
        raise InvalidError(f"timeout must not be negative, and is {value}")
    return value


def text(name: str, value: str) -> str:
    if not isinstance(value, str):
        raise _wrong_type(name, "str", value)
    try:
        value.encode()
    except UnicodeEncodeError as error:
        raise InvalidError(f"{name} is not valid text: {error.reason}") from None
    return value


def meta(pairs: Mapping[str, Any] | None, removable: bool = False) -> dict[str, Any]:
    if pairs is None:
        return {}
    if not isinstance(pairs, Mapping):
        raise _wrong_type("meta", "a mapping", pairs)
    return {
        text("a metadata key", key): None if removable and value is None else text("a metadata value", value)
        for key, value in pairs.items()
    }


def mode(value: int | None) -> int | None:
    return None if value is None else integer("mode", value, most=0o7777)


def mtime(nanoseconds: int | None) -> int | None:
    return None if nanoseconds is None else integer("mtime_ns", nanoseconds, least=-(2**63))


def attrs(
    kind: str, pairs: Mapping[str, str] | None = None, bits: int | None = None, mtime_ns: int | None = None
) -> Attrs:
    return kind, mode(bits), mtime(mtime_ns), meta(pairs)
