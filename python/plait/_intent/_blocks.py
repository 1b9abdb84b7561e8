"""Which handlers a place in the code lies in. Python shows only the exception of the innermost."""

import dis
import functools
from collections.abc import Iterator
from types import CodeType, FrameType
from typing import Any, cast

_CLEANS_UP = ["COPY", "POP_EXCEPT", "RERAISE"]


@functools.lru_cache(maxsize=256)
def handlers_at(code: CodeType, offset: int) -> dict[int, bool]:
    """The handlers from the inside out, by the offsets of their clean-up, and whether each is an `except`."""
    entries = cast(Any, dis.Bytecode(code)).exception_entries
    steps = list(dis.get_instructions(code))
    names = [step.opname for step in steps]
    index = {step.offset: number for number, step in enumerate(steps)}

    def target(offset: int) -> int | None:
        return next((it.target for it in entries if it.start <= offset < it.end), None)

    found, seen, was_entered = {}, set(), True
    while (place := target(offset)) is not None and place not in seen:
        seen.add(offset := place)
        at = index[place]
        if was_entered and names[at : at + 3] == _CLEANS_UP:
            found[place] = any(
                target(step.offset) == place
                for step, before in zip(steps[1:], names, strict=False)
                if step.opname == "CHECK_EXC_MATCH" or (before, step.opname) == ("PUSH_EXC_INFO", "POP_TOP")
            )
        was_entered = names[at] != "PUSH_EXC_INFO"
    return found


def is_in_handler(frame: FrameType) -> bool:
    return bool(handlers_at(frame.f_code, frame.f_lasti))


def contexts(error: BaseException | None) -> Iterator[BaseException]:
    """`error`, the exception in whose handler it was raised, and so on."""
    seen = set()
    while error is not None and id(error) not in seen:
        seen.add(id(error))
        yield error
        error = error.__context__


def _came_from_outside(error: BaseException, frame: FrameType, handler: int) -> bool:
    trace = error.__traceback__
    while trace and (trace.tb_frame is not frame or handler in handlers_at(frame.f_code, trace.tb_lasti)):
        trace = trace.tb_next
    return trace is not None


def handled_in(frame: FrameType, latest: BaseException | None) -> Iterator[tuple[BaseException, bool, int]]:
    """The contexts of `latest` that `frame` still handles, whether an `except` has caught each, and where."""
    if latest is None or not frame.f_code.co_exceptiontable:
        return
    for handler, is_caught in handlers_at(frame.f_code, frame.f_lasti).items():
        for error in contexts(latest):
            if _came_from_outside(error, frame, handler):
                yield error, is_caught, handler
                break
