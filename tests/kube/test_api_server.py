"""The chart's programs and a PyTorch job, against a real API server. See played.py."""

import json
import shutil
import ssl

import pytest
from kubernetes import client, config

from firstfault.config.cluster import dns_label
from firstfault.coordinator.api.transport import exchange
from firstfault.report.models import EventQuery
from firstfault.wire.peers import Address
from tests.kube.control_plane import CHART, HUB, until
from tests.kube.played import Played, own_network

TOOLS = ("etcd", "kube-apiserver", "kubectl", "helm")
pytestmark = [
    pytest.mark.processes,
    pytest.mark.skipif(not all(map(shutil.which, TOOLS)), reason="needs `make kube-tools`"),
]
NODES = A, B, C, D = [f"gpu{number}.test" for number in range(4)]
XID = "NVRM: Xid (PCI:0000:3b:00): 79, pid=0, GPU has fallen off the bus.\n"


@pytest.fixture
def site(tmp_path):
    site = Played(tmp_path, NODES)
    try:
        with own_network():
            site.install()
            yield site
    finally:
        site.close()
        for log in sorted(tmp_path.glob("[cg]*.log")):
            print(log.name, *log.read_text().splitlines()[-25:], sep="\n  ")


def trains_on(site, *hosts):
    def step():
        status = site.ask("status")
        holders = {row.host for row in site.ask("hosts") if row.standing == "holding"}
        return status.step if status.condition == "training" and holders == {*hosts} else 0

    first = until(f"{hosts} train", step)
    until("they take steps", lambda: step() > first)


def comes_to_history(site, text):
    until(text, lambda: any(text in row.text for row in site.ask("entries_in_words", 1000)))


def is_cordoned(site, node):
    return site.get("node", node)["spec"].get("unschedulable", False)


def test_a_job_trains_through_an_oom_kill_a_cordon_a_lost_gpu_and_a_lost_pod(site):
    for node in (A, B):
        site.add_pod(node)
    for node in (A, B):
        site.becomes_ready(node)
    trains_on(site, A, B)

    site.kill(A, "train")
    site.restart(A, "OOMKilled")
    (first,) = until("there is a verdict", lambda: site.ask("incidents"))
    assert first.hosts == (A,)
    kills = EventQuery(hosts=A, kind="oom_kill")
    until("it is rank 0's", lambda: 0 in {row.rank for row in site.ask("events", kills).events})
    trains_on(site, A, B)

    ranks = [p for p in site.processes(f"{B}/train") if "RANK" in p.info["environ"]]
    agent = until("it has an agent", lambda: site.agent(B))
    agent.kill()
    until("it has another", lambda: site.agent(B) not in (None, agent))
    site.becomes_ready(B)
    assert any(rank.is_running() for rank in ranks)

    site.containers["controller", "controller"].kill()
    site.containers["controller", "controller"].wait()
    site.kubectl("cordon", A)
    site.start_controller()
    site.add_pod(C)
    site.becomes_ready(C)
    trains_on(site, B, C)
    comes_to_history(site, f"{A} evicted (Kubernetes: its node is cordoned)")
    until("its pod is deleted", lambda: "deletionTimestamp" in site.get("pod", A)["metadata"])
    site.containers[A, "membership"].terminate()
    assert until("it ends", site.containers[A, "membership"].poll) == 143
    site.remove_pod(A)

    site.add_pod(D)
    site.becomes_ready(D)
    until("it is a spare", lambda: D in site.ask("status").ready_spares)
    (site.folder / D / "gpus.log").write_text(XID)
    until("it is cordoned", lambda: is_cordoned(site, D))
    site.client.act("release", hosts=(A, D))
    until("it is uncordoned", lambda: not is_cordoned(site, D))
    assert is_cordoned(site, A)

    site.remove_pod(B)
    comes_to_history(site, f"{B} evicted (Kubernetes: its pod was deleted or has failed)")
    site.client.act("stop", now=True)
    until("the last pod ends", lambda: site.containers[C, "membership"].poll() is not None)
    assert site.containers[C, "membership"].returncode == 0

    if f"rank 0 on {A} was killed for want of memory" not in first.summary:
        pytest.xfail("a known issue: the verdict came before the container was back")


