"""What the code that handles an exception is doing, as far as its bytecode tells."""

import contextlib
import contextvars
import dis
import functools
import inspect
import sys
import threading
import traceback
from collections.abc import Iterator
from types import BuiltinMethodType, CodeType, FrameType, TracebackType
from typing import Any, NamedTuple

from ._blocks import contexts, handled_in, handlers_at, is_in_handler

IS_KNOWN = sys.implementation.name == "cpython" and sys.version_info < (3, 16)
"""Whether the tests have held this module to this Python's compiler."""

_ENDS_HANDLER = {"POP_EXCEPT", "RAISE_VARARGS", "RERAISE"}
_ALWAYS_JUMPS = {"JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT"}
CLEAN_UP = {"close", "flush", "detach", "tell", "__exit__", "__del__", "_open_or_close"}
WRITES = {"write", "writelines", "writerow", "writerows", "print"}
_STACK_EXITS = (contextlib.ExitStack.__exit__.__code__, contextlib.AsyncExitStack.__aexit__.__code__)
_AWAITS = inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_YIELDS = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
_RESUMES = _AWAITS | inspect.CO_GENERATOR
_LOADS_NAME = {code for name, code in dis.opmap.items() if name.startswith("LOAD_") and name != "LOAD_CONST"}
_ONLY_DROPS = ("POP_EXCEPT", "POP_TOP", "RERAISE", "RAISE_VARARGS", "STORE_FAST", "STORE_NAME", "DELETE_")


@functools.lru_cache(maxsize=256)
def _steps(code: CodeType, offset: int) -> tuple[list[dis.Instruction], int]:
    """The instructions, and the number of the one at `offset`. In 3.11, a call is its `PRECALL`."""
    steps = list(dis.get_instructions(code))
    at = sum(step.offset <= offset for step in steps) - 1
    return steps, at - (at > 0 and steps[at - 1].opname == "PRECALL")


