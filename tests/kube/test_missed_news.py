"""What Kubernetes has said once, and a program has missed, still comes to count."""

import io
import json
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from urllib3 import HTTPResponse

pytest.importorskip("kubernetes")

from firstfault.integrations.kubernetes import api, membership
from firstfault.integrations.kubernetes.objects import Node
from firstfault.integrations.kubernetes.settings import Answer


def answer(*bodies):
    text = "".join(f"{json.dumps(each)}\n" for each in bodies)
    return HTTPResponse(io.BytesIO(text.encode()), status=200, preload_content=False)


def test_a_watch_that_has_expired_is_followed_by_a_new_list(monkeypatch):
    def listed(name):
        return answer(
            {"metadata": {"resourceVersion": "1"}, "items": [{"metadata": {"name": name}}]}
        )

    expired = {"type": "ERROR", "object": {"code": 410, "message": "too old resource version"}}
    added = {"type": "ADDED", "object": {"metadata": {"name": "c"}}}
    call = Mock(side_effect=[listed("a"), answer(expired), listed("b"), answer(added), EOFError])
    monkeypatch.setattr(api, "RETRY_S", 0)
    monkeypatch.setattr(threading, "Thread", Mock())
    mirror = api.Mirror(Node, call, threading.Event())
    with pytest.raises(EOFError):
        mirror._keep()
    assert set(mirror.objects) == {"b", "c"}


@pytest.mark.parametrize("is_leaving", [True, False])
def test_a_pod_that_missed_its_signal_learns_of_its_deletion(tmp_path, monkeypatch, is_leaving):
    monkeypatch.setenv("NODE_NAME", "a")
    for name in ("load_config", "read_settings"):
        monkeypatch.setattr(membership, name, Mock())
    monkeypatch.setattr(membership, "credentials_of", lambda _: tmp_path / "credentials")
    pod = membership.Membership(SimpleNamespace(parent=tmp_path))
    told = Answer(
        files={}, exit_status=None, may_leave=True, restarts=0, last_end="", ask_again_s=3,
        is_leaving=is_leaving,
    )  # fmt: skip
    pod._ask, pod._has_its_name = lambda: told, lambda: False
    assert [pod.look(), pod.look()] == [None, membership.DELETED if is_leaving else None]
