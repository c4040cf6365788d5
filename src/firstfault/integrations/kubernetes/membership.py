"""A pod's main container. It alone has the pod's token, and the pod lasts as long as it does.

It fetches the host's credentials, and ends when the job does. Kubernetes signals the training
container only after this one has ended, so a deleted pod trains on until its work has moved.
"""

import os
import signal
import socket
import ssl
import time
from contextlib import suppress
from math import inf
from pathlib import Path

import msgspec
import structlog

from firstfault.config.cluster import load_config
from firstfault.coordinator.api.transport import exchange
from firstfault.integrations.kubernetes.settings import (
    ADMITTED,
    LAST_END,
    RESTARTED,
    STARTS,
    Answer,
    credentials_of,
    read_settings,
    write_files,
)
from firstfault.wire.peers import Address

LOOK_S = 0.2
HURRIED_S = 1.0
RETRY_S = 2.0
TIMEOUT_S = 10.0
ALONE_S = 180.0  # a deleted pod waits no longer for a word. The whole release may have gone
DELETED = 128 + signal.SIGTERM  # the Job replaces only a pod that has failed

_log = structlog.get_logger()


class Membership:
    def __init__(self, config_path: Path) -> None:
        config, self._settings = load_config(config_path), read_settings(config_path)
        self._given, self._credentials = config_path.parent, credentials_of(config)
        self._shared = self._credentials.parent
        self._name = config.network.probe_address(os.environ["NODE_NAME"]).host
        self._ask_at_s = self._asked_at_s = self._told_at_s = -inf
        self._admit_at_s = self._deleted_at_s = inf
        self._trouble = ""

    def on_deletion(self, *_: object) -> None:
        self._deleted_at_s = min(self._deleted_at_s, time.monotonic())

    def look(self) -> int | None:
        """Returns the exit status, once the pod should end."""
        now_s, is_deleted = time.monotonic(), self._deleted_at_s < inf
        is_admitted = (self._shared / ADMITTED).exists()
        is_alone = now_s - max(self._deleted_at_s, self._told_at_s) > ALONE_S
        if is_alone or (is_deleted and not is_admitted):
            return DELETED
        if now_s >= self._admit_at_s and not is_admitted:
            (self._shared / ADMITTED).touch()
        hurries = is_deleted or (self._shared / RESTARTED).exists()
        if now_s < (self._asked_at_s + HURRIED_S if hurries else self._ask_at_s):
            return None
        answer, self._asked_at_s = self._ask(), time.monotonic()
        self._ask_at_s = self._asked_at_s + (answer.ask_again_s if answer else RETRY_S)
        if answer is None:
            return None
        self._take(answer, now_s)
        if answer.is_leaving and not is_deleted:
            self.on_deletion()
            return None
        return (DELETED if answer.may_leave else None) if is_deleted else answer.exit_status

    def _take(self, answer: Answer, now_s: float) -> None:
        write_files(self._credentials, answer.files)
        if answer.may_leave is not None:
            self._told_at_s = now_s
        is_asked = (self._shared / RESTARTED).exists()
        if is_asked and answer.restarts + 1 >= (self._shared / STARTS).stat().st_size:
            write_files(self._shared, {LAST_END: answer.last_end.encode()})
            (self._shared / RESTARTED).unlink()
        # Until name servers forget the node's last pod, other hosts would find this one dead.
        if self._admit_at_s == inf and self._has_its_name():
            self._admit_at_s = time.monotonic() + self._settings.dns_cache_s
            _log.info("enrolled", name=self._name, agent_starts_in_s=self._settings.dns_cache_s)

    def _has_its_name(self) -> bool:
        with suppress(OSError):
            if socket.gethostbyname(self._name) == os.environ["POD_IP"]:
                return True
        self._note(f"{self._name} does not stand for this pod yet")
        return False

    def _ask(self) -> Answer | None:
        """The kubelet renews both files."""
        trust = ssl.create_default_context(cafile=self._given / "ca.pem")
        headers = {"Authorization": f"Bearer {(self._given / 'token').read_text().strip()}"}
        controller = Address(self._settings.controller, self._settings.controller_port)
        answer = exchange(controller, trust, "/", headers, TIMEOUT_S)
        if answer.code == 200:
            return msgspec.json.decode(answer.body, type=Answer)
        self._note(f"the controller at {controller}: {answer.cause}")
        return None

    def _note(self, trouble: str) -> None:
        if trouble != self._trouble:
            _log.warning(trouble)
        self._trouble = trouble


def run(config_path: Path) -> int:
    membership = Membership(config_path)
    signal.signal(signal.SIGTERM, membership.on_deletion)
    while (status := membership.look()) is None:
        time.sleep(LOOK_S)
    _log.info("leaving", status=status)
    return status