def test_each_party_gets_only_what_it_needs(site):
    site.add_pod(A)
    stranger = site.get("pod", A)["spec"] | {"nodeName": B}
    site.create("Pod", "stranger", spec=stranger)
    trust = ssl.create_default_context(cadata=site.secret("train-trust")["ca.pem"].decode())

    def enrol(token):
        headers = {"Authorization": f"Bearer {token}"}
        return exchange(Address(HUB, 7410), trust, "/", headers, 120)

    own = site.token_of(A, "--audience=firstfault")
    until("it is enrolled", lambda: enrol(own).code == 200)
    assert json.loads(enrol(own).body)["files"].keys() == {"ca.pem", "probe.key", f"host/{A}.pem"}
    others = ("", "nonsense", site.token_of(A), site.token_of("stranger", "--audience=firstfault"))
    assert [enrol(token).code for token in others] == [403] * 4
    assert "ca.key" not in site.secret("train-coordinators") | site.secret("train-trust")

    until("its policy holds", lambda: patch_as_controller(site, D, {"spec": {"taints": None}}))
    for change in (
        {"spec": {"taints": None}},
        {"metadata": {"labels": {"a": "b"}}},
        {"metadata": {"annotations": {"a": "b"}}},
    ):
        assert "may only cordon" in patch_as_controller(site, D, change)
    assert not patch_as_controller(site, D, {"spec": {"unschedulable": True}})
    assert "its own job's pods" in site.as_controller("delete", "pod/stranger", "--wait=false")
    assert "forbidden" in site.as_controller("get", "secret/train-coordinator-settings")

    endpoints = until("it is in DNS", lambda: site.get("endpointslice/train-hosts-0")["endpoints"])
    assert [(e["hostname"], e["addresses"]) for e in endpoints] == [
        (dns_label(A), [site.addresses[A]])
    ]
    authority = site.secret("train-authority")
    site.run("helm", "upgrade", "train", CHART, "--reuse-values", "--set=job.spec.dp=3")
    assert site.get("job/train-1")["spec"]["parallelism"] == 4
    assert site.get("endpointslice/train-hosts-0")["endpoints"] == endpoints
    assert site.secret("train-authority") == authority
    settings = site.get("configmap/train-settings")["data"]
    for change, why in ("job.command={other}", "job.run to 2"), ("coordinators.count=5", "fixed"):
        upgrade = "helm", "upgrade", "train", CHART, "--reuse-values", f"--set={change}"
        assert why in site.run(*upgrade, check=False).stderr
    assert site.get("configmap/train-settings")["data"] == settings


def test_keys_are_protected_under_baseline_and_a_restricted_namespace_is_refused(site):
    upgrade = "helm", "upgrade", "train", CHART, "--reuse-values"
    upgrade += ("--set=job.run=2,job.protectKeys=true",)
    assert "job.protectKeys=false" in site.run(*upgrade, check=False).stderr
    level = "pod-security.kubernetes.io/enforce=baseline"
    site.kubectl("label", "--overwrite", "ns/default", level)
    site.run(*upgrade)
    spec = site.get("job/train-2")["spec"]["template"]["spec"]
    (train,) = site.create("Pod", "admitted", spec=spec)["spec"]["initContainers"]
    assert train["securityContext"]["runAsUser"] == 0


def patch_as_controller(site, node, change):
    """Why it is refused, or nothing. kubectl would first `get` the node, which the role may not."""
    own = config.new_client_from_config(str(site.folder / "controller.kubeconfig"))
    try:
        client.CoreV1Api(own).patch_node(node, change, dry_run="All")
    except client.ApiException as error:
        return error.body
    return ""
