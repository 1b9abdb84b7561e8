"""Joins the calls that an event loop makes at one moment, as zarr does for chunks, into bulk calls."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeAlias

from ..errors import UnavailableError

Arguments: TypeAlias = tuple[Any, ...]
Waiting: TypeAlias = list[tuple[Arguments, "asyncio.Future[Any]"]]

_ALONE = object()


class Batching:
    def __init__(
        self, one: Callable[..., Awaitable[Any]], many: Callable[[list[Arguments]], Awaitable[Sequence[Any]]]
    ) -> None:
        """`many` gives the result or the error of each call. If it raises, each is made again by `one`."""
        self._one, self._many = one, many
        self._waiting: dict[asyncio.AbstractEventLoop, Waiting] = {}
        # A loop does not keep its tasks alive.
        self._tasks: set[asyncio.Task[None]] = set()

    async def __call__(self, *arguments: Any) -> Any:
        loop = asyncio.get_running_loop()
        if loop not in self._waiting:
            self._waiting[loop] = []
            loop.call_soon(self._begin, loop)
        future = loop.create_future()
        self._waiting[loop].append((arguments, future))
        outcome = await future
        if isinstance(outcome, Exception):
            raise outcome
        return await self._one(*arguments) if outcome is _ALONE else outcome

    def _begin(self, loop: asyncio.AbstractEventLoop) -> None:
        task = loop.create_task(self._run([call for call in self._waiting.pop(loop) if not call[1].done()]))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _run(self, calls: Waiting) -> None:
        outcomes: Sequence[Any] = [_ALONE] * len(calls)
        try:
            if len(calls) > 1:
                outcomes = await self._many([arguments for arguments, _ in calls])
        except UnavailableError as error:
            outcomes = [error] * len(calls)  # Each would wait as long again.
        except Exception:
            pass  # The call whose fault it is raises it.
        finally:
            for (_, future), outcome in zip(calls, outcomes, strict=True):
                if not future.done():
                    future.set_result(outcome)
