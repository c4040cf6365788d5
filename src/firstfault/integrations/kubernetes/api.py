"""Every call of the API server. The chart's roles allow these, and no others."""

import os
import threading
import time
import zlib
from base64 import b64encode
from collections.abc import Callable, Mapping
from contextlib import closing
from typing import Any, Generic, TypeVar

import msgspec
import structlog
from kubernetes import client, config
from urllib3.exceptions import HTTPError

from firstfault.config.cluster import dns_label
from firstfault.integrations.kubernetes.objects import Job, Node, Object, Pod, Secret
from firstfault.integrations.kubernetes.policy import Delete, Patch
from firstfault.integrations.kubernetes.settings import AUDIENCE, Settings

FAILURES: tuple[type[Exception], ...] = (client.ApiException, HTTPError, OSError)
TIMEOUT_S = 30.0
WATCH_S = 300  # a list follows each watch, so a connection that died in silence is noticed
RETRY_S = 1.0
_MERGE = {"_content_type": "application/merge-patch+json", "_request_timeout": TIMEOUT_S}

_T = TypeVar("_T", bound=Object)

_log = structlog.get_logger()


def why(error: Exception) -> str:
    return f"{error.status} {error.body}" if isinstance(error, client.ApiException) else str(error)


def _read(call: Callable[..., Any], *arguments: str, **query: str) -> Any:
    """As plain JSON. The client's own models would keep every field of thousands of objects."""
    answer = call(*arguments, **query, _preload_content=False, _request_timeout=TIMEOUT_S)
    return msgspec.json.decode(_checked(answer).data)


def _checked(answer: Any) -> Any:
    if answer.status != 200:
        raise client.ApiException(answer.status, body=answer.data.decode(errors="replace"))
    return answer


class Mirror(Generic[_T]):
    """Follows one kind of object on a thread. `objects` is None while it cannot."""

    def __init__(
        self, kind: type[_T], call: Callable[..., Any], changed: threading.Event, **query: str
    ) -> None:
        self._kind, self._call, self._changed, self._query = kind, call, changed, query
        self.objects: dict[str, _T] | None = None  # replaced whole, so any thread may read it
        self.thread = threading.Thread(target=self._keep, daemon=True)
        self.thread.start()

    def _keep(self) -> None:
        while True:
            try:
                self._follow()
            except FAILURES as error:
                self.objects = None
                _log.warning("cannot watch", kind=self._kind.__name__, error=why(error))
                time.sleep(RETRY_S)

    def _follow(self) -> None:
        listed = _read(self._call, **self._query)
        found = msgspec.convert(listed.pop("items"), list[self._kind])  # type: ignore[name-defined]
        objects = self.objects = {each.metadata.name: each for each in found}
        # The client's own `Watch` fails on an ERROR event, unless it also makes its models.
        answer = self._call(
            **self._query, watch=True, resource_version=listed["metadata"]["resourceVersion"],
            timeout_seconds=WATCH_S, _preload_content=False, _request_timeout=WATCH_S + TIMEOUT_S,
        )  # fmt: skip
        with closing(_checked(answer)):
            for event in map(msgspec.json.decode, filter(bytes.strip, answer)):
                if event["type"] == "ERROR":  # such as 410, once that version has expired
                    status = event["object"]
                    raise client.ApiException(status.get("code"), body=status.get("message"))
                each = msgspec.convert(event["object"], self._kind)
                objects = objects | {each.metadata.name: each}
                if event["type"] == "DELETED":
                    del objects[each.metadata.name]
                self.objects = objects
                self._changed.set()


class Api:
    """Methods raise one of FAILURES."""

    def __init__(self, settings: Settings) -> None:
        try:
            if "KUBECONFIG" in os.environ:
                config.load_kube_config()
            else:
                config.load_incluster_config()
        except config.ConfigException as error:
            raise ValueError(f"cannot find the API server: {error}") from error
        self._settings, self._core = settings, client.CoreV1Api()
        self._batch, self._discovery = client.BatchV1Api(), client.DiscoveryV1Api()
        self._tokens = client.AuthenticationV1Api()
        self._published: dict[int, list[object]] = {}
        self.changed = threading.Event()
        labels = f"app.kubernetes.io/instance={settings.release},app.kubernetes.io/component=job"
        ours = {"namespace": settings.namespace, "label_selector": labels}
        self.nodes = Mirror(Node, self._core.list_node, self.changed)
        self.pods = Mirror(Pod, self._core.list_namespaced_pod, self.changed, **ours)
        self.jobs = Mirror(Job, self._batch.list_namespaced_job, self.changed, **ours)

    def patch(self, change: Patch) -> None:
        """It fails if the object has changed since it was seen, as by another's cordon."""
        seen = change.of.metadata
        metadata = {"resourceVersion": seen.resource_version, "annotations": change.annotations}
        body = {"metadata": metadata, "spec": change.spec}
        if isinstance(change.of, Node):
            self._core.patch_node(seen.name, body, **_MERGE)
        else:
            self._batch.patch_namespaced_job(seen.name, self._settings.namespace, body, **_MERGE)

    def delete(self, change: Delete) -> None:
        name, namespace = change.pod.metadata.name, self._settings.namespace
        grace = {"grace_period_seconds": 0} if change.by_force else {}
        self._core.delete_namespaced_pod(name, namespace, **grace, _request_timeout=TIMEOUT_S)

    def publish(self, pods: Mapping[str, Pod]) -> None:
        """Makes each node's name stand for its pod's address, in the hosts' Service."""
        settings = self._settings
        slices: dict[int, list[object]] = {number: [] for number in range(settings.slices)}
        for host in sorted(host for host in pods if pods[host].status.address):
            endpoint = {"hostname": dns_label(host), "addresses": [pods[host].status.address]}
            slices[zlib.crc32(host.encode()) % settings.slices].append(endpoint)
        for number, endpoints in slices.items():
            if endpoints != self._published.get(number):
                name, body = f"{settings.release}-hosts-{number}", {"endpoints": endpoints}
                self._discovery.patch_namespaced_endpoint_slice(
                    name, settings.namespace, body, **_MERGE
                )
                self._published[number] = endpoints

    def pod_with(self, token: str) -> tuple[str, str] | None:
        """The name and uid of the pod that it was made for."""
        body = {"spec": {"token": token, "audiences": [AUDIENCE]}}
        review = self._tokens.create_token_review(body, _request_timeout=TIMEOUT_S).status
        if not review.authenticated or AUDIENCE not in (review.audiences or ()):
            return None
        extra = review.user.extra or {}
        name, uid = (
            extra.get(f"authentication.kubernetes.io/pod-{key}") for key in ("name", "uid")
        )
        return (name[0], uid[0]) if name and uid else None

    def secret(self, part: str) -> Secret:
        name, namespace = f"{self._settings.release}-{part}", self._settings.namespace
        return msgspec.convert(_read(self._core.read_namespaced_secret, name, namespace), Secret)

    def fill(self, secret: Secret, data: Mapping[str, bytes]) -> None:
        """It fails if another controller has filled it since it was read."""
        if data != secret.data:
            new = {key: b64encode(value).decode() for key, value in data.items()}
            metadata = {"resourceVersion": secret.metadata.resource_version}
            body = {"metadata": metadata, "data": dict.fromkeys(secret.data) | new}
            name, namespace = secret.metadata.name, self._settings.namespace
            self._core.patch_namespaced_secret(name, namespace, body, **_MERGE)
