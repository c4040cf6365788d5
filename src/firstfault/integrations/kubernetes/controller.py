"""Looks at both sides, and makes the changes that `policy` asks for. The job trains without it."""

import os
import signal
import sys
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

import structlog

from firstfault.config.cluster import load_config
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.coordinator.api.tokens import strongest_token
from firstfault.integrations.kubernetes import policy
from firstfault.integrations.kubernetes.api import FAILURES, Api, why
from firstfault.integrations.kubernetes.credentials import Authority
from firstfault.integrations.kubernetes.enrolment import Enrolment
from firstfault.integrations.kubernetes.policy import Ask, Change, Delete, Patch, Picture, Wait
from firstfault.integrations.kubernetes.settings import Settings, read_settings
from firstfault.wire.peers import Address

LOOK_EVERY_S = 1.0
LEAST_GAP_S = 0.1
MAX_REFUSED_WAIT_S = 30.0
_PASSING: tuple[type[Exception], ...] = (*FAILURES, Rejected, Unreachable)

_log = structlog.get_logger()


class _Refusal(NamedTuple):
    why: str
    first_s: float
    again_s: float


class Controller:
    def __init__(self, settings: Settings, owner: str, api: Api, client: Client) -> None:
        self._settings, self._owner, self._api, self._client = settings, owner, api, client
        self._hosted: dict[str, str] = {}
        self._refused: dict[str, _Refusal] = {}  # by request
        self._unevicted: set[str] = set()  # for `Picture.refused`
        self.latest: Picture | None = None

    def look(self) -> set[str]:
        """Returns what it has to wait for."""
        try:
            self.latest = self._picture()
        except _PASSING as error:
            self.latest = None
            return {line.strip() for line in why(error).splitlines()}
        self._hosted = self.latest.hosting
        changes = list(policy.changes(self.latest))
        wanted = {repr(each): each for each in changes if isinstance(each, Ask)}
        self._refused = {key: each for key, each in self._refused.items() if key in wanted}
        waits = set(filter(None, map(self._make, changes)))
        refused = (wanted[key] for key in self._refused if wanted[key].verb == "evict")
        hosts = self._unevicted.union(*(ask.fields["hosts"] for ask in refused))
        self._unevicted = set(filter(self.latest.is_leaving, hosts))
        return waits

    def _picture(self) -> Picture:
        """Nothing is done on half a picture, or on an old one."""
        api = self._api
        if not all(each.thread.is_alive() for each in (api.nodes, api.pods, api.jobs)):
            raise RuntimeError("a watch has ended with the error above")
        if (listed := api.pods.objects) is not None:
            api.publish(policy.by_node(listed))
        status, is_stale = self._client.status(), self._client.stale
        rows = {row.host: row for row in self._client.hosts()}
        if is_stale or self._client.stale:
            raise Unreachable("the coordinators have no quorum")
        nodes, pods, jobs = api.nodes.objects, api.pods.objects, api.jobs.objects
        if nodes is None or pods is None or jobs is None:
            raise Unreachable("the API server has yet to answer")
        return Picture(
            self._settings, self._owner, nodes, policy.by_node(pods),
            jobs.get(self._settings.job_name), status, rows, self._hosted, datetime.now(UTC),
            self._unevicted,
        )  # fmt: skip

    def _make(self, change: Change) -> str:
        """Returns why not."""
        try:
            match change:
                case Wait():
                    return change.why
                case Ask():
                    return self._ask(change)
                case Patch():
                    self._api.patch(change)
                    _log.info(
                        "changed", name=change.of.metadata.name, **change.spec, **change.annotations
                    )
                case Delete():
                    self._api.delete(change)
                    node = "lost" if change.by_force else "closed"
                    _log.info(f"deleted an idle pod on a {node} node", pod=change.pod.metadata.name)
        except _PASSING as error:
            what = f"`{change.verb}`" if isinstance(change, Ask) else "a change in Kubernetes"
            return f"{what} was refused: {why(error)}"
        return ""

    def _ask(self, ask: Ask) -> str:
        """Each refusal is a record in the ledger, so a refused request is repeated ever less."""
        now_s, last = time.monotonic(), self._refused.get(repr(ask))
        if last and now_s < last.again_s:
            return last.why
        try:
            _log.info(self._client.act(ask.verb, actor=policy.ACTOR, **ask.fields).entry.text)
        except Rejected as error:
            first_s = last.first_s if last else now_s
            wait_s = min((now_s - first_s) / 4, MAX_REFUSED_WAIT_S)
            refusal = _Refusal(f"`{ask.verb}` was refused: {why(error)}", first_s, now_s + wait_s)
            self._refused[repr(ask)] = refusal
            return refusal.why
        self._refused.pop(repr(ask), None)
        return ""


def run(config_path: Path) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # a container's first process needs one
    config, settings = load_config(config_path), read_settings(config_path)
    api = Api(settings)
    authority = Authority(api, config, settings)
    endpoints = [str(table.api_address) for table in config.coordinators]
    client = Client(endpoints, authority.folder, strongest_token(authority.folder))
    controller = Controller(settings, authority.owner, api, client)
    own = Address(os.environ["POD_IP"], settings.controller_port)
    Enrolment(own, api, authority, lambda: controller.latest)
    said: set[str] = set()
    while True:
        api.changed.clear()
        began_s, waits = time.monotonic(), controller.look()
        for text in sorted(waits - said):
            _log.warning(text)
        said = waits
        time.sleep(max(LEAST_GAP_S, 3 * min(time.monotonic() - began_s, LOOK_EVERY_S)))
        api.changed.wait(LOOK_EVERY_S)
