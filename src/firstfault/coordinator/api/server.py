"""The API process of one coordinator."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import uvicorn

from firstfault.config.cluster import Config
from firstfault.coordinator.api.app import create_app
from firstfault.coordinator.api.follow_ups import follow_up
from firstfault.coordinator.api.hooks import Hooks
from firstfault.coordinator.api.indexing import keep_indexed
from firstfault.coordinator.api.reports import Reports
from firstfault.coordinator.api.service import Service
from firstfault.coordinator.api.tokens import read_tokens
from firstfault.coordinator.first_job import first_job
from firstfault.coordinator.local import LocalClient
from firstfault.store.reader import EvidenceReader
from firstfault.wire import tls
from firstfault.wire.keyring import Keyring
from firstfault.wire.peers import Peer, is_loopback

MAX_CONNECTIONS = 512


class _Server(uvicorn.Server):
    @contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Signals are the coordinator's to handle. A server that is cancelled frees its sockets."""
        try:
            yield
        finally:
            for listener in self.servers if self.started else ():
                listener.close()
            for connection in list(self.server_state.connections):
                connection.transport.abort()


async def serve(config: Config, name: str, local: LocalClient) -> None:
    me = config.coordinator(name)
    host, port = me.api_address
    tokens = None
    secure: dict[str, Any] = {}
    if config.credentials:
        tokens = read_tokens(config.credentials)
        secure["ssl_certfile"] = tls.certificate_path(config.credentials, Peer("coordinator", name))
    elif not is_loopback(host):
        raise ValueError(f"the API may not listen on {host} without credentials")
    job = first_job(config, has_a_past=True)  # it is used only after a `recover`
    service = Service(name, local, Reports(EvidenceReader(me.data)), me.data, job)
    settings = uvicorn.Config(
        create_app(service, tokens),
        host,
        port,
        lifespan="off",
        ws="none",
        log_level="warning",
        access_log=False,
        proxy_headers=False,
        limit_concurrency=MAX_CONNECTIONS,
        **secure,
    )
    server = _Server(settings)
    settings.load()
    if config.credentials and settings.ssl:
        Keyring(config.credentials, Peer("coordinator", name)).keep_current(settings.ssl)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(service.follow())
        tasks.create_task(service.keep_up())
        tasks.create_task(follow_up(service))
        tasks.create_task(Hooks(service, config.hooks).run())
        tasks.create_task(keep_indexed(service.reports.reader))
        tasks.create_task(server.serve())
