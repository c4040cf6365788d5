"""The management network: a TCP proxy between each sender and each coordinator port.

A cut is one-way. It holds the bytes that one party sends to another, whichever of them opened the
connection, and leaves the connection open. Healing delivers the held bytes late.
"""

import asyncio
import contextlib
import threading

CHUNK_BYTES = 1 << 16
POLL_S = 0.02


class Network:
    def __init__(self, address: str) -> None:
        self.cuts: set[tuple[str, str]] = set()
        self._address = address
        self._loop = asyncio.new_event_loop()
        self._servers: list[asyncio.Server] = []
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def link(self, caller: str, callee: str, port: int) -> int:
        """Returns the port at which `caller` reaches `callee`'s `port`."""

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
                far_reader, far_writer = await asyncio.open_connection(self._address, port)
                await asyncio.gather(
                    self._carry(reader, far_writer, (caller, callee)),
                    self._carry(far_reader, writer, (callee, caller)),
                )

        start = asyncio.start_server(serve, self._address, 0)
        server = asyncio.run_coroutine_threadsafe(start, self._loop).result()
        self._servers.append(server)
        return server.sockets[0].getsockname()[1]

    async def _carry(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, way: tuple[str, str]
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(CHUNK_BYTES):
                while way in self.cuts:
                    await asyncio.sleep(POLL_S)
                writer.write(data)
                await writer.drain()

    def close(self) -> None:
        async def end() -> None:
            for server in self._servers:
                server.close()
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        asyncio.run_coroutine_threadsafe(end(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
