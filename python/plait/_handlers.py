"""What the code that handles an exception is doing, as far as its bytecode tells."""

import dis
import functools
from collections.abc import Iterator
from types import CodeType, FrameType

_ENDS_HANDLER = {"POP_EXCEPT", "RAISE_VARARGS", "RERAISE"}
_ALWAYS_JUMPS = {"JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT"}
_CLEAN_UP = {"close", "flush", "detach", "tell", "__exit__", "__del__"}


@functools.lru_cache(maxsize=256)
def _steps(code: CodeType, offset: int) -> tuple[list[dis.Instruction], int]:
    """The instructions, and the number of the one at `offset`. In 3.11, a call is its `PRECALL`."""
    steps = list(dis.get_instructions(code))
    at = sum(step.offset <= offset for step in steps) - 1
    return steps, at - (at > 0 and steps[at - 1].opname == "PRECALL")


def _ends(error: BaseException) -> set[str]:
    """The instructions at which the present handler of `error` can end."""
    if not error.__traceback__:
        return {"POP_EXCEPT"}
    frame = error.__traceback__.tb_frame
    if not frame.f_code.co_exceptiontable:
        return {"RERAISE"}  # It stands in for compiled code.
    steps, start = _steps(frame.f_code, frame.f_lasti)
    index = {step.offset: number for number, step in enumerate(steps)}
    ahead, seen = [start], set()
    while ahead:
        if (at := ahead.pop()) in seen or at == len(steps):
            continue
        seen.add(at)
        step = steps[at]
        if step.opcode in dis.hasjrel:
            ahead.append(index[step.argval])
        if step.opname not in _ENDS_HANDLER | _ALWAYS_JUMPS:
            ahead.append(at + 1)
    return {steps[at].opname for at in seen} & _ENDS_HANDLER


def is_passing(error: BaseException) -> bool:
    """Whether `error` is on its way through a `with` or a `finally`, and not caught by an `except`."""
    return "RERAISE" in _ends(error)


def will_raise(error: BaseException) -> bool:
    """Whether the `except` block that has caught `error` ends in a `raise`, whichever way it goes."""
    return _ends(error) == {"RAISE_VARARGS"}


def _passes_arguments(frame: FrameType) -> bool:
    steps, at = _steps(frame.f_code, frame.f_lasti)
    return "CALL" in steps[at].opname and (bool(steps[at].arg) or steps[at].opname == "CALL_FUNCTION_EX")


def _cleans_up(frame: FrameType) -> bool:
    """Whether the frame is a method such as `close`, or is calling one, or is leaving a `with`."""
    steps, at = _steps(frame.f_code, frame.f_lasti)
    before = steps[max(at - 3, 0) : at]
    return (
        frame.f_code.co_name in _CLEAN_UP
        or steps[at].opname == "WITH_EXCEPT_START"
        or (steps[at].arg == 2 and [step.argrepr for step in before] == ["None"] * 3)
        or any(
            step.opname in ("LOAD_METHOD", "LOAD_ATTR") and step.argval in _CLEAN_UP for step in before[-1:]
        )
    )


def _up_to_handler(frame: FrameType | None, error: BaseException) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = None if error.__traceback__ and frame is error.__traceback__.tb_frame else frame.f_back


def brings_data(caller: FrameType, error: BaseException) -> bool:
    """Whether a call from `caller` is a new write by the handler of `error`, and not a wrapper's clean-up."""
    return _passes_arguments(caller) and not any(map(_cleans_up, _up_to_handler(caller, error)))
