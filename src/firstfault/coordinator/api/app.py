"""The HTTP routes. Each is a line or two: the work is in the service and the reports."""

import asyncio
from importlib.metadata import version
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from fastapi import APIRouter, Depends, FastAPI, Query, Request, Response
from fastapi.exceptions import RequestValidationError
from fastapi.responses import FileResponse, JSONResponse
from fastapi.staticfiles import StaticFiles

from firstfault.attribution.verdict import Verdict, to_json
from firstfault.coordinator.api import metrics
from firstfault.coordinator.api.errors import Misdirected, NotFound, TooEarly, TooMany
from firstfault.coordinator.api.guard import Guard, is_stale, mark_stale
from firstfault.coordinator.api.schema import Schemas, body, reply
from firstfault.coordinator.api.service import READ_PATIENCE_S, Service
from firstfault.coordinator.confirmer import FETCHING_S
from firstfault.coordinator.local import NoQuorum, Refused
from firstfault.report import hosts, models
from firstfault.store.reader import ForeignCursor

PAGE = Path(__file__).with_name("page")
MAX_WAIT_S = 60

Verb = Literal[
    "start", "stop", "pause", "resume", "evict", "release", "spares", "remove-spares", "restart",
    "diagnose", "resize", "rollback",
]  # fmt: skip

_STATUS_CODES: dict[type[Exception], int] = {
    ValueError: 400,
    msgspec.ValidationError: 400,
    RequestValidationError: 400,
    NotFound: 404,
    Refused: 409,
    Misdirected: 421,
    ForeignCursor: 421,
    TooEarly: 425,
    TooMany: 429,
    NoQuorum: 503,
}


def create_app(service: Service, tokens: dict[str, str] | None) -> FastAPI:
    # FastAPI's own documentation pages load scripts from the internet, so they are off. Every
    # supported release leaves them out, with no warning, if it is not to serve the schema itself.
    app = FastAPI(title="firstfault", version=version("firstfault"), openapi_url=None)
    app.add_api_route("/openapi.json", _schema, include_in_schema=False)
    schemas = Schemas()
    app.include_router(_confirmed_reads(service, schemas))
    for add_routes in (_event_routes, _write_routes, _machine_routes):
        add_routes(app, service, schemas)
    schemas.install(app)
    for error in _STATUS_CODES:
        app.add_exception_handler(error, _problem)
    app.add_api_route("/", lambda: FileResponse(PAGE / "index.html"), include_in_schema=False)
    app.mount("/page", StaticFiles(directory=PAGE))
    app.add_middleware(Guard, tokens=tokens)
    return app


async def _schema(request: Request) -> Response:
    return JSONResponse(request.app.openapi())


async def _problem(request: Request, error: Exception) -> Response:
    detail = str(error)
    if isinstance(error, RequestValidationError):
        detail = "; ".join(f"{item['loc'][-1]}: {item['msg']}" for item in error.errors())
    code = next(_STATUS_CODES[kind] for kind in type(error).__mro__ if kind in _STATUS_CODES)
    if isinstance(error, NotFound) and is_stale(request.scope):
        detail += ", as far as this coordinator knows; no majority has confirmed that"
    return JSONResponse({"detail": detail}, code)


def _confirmed_reads(service: Service, schemas: Schemas) -> APIRouter:
    """Every answer or refusal of these is confirmed by a majority, or else marked stale."""

    async def confirm(
        request: Request, wait_s: Annotated[float, Query(ge=0, le=MAX_WAIT_S)] = 0
    ) -> None:
        is_current = await service.confirm(max(wait_s, READ_PATIENCE_S))
        quorum = service.reports.quorum
        if not is_current or (quorum and quorum.is_deaf):
            mark_stale(request.scope)

    router = APIRouter(dependencies=[Depends(confirm)])
    _job_routes(router, service, schemas)
    _incident_routes(router, service, schemas)
    return router


def _job_routes(app: APIRouter, service: Service, schemas: Schemas) -> None:
    reports = service.reports

    @app.get("/v1/status", **schemas.route(models.Status))
    async def status() -> Response:
        """The job, its suspects and the quorum, and whether an operator is needed."""
        return reply(reports.status())

    @app.get("/v1/hosts", **schemas.route(list[models.HostRow]))
    async def list_hosts(hosts: str = "") -> Response:
        """The standing of every host, or of those in a hostlist."""
        return reply(reports.hosts(hosts))

    @app.get("/v1/hosts/{host}", **schemas.route(models.Why))
    async def why(host: str, incident: int | None = None) -> Response:
        """Why a host was or was not blamed, and its errors in the latest incidents or in one."""
        return reply(await service.why(host, incident))

    @app.get("/v1/history", **schemas.route(list[models.HistoryRow]))
    async def history(
        last: Annotated[int, Query(ge=1, lt=1 << 62)] = 100, routine: bool = True
    ) -> Response:
        """The latest ledger entries in words, oldest first."""
        return reply(reports.entries_in_words(last, routine))

    @app.get("/v1/report", **schemas.route(models.Report))
    async def report(last_s: Annotated[float | None, Query(gt=0, le=1e10)] = None) -> Response:
        """Goodput, lost time by cause, and the hosts with incidents: in all, or of late."""
        return reply(reports.report(last_s))

    @app.get("/v1/barrier", **schemas.route(int))
    async def barrier(request: Request) -> Response:
        """The number of records. It is stale unless this disk also has every acknowledged event."""
        slot = service.state.slot
        if not await service.local.holds_all_events(reports.reader, FETCHING_S):
            mark_stale(request.scope)
        return reply(slot)

    @app.get("/v1/layout", **schemas.route(models.Layout))
    async def layout() -> Response:
        """Each replica's places. It changes only when a job begins or is resized."""
        return reply(hosts.layout(service.state))

    @app.get("/v1/grid", **schemas.route(models.Grid))
    async def grid() -> Response:
        """The places that have changed hands, and the hosts that are not simply training."""
        return reply(hosts.grid(service.state, reports.live))


