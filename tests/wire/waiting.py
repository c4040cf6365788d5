import asyncio
from collections.abc import Callable

PATIENCE_S = 60  # only a failing test waits this long


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while not condition():
            await asyncio.sleep(0.02)
