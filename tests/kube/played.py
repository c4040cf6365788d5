"""The chart on a real API server, under its own roles, with its programs as plain processes.

There is no scheduler or kubelet. `Played` makes each pod from the Job's template, gives it its files
and its token, and reports its status. Only addresses and folders differ from the chart's.
"""

import ctypes
import json
import shutil
import subprocess
import sys
import tomllib
from base64 import b64decode
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import pytest

from firstfault.agent.shell.setup import Paths
from firstfault.config.cluster import load_config
from firstfault.config.writing import dump_toml
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.errors import Unreachable
from firstfault.coordinator.api.transport import exchange
from firstfault.integrations.kubernetes.settings import write_files
from firstfault.wire.peers import Address
from tests.kube.control_plane import CHART, HUB, VALUES, ControlPlane, until
from tests.site.networks import CLONE_NEWNET


@contextmanager
def own_network():
    """For this thread and all that it starts. An EndpointSlice refuses loopback's addresses."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as before:
        if libc.unshare(CLONE_NEWNET):
            pytest.skip("needs root, for a network of its own")
        try:
            for line in ("link set lo up", f"address add {HUB}/24 dev lo"):
                subprocess.run(["ip", *line.split()], check=True)
            yield
        finally:
            assert not libc.setns(before.fileno(), CLONE_NEWNET)


class Played(ControlPlane):
    def __init__(self, folder, nodes):
        super().__init__(folder)
        self.addresses = {node: f"192.0.2.{16 + number}" for number, node in enumerate(nodes)}
        self.containers = {}  # by node and name

    def install(self):
        self.start()
        for node, address in self.addresses.items():
            self.run("ip", "address", "add", address, "dev", "lo")
            self.create("Node", node)
        self.create("ServiceAccount", "default")
        self.kubectl("label", "ns/default", "pod-security.kubernetes.io/enforce=restricted")
        command = [
            sys.executable,
            "-P",
            str(Path(__file__).with_name("trainee.py")),
            str(self.folder),
        ]
        self.run(
            "helm", "install", "train", CHART, VALUES, "--set=coordinators.count=1,dnsCacheSeconds=0",
            "--set=job.protectKeys=false", f"--set-json=job.command={json.dumps(command)}",
        )  # fmt: skip
        token = self.kubectl("create", "token", "train-controller")
        self.write_kubeconfig(self.folder / "controller.kubeconfig", token.strip())
        for right in (("list", "nodes"), ("patch", "secret/train-trust")):
            until("it has its roles", lambda r=right: not self.as_controller("auth", "can-i", *r))
        self.start_controller()
        self._start_coordinator()

    def close(self):
        while found := self.processes():
            for process in found:
                with suppress(psutil.NoSuchProcess):
                    process.kill()
        super().close()
        for node in self.addresses:
            if (path := self.folder / node / "firstfault.toml").exists():
                shutil.rmtree(Paths.of(load_config(path), node).run, ignore_errors=True)

    def as_controller(self, *arguments):
        """Why the API server refuses that, or nothing."""
        own = f"--kubeconfig={self.folder}/controller.kubeconfig"
        done = self.run("kubectl", own, *arguments, check=False)
        return done.stdout + done.stderr if done.returncode else ""

    def start_controller(self):
        self._give_settings("controller")
        pod = self.get("deploy/train-controller")["spec"]["template"]["spec"]
        own = f"{self.folder}/controller.kubeconfig"
        self._run("controller", pod["containers"][0], KUBECONFIG=own)

    def _start_coordinator(self):
        until("the Secrets are filled", lambda: self.secret("train-trust"))
        pod = self.get("statefulset/train-coordinator")["spec"]["template"]["spec"]
        (mount,) = [each["secret"] for each in pod["volumes"] if each["name"] == "credentials"]
        data, folder = self.secret(mount["secretName"]), self.folder / "c0/run/credentials"
        write_files(folder, {item["path"]: data[item["key"]] for item in mount["items"]})
        text = self.secret("train-coordinator-settings")["firstfault.toml"].decode()
        self._give_settings("c0", text)
        self._run("c0", {"name": "c0", "command": ["python3", "-m", "firstfault", "coordinator"]})
        token = (folder / "tokens/operator.token").read_text().strip()
        self.client = Client([HUB], folder, token)

    def secret(self, name):
        return {
            key: b64decode(text) for key, text in self.get("secret", name).get("data", {}).items()
        }

    def _give_settings(self, name, text=None):
        given = self.get("configmap/train-settings")["data"]
        tables = tomllib.loads(text or given["firstfault.toml"])
        tables["credentials"], tables["network"]["addresses"] = "run/credentials", self.addresses
        tables["coordinator"][0] |= {"host": HUB, "data": "data"}
        tables["agent"] |= {"data": "data", "logs": ["gpus.log"]}
        settings = json.loads(given["kubernetes.json"]) | {"controller": HUB}
        texts = {"firstfault.toml": dump_toml(tables), "kubernetes.json": json.dumps(settings)}
        write_files(self.folder / name, {file: text.encode() for file, text in texts.items()})

    def _run(self, node, container, **env):
        own, name = self.folder / node, container["name"]
        self.containers[node, name] = self.spawn(
            f"{node}-{name}", sys.executable, *container["command"][1:], **env, NODE_NAME=node,
            POD_IP=self.addresses.get(node, HUB), FIRSTFAULT_CONFIG=f"{own}/firstfault.toml",
            CONTAINER=f"{own}/{name}", GLOO_SOCKET_IFNAME="lo",
        )  # fmt: skip

    def processes(self, container=""):
        """Those that this site started, which are found by a mark."""
        psutil.process_iter.cache_clear()
        marks = ((p, p.info["environ"] or {}) for p in psutil.process_iter(["environ"]))
        return [
            p
            for p, env in marks
            if env.get("CONTAINER", "").startswith(f"{self.folder}/{container}")
        ]

    def agent(self, node):
        with suppress(psutil.NoSuchProcess):
            children = psutil.Process(self.containers[node, "train"].pid).children()
            return next((each for each in children if "agent" in each.cmdline()), None)

    def add_pod(self, node):
        """It is named as its node is."""
        template = self.get("job/train-1")["spec"]["template"]
        spec = template["spec"] | {"nodeName": node}
        self.create("Pod", node, metadata=template["metadata"], spec=spec)
        self.report("pod", node, phase="Running", podIP=self.addresses[node])
        self._give_settings(node)
        (self.folder / node / "run").mkdir()
        token = self.token_of(node, "--audience=firstfault").encode()
        write_files(
            self.folder / node, self.secret("train-trust") | {"token": token, "gpus.log": b""}
        )
        for container in spec["initContainers"] + spec["containers"]:
            self._run(node, container)

    def token_of(self, pod, *options):
        bound = ("--bound-object-kind=Pod", f"--bound-object-name={pod}")
        return self.kubectl("create", "token", "default", *bound, *options).strip()

    def passes_its_probe(self, node):
        return exchange(Address(self.addresses[node], 7411), None, "/", {}, 10).code == 200

    def becomes_ready(self, node):
        until(f"{node} passes its probe", lambda: self.passes_its_probe(node))
        self.report("pod", node, conditions=[{"type": "Ready", "status": "True"}])

    def kill(self, node, container=""):
        """All at once, as the kernel does, so that none sees another's end."""
        stopped = set()
        while fresh := set(self.processes(f"{node}/{container}")) - stopped:
            for process in fresh:
                with suppress(psutil.NoSuchProcess):
                    process.suspend()
            stopped |= fresh
        # Children first. A stopped group that loses its parent is woken, with SIGHUP.
        for process in sorted(stopped, key=_depth, reverse=True):
            with suppress(psutil.NoSuchProcess):
                process.kill()
        until("they have gone", lambda: not self.processes(f"{node}/{container}"))

    def restart(self, node, reason):
        (train,) = self.get("pod", node)["spec"]["initContainers"]
        last = {"terminated": {"exitCode": 137, "reason": reason}}
        status = {"name": "train", "restartCount": 1, "lastState": last}
        self.report("pod", node, initContainerStatuses=[status])
        self._run(node, train)

    def remove_pod(self, node):
        self.kubectl("delete", "pod", node, "--force")
        self.kill(node)

    def report(self, kind, name, **status):
        self.kubectl(
            "patch", kind, name, "--subresource=status", "-p", json.dumps({"status": status})
        )

    def ask(self, question, *arguments):
        def answer():
            with suppress(Unreachable):
                return [getattr(self.client, question)(*arguments)]

        return until("the coordinator answers", answer)[0]


def _depth(process):
    with suppress(psutil.NoSuchProcess):
        return len(process.parents())
    return 0
