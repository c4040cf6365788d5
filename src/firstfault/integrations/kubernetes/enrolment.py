"""Answers the job's pods over HTTPS.

A pod shows a token that the kubelet made for it alone. The API server says which pod that is, and
so which node. A pod never names its node, so it can get no other node's certificate.
"""

import ssl
import sys
import threading
from collections.abc import Callable
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import msgspec

from firstfault.integrations.kubernetes.api import FAILURES, TIMEOUT_S, Api
from firstfault.integrations.kubernetes.credentials import CONTROLLER, Authority
from firstfault.integrations.kubernetes.objects import Pod
from firstfault.integrations.kubernetes.policy import Picture
from firstfault.integrations.kubernetes.settings import Answer
from firstfault.wire import tls
from firstfault.wire.peers import Address

ASKS_PER_S = 50.0  # by all pods together, which sets each one's pace
LEAST_GAP_S = 3.0


class Enrolment(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(
        self, address: Address, api: Api, authority: Authority, latest: Callable[[], Picture | None]
    ) -> None:
        super().__init__(address, _Handler)
        self._api, self._authority, self._latest = api, authority, latest
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.load_cert_chain(tls.certificate_path(authority.folder, CONTROLLER))
        # Each caller's own thread shakes hands, so a silent one holds up no other.
        self.socket = context.wrap_socket(
            self.socket, server_side=True, do_handshake_on_connect=False
        )
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def pod_with(self, token: str) -> Pod | None:
        name, uid = (token and self._api.pod_with(token)) or ("", "")
        pod = (self._api.pods.objects or {}).get(name)
        return pod if pod and pod.metadata.uid == uid and pod.is_on_its_node else None

    def answer(self, pod: Pod) -> Answer:
        seen, host = self._latest(), pod.spec.node_name
        return Answer(
            files=self._authority.files_for(host),
            exit_status=seen.exit_status if seen and seen.is_own(pod) else None,
            may_leave=seen.may_leave(host) if seen else None,
            restarts=pod.train.restart_count,
            last_end=pod.train.last_state.terminated.reason,
            ask_again_s=max(LEAST_GAP_S, len(self._api.pods.objects or ()) / ASKS_PER_S),
            is_leaving=pod.is_leaving,
        )

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exception(), OSError):  # as from a probe, which only connects
            super().handle_error(request, client_address)


class _Handler(BaseHTTPRequestHandler):
    server: Enrolment
    timeout = TIMEOUT_S

    def do_GET(self) -> None:
        try:
            pod = self.server.pod_with(self.headers.get("Authorization", "").partition(" ")[2])
        except FAILURES:
            self._reply(HTTPStatus.SERVICE_UNAVAILABLE, {"detail": "cannot ask the API server"})
            return
        if pod:
            self._reply(HTTPStatus.OK, self.server.answer(pod))
        else:
            self._reply(HTTPStatus.FORBIDDEN, {"detail": "that is no token of this job's pods"})

    def _reply(self, status: HTTPStatus, value: object) -> None:
        body = msgspec.json.encode(value)
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