def stack(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _handler(error: BaseException | None) -> FrameType | None:
    """The last frame that `error` has met, apart from those that have caught it again and gone on."""
    running = set(stack(sys._getframe(1)))

    def handles(frame: FrameType) -> bool:
        return frame in running and (not IS_KNOWN or is_in_handler(frame))

    met = (frame for frame, _ in traceback.walk_tb(error.__traceback__ if error else None))
    if (last := next(met, None)) is None or not last.f_code.co_exceptiontable or handles(last):
        return last
    # An asyncio future raises it with the traceback that it has stored, which lacks the handler.
    in_handlers = (frame for frame in stack(sys._getframe(1)) if is_in_handler(frame))
    return next(filter(handles, met), None) or next(in_handlers, None)


def _ends(error: BaseException) -> set[str]:
    """The instructions at which the present handler of `error` can end."""
    if not (frame := _handler(error)):
        return {"POP_EXCEPT"}
    if not frame.f_code.co_exceptiontable:
        return {"RERAISE"}  # It stands in for compiled code.
    return _ends_in(frame)


def _ends_in(frame: FrameType) -> set[str]:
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


def always_raises(frame: FrameType) -> bool:
    """Of the frame's present handler."""
    return _ends_in(frame) == {"RAISE_VARARGS"}


Block = tuple[int, int]
"""Identifies a running handler by its frame and its place in the code."""


def _blocks(frame: FrameType | None) -> list[Block]:
    """From the inside out."""
    if not (IS_KNOWN and frame and frame.f_code.co_exceptiontable):
        return []
    return [(id(frame), place) for place in handlers_at(frame.f_code, frame.f_lasti)]


def block_of(error: BaseException) -> Block | None:
    return next(iter(_blocks(_handler(error))), None)


class Failure(NamedTuple):
    error: BaseException
    is_passing: bool
    """It is on its way through a `with` or a `finally`, and not caught by an `except`."""
    will_raise: bool
    """The `except` block that has caught it ends in a `raise`, whichever way it goes."""
    thread: int
    is_hidden: bool = False
    """A later exception is being handled inside its handler."""
    handler: Block | None = None
    within: frozenset[Block] = frozenset()
    """All the handlers that were running."""


class Running(NamedTuple):
    """An exception that another thread was handling, and the handlers that its last frame was in."""

    error: BaseException
    trace: TracebackType | None
    blocks: list[Block]

    def is_still(self, failure: Failure) -> bool:
        if failure.error is not self.error or self.error.__traceback__ is not self.trace:
            return False
        return (failure.handler or next(iter(_blocks_at(self.trace)), None)) in self.blocks


def _blocks_at(trace: TracebackType | None) -> list[Block]:
    return _blocks(trace.tb_frame if trace else None)


def running_elsewhere() -> list[Running]:
    handled: dict[int, Any] = sys._current_exceptions()
    handled.pop(threading.get_ident(), None)
    latest = (it[1] if isinstance(it, tuple) else it for it in handled.values())  # 3.11 gives an `exc_info`.
    errors = (error for it in latest if it is not None for error in contexts(it))
    return [Running(it, it.__traceback__, _blocks_at(it.__traceback__)) for it in errors]


Routines = dict[tuple[int, CodeType], int]
"""Generators and coroutines, and where each stood. Their frames would keep a dropped file alive."""


def routines() -> Routines:
    """Those that the caller runs in."""
    frames = stack(sys._getframe())
    return {(id(it), it.f_code): it.f_lasti for it in frames if it.f_code.co_flags & _RESUMES}


def _goes_on_undisturbed(frame: FrameType, known: Routines) -> bool:
    """Whether the frame is one of `known`, and the exceptions of the frames above it are not its own.

    A context manager's generator is resumed to clean up, and need not be told why. A new call may get the
    address of one that has ended, but then stands at the same place, or is awaited by the handler itself.
    """
    if known.get((id(frame), frame.f_code)) in (None, frame.f_lasti):
        return False
    for it in stack(frame):
        if not it.f_code.co_flags & inspect.CO_COROUTINE:
            resumer = next((up for up in stack(it.f_back) if not up.f_code.co_flags & _YIELDS), None)
            return not resumer or resumer.f_code.co_name not in ("__exit__", "__aexit__")
        if it is not frame and any(handled_in(it, sys.exception())):
            break
    return False


def _pending(frame: FrameType) -> BaseException | None:
    """The exception that the `__exit__` of an `ExitStack` would raise now."""
    names = frame.f_locals
    error: BaseException | None = names["exc"] if "exc" in names else names["exc_details"][1]
    return error


def has_swallowed(frame: FrameType) -> bool:
    """Whether this is the `__exit__` of an `ExitStack` that got an exception, and will raise none."""
    return frame.f_code in _STACK_EXITS and bool(frame.f_locals["received_exc"]) and _pending(frame) is None


def at_hand(owners: Routines | None = None) -> Failure | None:
    """The latest exception that the caller runs for.

    An `ExitStack` may have swallowed the one that is being handled, or have caught another from an exit.
    One that is handled by whoever drives one of the `owners` has not touched their work.
    """
    error = sys.exception()
    frames = list(_up_to_handler(sys._getframe(1), error))
    is_in_sight = frames[-1] is _handler(error)
    for frame in frames:
        if owners and is_in_sight and frame is not frames[-1] and _goes_on_undisturbed(frame, owners):
            return None
        if frame.f_code in _STACK_EXITS:
            if (pending := _pending(frame)) is not None:
                return Failure(pending, is_passing=True, will_raise=False, thread=threading.get_ident())
            if frame.f_locals["received_exc"]:
                return None
    if error is None:
        return None
    ends = _ends(error)
    will_raise, handler = ends == {"RAISE_VARARGS"}, block_of(error) if is_in_sight else None
    within = frozenset(block for frame in stack(sys._getframe(1)) for block in _blocks(frame))
    return Failure(
        error, "RERAISE" in ends, will_raise, threading.get_ident(), handler=handler, within=within
    )


def all_at_hand(owners: Routines | None = None) -> list[Failure]:
    """`at_hand`, and then the exceptions of the handlers around that one's, which it hides."""
    failures = [failure] if (failure := at_hand(owners)) else []
    latest = sys.exception()
    if latest is None or latest.__context__ is None or not IS_KNOWN:
        return failures
    seen = {id(latest), *(id(it.error) for it in failures)}
    is_swallowed = False
    for frame in stack(sys._getframe(1)):
        for error, is_caught, place in handled_in(frame, latest):
            if id(error) not in seen and not is_swallowed:
                thread = threading.get_ident()
                failures.append(
                    Failure(error, not is_caught, False, thread, is_hidden=True, handler=(id(frame), place))
                )
            seen.add(id(error))
            is_swallowed = False
        is_swallowed |= has_swallowed(frame)
        if owners and _goes_on_undisturbed(frame, owners):
            break
    return failures


def leaves_with(error: BaseException) -> bool:
    """Whether the frame that has last met `error` is calling an `__exit__` for it."""
    frame = _handler(error)
    return frame is not None and dis.opname[frame.f_code.co_code[frame.f_lasti]] == "WITH_EXCEPT_START"


def may_end_dropped_generator(error: BaseException) -> bool:
    """Nobody then sees what it raises. `asyncio.run` cancels the task that closes an asynchronous one."""
    if type(error).__name__ == "CancelledError" and error.__traceback__:
        frame = error.__traceback__.tb_frame
        is_awaited = frame.f_back is not None and frame.f_back.f_code.co_flags & _AWAITS
        return bool(frame.f_code.co_flags & inspect.CO_ASYNC_GENERATOR) and not is_awaited
    return isinstance(error, GeneratorExit)


@functools.lru_cache(maxsize=256)
def _callees(code: CodeType, offset: int) -> frozenset[object]:
    steps, at = _steps(code, offset)
    call = steps[at].positions
    if "CALL" not in steps[at].opname or not call:
        return frozenset()
    on_its_line = [it for it in steps[:at] if it.positions and it.positions.lineno == call.lineno]
    if call.col_offset is None:  # `-X no_debug_ranges` leaves only the lines.
        return frozenset(it.argval for it in on_its_line if it.opcode in _LOADS_NAME)
    # In the source, what is called starts where the call does, and ends before it.
    for step in reversed(on_its_line):
        place = step.positions
        if place and place.col_offset == call.col_offset and place != call and step.opname != "PUSH_NULL":
            return frozenset([step.argval] if step.opname.startswith("LOAD_") else [])
    return frozenset()


def calls(frame: FrameType, names: set[str]) -> bool:
    """Whether the last name of what the frame is calling is one of these."""
    return not names.isdisjoint(_callees(frame.f_code, frame.f_lasti))


def only_drops(frame: FrameType) -> bool:
    """Whether the frame is at a step that can run nothing but destructors."""
    return dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith(_ONLY_DROPS)


def _passes_arguments(frame: FrameType) -> bool:
    steps, at = _steps(frame.f_code, frame.f_lasti)
    return "CALL" in steps[at].opname and (bool(steps[at].arg) or steps[at].opname == "CALL_FUNCTION_EX")


def _cleans_up(frame: FrameType) -> bool:
    """Whether the frame is a method such as `close`, or is calling one, or is leaving a `with`."""
    steps, at = _steps(frame.f_code, frame.f_lasti)
    before = steps[max(at - 3, 0) : at]
    return (
        frame.f_code.co_name in CLEAN_UP
        or steps[at].opname == "WITH_EXCEPT_START"
        or [step.argrepr for step in before] == ["None"] * 3
        or calls(frame, CLEAN_UP)
    )


def compiled_name(call: object) -> str | None:
    """The name of a compiled method such as `close`, which gets no frame, also under `to_thread`."""
    while isinstance(call, functools.partial):
        is_in_context = isinstance(getattr(call.func, "__self__", None), contextvars.Context)
        call = call.args[0] if is_in_context and call.args else call.func
    return call.__name__ if isinstance(call, BuiltinMethodType) else None


def _up_to_handler(frame: FrameType | None, error: BaseException | None) -> Iterator[FrameType]:
    handler = _handler(error)
    for caller in stack(frame):
        yield caller
        if caller is handler:
            return


def brings_data(caller: FrameType, error: BaseException | None) -> bool:
    """Whether a call from `caller` is a new write by the handler of `error`, and not a wrapper's clean-up."""
    return _passes_arguments(caller) and not any(map(_cleans_up, _up_to_handler(caller, error)))


def writes(caller: FrameType, error: BaseException | None) -> bool:
    """Like `brings_data`, for a call that may be anything: only the usual ways to write text count."""
    return calls(caller, WRITES) and brings_data(caller, error)
