"""The chart, unchanged, under real kubelets. The project's tests/kube/cluster.py starts them.

It needs root, etcd, and the programs that `make kube-shell` fetches into .venv/kube. KUBE may name
another such folder.
"""

import json
import os
import shutil
import subprocess
import sys
import time
import traceback
from pathlib import Path

import psutil

CONTROL = "--control" in sys.argv
REPO = Path(os.environ.get("REPO", ".")).resolve()
INSIDE = "FIRSTFAULT_TEST_KUBELETS"
CHART = str(REPO / "deploy/helm/firstfault")
XID = "NVRM: Xid (PCI:0000:3b:00): 79, pid=0, GPU has fallen off the bus.\n"

ELASTIC = """
import os, time, torch, firstfault.torch
torch.set_num_threads(1)
torch.manual_seed(0)
open("/shared/starts", "a").write(f"{os.environ['RANK']} {os.environ['NODE_NAME']}\\n")
job = firstfault.torch.join("/shared/checkpoints", checkpoint_steps=1000)
model = torch.nn.Linear(8, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=1e-3)
job.track(model, optimizer)
for step in job.steps(10**6):
    with step:
        data = torch.randn(16, 9, generator=torch.Generator().manual_seed(step.batch))
        (model(data[:, 1:]) - data[:, :1]).square().mean().backward()
        time.sleep(0.5)
    if step.committed:
        open("/shared/steps", "a").write(f"{job.step} {job.batches} {os.environ['NODE_NAME']}\\n")
"""
UNCHANGED = """
import itertools, os, time, torch, torch.distributed as dist
open("/shared/starts", "a").write(f"{os.environ['RANK']} {os.environ['NODE_NAME']}\\n")
open("/tmp/pid", "w").write(str(os.getpid()))
dist.init_process_group("gloo")
for step in itertools.count(1):
    dist.all_reduce(torch.ones(4))
    time.sleep(0.5)
    open("/shared/steps", "a").write(f"{step} {step} {os.environ['NODE_NAME']}\\n")
"""


class SetUpFailed(Exception):
    pass


def until(test, seconds):
    deadline = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < deadline:
        time.sleep(1)
    return found


def need(what, test, seconds=240):
    if not (found := until(test, seconds)):
        raise SetUpFailed(f"never saw: {what}")
    print(time.strftime("%T"), "saw:", what, flush=True)
    return found


def call(*command, given=None, check=False):
    done = subprocess.run(list(map(str, command)), input=given, capture_output=True, text=True)
    if check and done.returncode:
        raise SetUpFailed(f"{command}: {done.stdout}{done.stderr}")
    return done


def kubectl(*arguments, given=None):
    return call("kubectl", *arguments, given=given, check=True).stdout


def power_off(node):
    """Its network goes first, and then every process of its namespaces."""
    call("ip", "link", "set", f"node{int(node[3]) + 1}", "down", check=True)
    for process in psutil.process_iter(["cmdline"]):
        words = process.info["cmdline"] or []
        if words[:1] == ["sh"] and words[1].endswith("/node.sh") and node in words:
            process.kill()


class Release:
    def __init__(self):
        self.shared = Path(os.environ["SHARED"])

    def install(self, script, *values):
        (self.shared / "train.py").write_text(script)
        call(
            "helm", "install", "train", CHART, f"--values={REPO}/tests/kube/values.yaml",
            "--set=coordinators.count=1", "--set=job.command={python,/shared/train.py}",
            *(f"--set={each}" for each in values), check=True,
        )  # fmt: skip

    def upgrade(self, *values):
        sets = (f"--set={each}" for each in values)
        call("helm", "upgrade", "train", CHART, "--reuse-values", *sets, check=True)

    def firstfault(self, *arguments):
        return call("kubectl", "exec", "deploy/train-controller", "--", "firstfault", *arguments)

    def read(self, *arguments):
        text = until(lambda: self.firstfault(*arguments, "--json").stdout, 120)
        if not text:
            raise SetUpFailed(f"no answer to {arguments}")
        return json.loads(text)

    def pods(self, phases=("Running",)):
        listed = kubectl("get", "pods", "-ojson", "--selector=app.kubernetes.io/component=job")
        found = (pod for pod in json.loads(listed)["items"] if pod["status"]["phase"] in phases)
        return {pod["spec"].get("nodeName"): pod["metadata"]["name"] for pod in found}

    def ready(self):
        listed = kubectl("get", "pods", "-ojson", "--selector=app.kubernetes.io/component=job")
        return {
            pod["spec"]["nodeName"]
            for pod in json.loads(listed)["items"]
            if "deletionTimestamp" not in pod["metadata"]
            and any(
                (c["type"], c["status"]) == ("Ready", "True")
                for c in pod["status"].get("conditions", ())
            )
        }

    def hosts(self):
        return {row["host"]: row for row in self.read("hosts")}

    def holder(self, place):
        return next(host for host, row in self.hosts().items() if row["place"] == place)

    def lines(self, name):
        path = self.shared / name
        return [line.split() for line in path.read_text().splitlines()] if path.exists() else []

    def trains(self, steps=10, seconds=240):
        before = len(self.lines("steps"))
        return until(lambda: len(self.lines("steps")) >= before + steps, seconds)

    def named(self):
        return [(each["hosts"], each["claim"]) for each in self.read("incidents")]

    def is_cordoned(self, node):
        return json.loads(kubectl("get", "node", node, "-ojson"))["spec"].get(
            "unschedulable", False
        )

    def tell(self):
        for words in (("status",), ("hosts",), ("history", "-n", "60")):
            done = self.firstfault(*words)
            print(done.stdout, done.stderr)
        print(call("kubectl", "get", "jobs,pods,nodes", "-owide").stdout)
        print(call("kubectl", "logs", "deploy/train-controller", "--tail=25").stdout, flush=True)


def main(show, nodes):
    """`show` takes a Release, and returns whether the bug showed, and what it saw."""
    if INSIDE not in os.environ:
        tools = Path(os.environ.get("KUBE", REPO / ".venv/kube"))
        parts = ("node/bin", "node/usr/bin", "node/usr/lib/cni", "server/bin", "helm/bin")
        os.environ["PATH"] += "".join(f":{tools / part}" for part in parts)
        if lacking := [
            p for p in ("etcd", "helm", "kube-apiserver", "containerd") if not shutil.which(p)
        ]:
            print(f"set-up failed: no {lacking[0]}; see `make kube-shell`, or set KUBE")
            sys.exit(2)
        # The cluster's own failure exits 1 too, so the script passes its result as 10 + status.
        command = [sys.executable, "-m", "tests.kube.cluster", str(nodes), sys.executable]
        command += [str(Path(sys.argv[0]).resolve()), *sys.argv[1:]]
        status = subprocess.call(command, cwd=REPO, env=os.environ | {"REPO": str(REPO)})
        sys.exit(status - 10 if status in (10, 11) else 2)
    release = Release()
    try:
        showed, seen = show(release)
        code = int(bool(showed))
    except Exception as error:
        traceback.print_exc()
        code, seen = 2, f"set-up failed: {error}"
    release.tell()
    print(seen)
    sys.exit(10 + code)