def _incident_routes(app: APIRouter, service: Service, schemas: Schemas) -> None:
    @app.get("/v1/incidents", **schemas.route(list[models.IncidentRow]))
    async def incidents(last: Annotated[int, Query(ge=0)] = 0) -> Response:
        """Every incident, or the last few, oldest first."""
        return reply(service.reports.incidents(last))

    @app.get("/v1/incidents/{number}", **schemas.route(models.IncidentDetail))
    async def incident(number: int) -> Response:
        """An incident's verdict and chain, its plan's progress, its storm and its lost time."""
        return reply(await service.detail(number))

    @app.get("/v1/incidents/{number}/ordering", **schemas.route(models.Ordering))
    async def ordering(number: int) -> Response:
        """Hosts' first errors, in clock order beside causal order."""
        return reply(await service.ordering(number))

    @app.get("/v1/incidents/{number}/verdict", **schemas.route(Verdict))
    async def verdict(number: int) -> Response:
        """The verdict, in the bytes that a replay of its bundle gives."""
        found = service.reports.find(number).verdict
        return Response(to_json(found), media_type="application/json")

    @app.get("/v1/incidents/{number}/bundle", **schemas.route("application/zstd"))
    async def bundle(number: int) -> Response:
        """The evidence bundle, for `firstfault replay`."""
        return Response(await service.bundle(number), media_type="application/zstd")


def _event_routes(app: FastAPI, service: Service, schemas: Schemas) -> None:
    @app.get("/v1/events", **schemas.route(models.EventPage, query=models.EventQuery))
    async def events(request: Request) -> Response:
        """One page of stored events. Pass its cursor back for the next, or to follow."""
        query = msgspec.convert(dict(request.query_params), models.EventQuery, strict=False)
        page, is_current = await service.events(query)
        if not is_current:
            mark_stale(request.scope)
        return reply(page)


def _write_routes(app: FastAPI, service: Service, schemas: Schemas) -> None:
    @app.post("/v1/actions/{verb}", **schemas.route(models.Done, takes=models.Action))
    async def act(verb: Verb, request: Request) -> Response:
        """Records an operator's action in the ledger, and answers once it is committed."""
        return reply(await service.act(verb, await body(request, models.Action)))

    @app.post("/v1/coordinators", **schemas.route(models.Done, takes=models.Change))
    async def change_coordinators(request: Request) -> Response:
        """Adds, moves or retires one coordinator, and answers once that is committed."""
        return reply(await service.change_coordinators(await body(request, models.Change)))

    @app.post("/v1/recover", **schemas.route(models.Status, takes=models.Action))
    async def recover(request: Request) -> Response:
        """Resumes deciding without the coordinators that are lost. `status` gives the risk."""
        return reply(await service.recover(await body(request, models.Action)))

    @app.post("/v1/events", **schemas.route(models.Acknowledged, takes=models.Posted))
    async def post_events(request: Request) -> Response:
        """Stores another monitor's lines, and answers once a majority has synced them."""
        return reply(models.Acknowledged(await service.post(await body(request, models.Posted))))


def _machine_routes(app: FastAPI, service: Service, schemas: Schemas) -> None:
    @app.get("/v1/ledger", **schemas.route("application/msgpack"))
    async def ledger(
        since: Annotated[int, Query(ge=0, lt=1 << 62)] = 0,
        wait_s: Annotated[float, Query(ge=0, le=MAX_WAIT_S)] = 0,
    ) -> Response:
        """Chosen ledger values from slot `since` on, waiting up to `wait_s` for the first."""
        values = await service.local.entries(since, wait_s)
        if values:  # they may be only the last few of a volume
            values += await service.local.entries(since + len(values))
        return Response(msgspec.msgpack.encode(values), media_type="application/msgpack")

    @app.get("/metrics", **schemas.route("text/plain"))
    async def prometheus() -> Response:
        """Metrics for Prometheus."""
        await service.look()
        counts = await asyncio.to_thread(service.reports.reader.counts)
        return Response(metrics.render(service.reports, counts), media_type=metrics.MEDIA_TYPE)

    @app.get("/healthz", **schemas.route("text/plain"))
    async def health() -> Response:
        """200 while this coordinator is part of a quorum, can write, and has been repaired."""
        fresh, quorum = await service.look(), service.reports.quorum
        if not (fresh and quorum and quorum.has_quorum and quorum.caught_up):
            raise NoQuorum("this coordinator is not part of a quorum")
        own = (member for member in quorum.members if member.name == quorum.name)
        troubles = [each.trouble for each in own] + [
            each.trouble for each in service.reports.stores
        ]
        if trouble := next(filter(None, troubles), ""):
            raise NoQuorum(f"this coordinator cannot vote or store: {trouble}")
        if not service.reports.repaired:
            raise NoQuorum("this coordinator votes, but is still copying events from its peers")
        return Response("ok\n", media_type="text/plain")
