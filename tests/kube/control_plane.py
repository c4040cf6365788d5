"""A real etcd and API server, with RBAC, and the clients that a user would point at them."""

import json
import os
import secrets
import subprocess
import time
from pathlib import Path

from firstfault.wire.credentials import write_credentials

CHART = str(Path(__file__).parents[2] / "deploy/helm/firstfault")
VALUES = f"--values={Path(__file__).with_name('values.yaml')}"
HUB = "192.0.2.1"  # also the Service `kubernetes`, which so needs no proxy
PATIENCE_S = 300


def until(what, find, within_s=PATIENCE_S):
    deadline = time.monotonic() + within_s
    while not (found := find()):
        assert time.monotonic() < deadline, f"waited {within_s} s in vain until {what}"
        time.sleep(0.5)
    return found


class ControlPlane:
    def __init__(self, folder):
        """Start it only in a network of its own."""
        self.folder = folder
        self.kubeconfig, self.authority = folder / "kubeconfig", folder / "pki/ca.pem"
        self.key = folder / "pki/coordinator/api.pem"
        self._processes = []

    def start(self):
        folder, token = self.folder, secrets.token_hex(16)
        write_credentials(folder / "pki", {"api": HUB}, ())
        (folder / "tokens.csv").write_text(f"{token},admin,1,system:masters\n")
        self.write_kubeconfig(self.kubeconfig, token)
        clients, peers = (f"http://127.0.0.1:{port}" for port in (2379, 2380))
        self.spawn(
            "etcd", "etcd", f"--data-dir={folder}/etcd", f"--listen-client-urls={clients}",
            f"--advertise-client-urls={clients}", f"--listen-peer-urls={peers}", "--unsafe-no-fsync",
        )  # fmt: skip
        self.spawn(
            "api-server", "kube-apiserver", f"--etcd-servers={clients}", "--allow-privileged",
            f"--bind-address={HUB}", f"--advertise-address={HUB}",
            "--secure-port=443", "--endpoint-reconciler-type=none",
            "--watch-cache=false",  # which an etcd before 3.4.31 cannot keep fresh
            f"--tls-cert-file={self.key}", f"--tls-private-key-file={self.key}",
            f"--token-auth-file={folder}/tokens.csv", "--authorization-mode=RBAC",
            f"--service-account-key-file={self.key}", "--service-account-issuer=https://test.invalid",
            f"--service-account-signing-key-file={self.key}",
            "--service-cluster-ip-range=192.0.2.0/28", "--kubelet-preferred-address-types=InternalIP",
        )  # fmt: skip
        until("the API server is ready", lambda: self.kubectl("get", "--raw=/readyz", check=False))
        until("it has a namespace", lambda: self.kubectl("get", "ns/default", check=False))

    def close(self):
        for process in reversed(self._processes):
            process.kill()
            process.wait()

    def write_kubeconfig(self, path, token):
        server = f"https://{HUB}:443"
        cluster = {"server": server, "certificate-authority": str(self.authority)}
        parts = {
            "cluster": cluster,
            "user": {"token": token},
            "context": {"cluster": "c", "user": "c"},
        }
        lists = {f"{kind}s": [{"name": "c", kind: part}] for kind, part in parts.items()}
        path.write_text(
            json.dumps({"apiVersion": "v1", "kind": "Config", "current-context": "c"} | lists)
        )

    def spawn(self, name, *command, **env):
        with (self.folder / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.env | env
            )
        self._processes.append(process)
        return process

    @property
    def env(self):
        """No client may find any cluster but this one."""
        theirs = ("KUBE", "HELM_", "ETCD_")
        kept = {k: v for k, v in os.environ.items() if not k.startswith(theirs)}
        kept = {k: v for k, v in kept.items() if not k.lower().endswith("_proxy")}
        return kept | {"KUBECONFIG": str(self.kubeconfig), "HOME": str(self.folder)}

    def run(self, *command, given=None, check=True):
        done = subprocess.run(command, input=given, capture_output=True, text=True, env=self.env)
        assert not (check and done.returncode), f"{command}: {done.stdout}{done.stderr}"
        return done

    def kubectl(self, *arguments, **options):
        return self.run("kubectl", *arguments, **options).stdout

    def get(self, *arguments):
        return json.loads(self.kubectl("get", "--output=json", *arguments))

    def create(self, kind, name, **fields):
        metadata = {"name": name} | fields.pop("metadata", {})
        body = {"apiVersion": "v1", "kind": kind, "metadata": metadata, **fields}
        return json.loads(self.kubectl("create", "-f-", "--output=json", given=json.dumps(body)))
