"""A PyTorch job on the chart, under real kubelets, worked as docs/kubernetes.md says.

`make test-kubernetes` runs these inside cluster.py. They share one release, and go in order.
"""

import json
import os
import re
import shutil
from pathlib import Path

import psutil
import pytest

from tests.kube.cluster import FOLDER, ROOT
from tests.kube.control_plane import CHART, VALUES, ControlPlane, until

pytestmark = pytest.mark.skipif(FOLDER not in os.environ, reason="run `make test-kubernetes`")

XID = "NVRM: Xid (PCI:0000:3b:00): 79, pid={}, name=python, GPU has fallen off the bus."
KEYS = "/run/firstfault/credentials"


def inner_pid(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return status.partition("NSpid:")[2].splitlines()[0].split()[-1]


class Release(ControlPlane):
    def firstfault(self, *arguments, check=True):
        command = ("exec", "deploy/train-controller", "--", "firstfault", *arguments)
        return self.kubectl(*command, check=check)

    def read(self, *command):
        text = until("it answers", lambda: self.firstfault(*command, "--json", check=False))
        return json.loads(text)

    def upgrade(self, *values):
        self.run("helm", "upgrade", "train", CHART, "--reuse-values", f"--set={','.join(values)}")
        self.kubectl("rollout", "status", "deploy/train-controller")

    def pods(self):
        found = self.get("pods", "--selector=app.kubernetes.io/component=job")["items"]
        running = (pod for pod in found if pod["status"]["phase"] == "Running")
        return {pod["spec"]["nodeName"]: pod for pod in running}

    def pod_on(self, node):
        return self.pods()[node]["metadata"]["name"]

    def holder(self, place):
        return next(row["host"] for row in self.read("hosts") if row["place"] == place)

    def process(self, node, *ending):
        """The innermost of that node's whose command has these words."""
        found = [
            each
            for each in psutil.process_iter(["cmdline", "environ"])
            if (each.info["environ"] or {}).get("NODE_NAME") == node
            and set(ending) <= set(each.info["cmdline"] or ())
        ]
        return max(found, key=lambda each: len(each.parents()), default=None)

    def is_well(self, without=None, replicas=3):
        """Waits until all replicas, the standby too, take steps, and the Job has brought a spare again."""

        def whole():
            status, rows = self.read("status"), self.read("hosts")
            used = {row["host"] for row in rows if row["standing"] in ("holding", "spare")}
            trains = (status["condition"], status["training"]) == ("training", replicas)
            is_settled = used == self.pods().keys() and len(used) == replicas + 1
            if trains and is_settled and status["ready_spares"] and without not in used:
                return status["step"]

        step = until("the job is whole", whole)
        until("it trains on", lambda: (whole() or 0) > step + 2)

    def named(self):
        return [(each["hosts"], each["claim"]) for each in self.read("incidents")]

    def history(self):
        return "\n".join(row["text"] for row in self.read("history", "-n", "10000"))

    def short_steps(self):
        lines = (self.folder / "shared/batches").read_text().splitlines()
        used = dict(map(int, line.split()) for line in lines)
        return [step for step in used if step - 1 in used and used[step] - used[step - 1] != 2]

    def job_has(self, name, condition):
        self.kubectl("wait", f"--for=condition={condition}", f"job/{name}", "--timeout=600s")


@pytest.fixture(scope="module")
def release():
    release = Release(Path(os.environ[FOLDER]))
    shutil.copy(Path(__file__).with_name("trainee.py"), release.folder / "shared")
    release.kubectl("label", "ns/default", "pod-security.kubernetes.io/enforce=baseline")
    path = "--set=job.env[0].name=PYTHONPATH,job.env[0].value=/shared"
    release.run("helm", "install", "train", CHART, VALUES, "--set=job.spec.standby=1", path)
    release.is_well()
    return release


@pytest.fixture(autouse=True)
def _tell(release):
    yield
    print(release.firstfault("status", check=False), release.kubectl("get", "pods", "-o", "wide"))
    print(release.kubectl("logs", "deploy/train-controller", "--tail=40", check=False))
    print(release.firstfault("history", "-n", "60", check=False))


def test_a_pod_has_one_gpu_for_each_rank_and_shows_their_output(release):
    pod = release.pods()[release.holder(0)]
    assert pod["spec"]["initContainers"][0]["resources"]["limits"] == {"nvidia.com/gpu": "1"}
    assert "[rank0]: this is the first version" in release.kubectl("logs", pod["metadata"]["name"])


def test_a_script_cannot_read_its_hosts_key_or_give_the_agent_code(release):
    pod = release.pod_on(node := release.holder(0))
    assert "PRIVATE KEY" in release.kubectl("exec", pod, "--", "cat", f"{KEYS}/host/{node}.pem")
    seen = json.loads(re.search(r"it may use (.*)", release.kubectl("logs", pod))[1])
    assert seen == {"user": [1000, 1000], "capabilities": 0, "reads": [], "writes": []}
    rank = release.process(node, "/shared/trainee.py").environ()
    agent = release.process(node, "firstfault.integrations.kubernetes", "agent").environ()
    assert "/shared" in rank["PYTHONPATH"].split(":") and "PYTHONPATH" not in agent


def test_root_still_sees_what_a_rank_waits_on(release):
    pod = release.pod_on(node := release.holder(0))
    pid = inner_pid(release.process(node, "/shared/trainee.py"))
    read = f"from firstfault.agent.shell.waits import *; print(WaitReader({pid}).read().stack)"
    command = ("exec", pod, "--", "python3", "-c", read)
    until("it has the stack", lambda: "trainee.py" in release.kubectl(*command))


def test_a_cordon_moves_the_work_and_frees_the_node(release):
    release.kubectl("cordon", node := release.holder(0))
    release.is_well(without=node)
    assert f"{node} evicted (Kubernetes: its node is cordoned" in release.history()
    assert not release.named() and not release.short_steps()
    release.kubectl("uncordon", node)


def test_a_drained_pod_trains_until_its_work_has_moved(release):
    release.kubectl("drain", node := release.holder(1), "--delete-emptydir-data")
    release.is_well(without=node)
    assert "was deleted" not in release.history()
    assert not release.named() and not release.short_steps()
    release.kubectl("uncordon", node)


def test_a_deleted_pod_comes_back_to_its_node_with_another_address(release):
    node, before = release.holder(0), release.pods()
    free = {each["metadata"]["name"] for each in release.get("nodes")["items"]} - before.keys()
    release.kubectl("cordon", *free)
    release.kubectl("delete", "pod", release.pod_on(node))
    release.is_well()
    assert f"{node} evicted (Kubernetes: its pod is being deleted" in release.history()
    assert release.pods()[node]["status"]["podIP"] != before[node]["status"]["podIP"]
    release.firstfault("evict", other := release.holder(0), "--yes")
    release.firstfault("release", other)
    release.is_well()
    assert release.holder(0) == node
    assert not release.named() and not release.short_steps()
    release.kubectl("uncordon", *free)


def test_a_pod_that_is_deleted_by_force_calls_no_node_broken(release):
    release.kubectl("delete", "pod", "--force", release.pod_on(node := release.holder(1)))
    gone = f"{node} evicted (Kubernetes: its pod was deleted"
    until("the ledger says so", lambda: gone in release.history())
    release.is_well()
    assert release.named() in ([], [([node], "origin")])


def test_a_crashing_agent_is_not_ready_and_its_rank_trains_on(release):
    node = release.holder(0)
    rank = release.process(node, "/shared/trainee.py")

    def crash():
        if agent := release.process(node, "firstfault.integrations.kubernetes", "agent"):
            agent.kill()
        return not release.pods()[node]["status"]["initContainerStatuses"][0]["ready"]

    until("it is not ready", crash)
    release.kubectl("wait", "--for=condition=Ready", f"pod/{release.pod_on(node)}", "--timeout=5m")
    release.is_well()
    assert rank.is_running()


def test_a_container_that_is_killed_whole_names_its_node(release):
    """As cgroup v2 does at an OOM kill. These nodes have no cgroups, so the reason differs."""
    node, before = release.holder(1), release.named()
    pod = release.pod_on(node)
    release.process(node, "firstfault.integrations.kubernetes", "train").kill()
    until("there is a verdict", lambda: release.named() != before)
    release.is_well()
    assert release.named() == [*before, ([node], "origin")]
    assert release.pod_on(node) == pod


def test_a_lost_gpu_cordons_its_node_until_it_is_released(release):
    node = release.holder(0)
    rank = release.process(node, "/shared/trainee.py")
    log = ("exec", "--stdin", release.pod_on(node), "--", "tee", "-a", "/tmp/gpus.log")
    release.kubectl(*log, given=XID.format(inner_pid(rank)) + "\n")
    release.is_well(without=node)
    assert release.named()[-1] == ([node], "fault")
    assert release.get("node", node)["spec"]["unschedulable"]
    release.firstfault("release", node)
    until("it is uncordoned", lambda: "unschedulable" not in release.get("node", node)["spec"])


def test_the_authority_changes_while_the_job_trains(release):
    epoch = release.read("status")["epoch"]
    pods = [*map(release.pod_on, release.pods()), *(f"train-coordinator-{n}" for n in range(3))]

    def held(pod):
        """Its authorities and its own certificates."""
        files = "cd /run/firstfault/credentials && cat ca.pem */*.pem"
        return release.kubectl("exec", pod, "--", "sh", "-c", files)

    for step in ("trust", "issue", "drop"):
        before = {pod: held(pod) for pod in pods}
        release.upgrade(f"rotate={step}")
        until("all have it", lambda before=before: all(held(pod) != before[pod] for pod in pods))
        until(
            "`status` agrees",
            lambda: "credentials" not in release.firstfault("status", check=False),
        )
    assert release.read("status")["epoch"] == epoch
    release.kubectl("delete", "pod", "train-coordinator-0", release.pod_on(release.holder(0)))
    release.is_well()


def test_it_grows_and_shrinks(release):
    named = release.named()
    release.upgrade("job.spec.dp=3")
    until("the new pod is a spare", lambda: len(release.read("status")["ready_spares"]) == 2)
    release.firstfault("resize", "3", "--yes")
    release.is_well(replicas=4)
    release.firstfault("resize", "2", "--yes")
    release.upgrade("job.spec.dp=2")
    release.is_well()
    assert release.named() == named


def test_a_rollback(release):
    step = release.read("status")["checkpoints"][0]
    release.firstfault("rollback", str(step), "--yes")
    release.is_well()
    assert f"back to step {step}" in release.history()


def test_a_suspended_job_saves_and_resumes(release):
    named, step = release.named(), release.read("status")["step"]
    release.kubectl("patch", "job/train-1", "--patch", '{"spec": {"suspend": true}}')
    until("its pods have gone", lambda: not release.pods())
    assert release.read("status")["checkpoint_step"] >= step
    release.kubectl("patch", "job/train-1", "--patch", '{"spec": {"suspend": false}}')
    release.is_well()
    assert release.named() == named and release.read("status")["step"] > step


def test_the_next_run_goes_on_from_the_last_step(release):
    named, step = release.named(), release.read("status")["step"]
    release.upgrade("job.run=2")
    until("it has begun", lambda: release.read("status")["job"].startswith("train-2."))
    release.is_well()
    assert release.named() == named and release.read("status")["checkpoint_step"] >= step
    assert release.process(release.holder(0), "/shared/trainee.py")


def test_a_stopped_job_is_complete_and_holds_no_gpu(release):
    release.firstfault("stop", "--yes")
    release.job_has("train-2", "Complete")
    assert not release.pods()


def test_a_failed_job_fails_and_holds_no_gpu(release):
    script = release.folder / "shared/trainee.py"
    script.write_text(script.read_text().replace("Linear(8, 1)", "Linear(9, 1)"))
    release.upgrade("job.run=3")
    release.job_has("train-3", "Failed")
    until("its pods have gone", lambda: not release.pods())
    assert release.read("status")["failure"]


def runs(release, number, example, arguments, *values):
    command = ",".join(["python", str(ROOT / "examples" / example), *arguments.split()])
    release.upgrade(f"job.run={number}", f"job.command={{{command}}}", *values)

    def trains():
        status = release.read("status")
        return status["job"].startswith(f"train-{number}.") and status["condition"] == "training"

    until("it trains", trains)


def test_with_no_spare_a_deleted_pods_work_moves_to_its_replacement(release):
    arguments = "--checkpoints=/shared/other --steps=1000000 --pause=0.5"
    shape = "job.spec.standby=0,job.spec.tp=2,job.spec.ranks_per_host=2"
    runs(release, 4, "train.py", arguments, "job.spares=0", shape)
    named = release.named()
    release.kubectl("delete", "pod", release.pod_on(node := release.holder(0)))
    assert release.holder(0) != node and release.named() == named
    until("it trains again", lambda: release.read("status")["training"] == 2)


def test_an_unchanged_script_on_the_hosts_network_restarts_for_a_deleted_pod(release):
    release.kubectl("label", "ns/default", "pod-security.kubernetes.io/enforce-")
    runs(
        release, 5, "unchanged_pipeline.py", "--stages=2 --steps=1000000", "job.hostNetwork=true",
        "job.spec.elastic=false,job.spec.tp=1,job.spec.ranks_per_host=1,job.spares=0",
        "job.policy.max_full_restarts=3,job.env[0].name=GLOO_SOCKET_IFNAME,job.env[0].value=eth0",
    )  # fmt: skip
    named = release.named()
    release.kubectl("delete", "pod", release.pod_on(node := release.holder(0)))
    until("it trains again", lambda: release.read("status")["condition"] == "training")
    assert release.holder(0) != node and release.named() == named
