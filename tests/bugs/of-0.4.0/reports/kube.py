"""The chart's controller and a coordinator, unchanged, beside a small stand-in for the API server.

The stand-in lists and watches nodes, pods and Jobs, keeps Secrets, and records deletions.
"""

import base64
import json
import os
import queue
import subprocess
import sys
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlparse

NODES = ["gpu0", "gpu1"]
CONFIG = """credentials = "run/credentials"
[[coordinator]]
name = "c0"
host = "127.0.0.1"
data = "data"
[network.addresses]
gpu0 = "127.0.0.10"
gpu1 = "127.0.0.11"
[agent]
command = ["python3", "train.py"]
"""
SETTINGS = {
    "namespace": "default", "release": "train", "job_name": "train-1", "listed": 2, "places": 2,
    "job": {"dp": 2, "ranks_per_host": 1, "elastic": True}, "command": ["python3", "train.py"],
    "controller": "127.0.0.1", "controller_port": 7410, "readiness_port": 7411, "slices": 1,
    "conditions": {}, "dns_cache_s": 0, "rotate": "",
}  # fmt: skip


def meta(name, **more):
    return {"name": name, "uid": f"{name}-0000-uid", "resourceVersion": "100", **more}


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def reply(self, body):
        data = json.dumps(body).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    def do_GET(self):
        site, url = self.server.site, urlparse(self.path)
        last = url.path.rpartition("/")[2]
        if "/secrets/" in url.path:
            return self.reply({"metadata": meta(last), "data": site.secrets.get(last, {})})
        if "watch=true" not in url.query.lower():
            site.lists.append(last)
            return self.reply({"metadata": {"resourceVersion": "100"}, "items": site.objects[last]})
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        while (event := site.events[last].get()) is not None:
            data = json.dumps(event).encode() + b"\n"
            self.wfile.write(b"%x\r\n%s\r\n" % (len(data), data))
        self.wfile.write(b"0\r\n\r\n")

    def do_PATCH(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        last = urlparse(self.path).path.rpartition("/")[2]
        if "/secrets/" in self.path:
            self.server.site.secrets[last] = {k: v for k, v in body["data"].items() if v}
        self.reply({"metadata": meta(last), "addressType": "IPv4", "endpoints": []})

    def do_DELETE(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        last = urlparse(self.path).path.rpartition("/")[2]
        self.server.site.deleted.append(last)
        self.reply({"metadata": meta(last)})


class Site:
    def __init__(self, taints=(), of_the_job=(), of_the_pods=()):
        labels = {"batch.kubernetes.io/controller-uid": "train-1-0000-uid"}
        ready = [{"type": "Ready", "status": "True"}]
        pods = [
            {
                "metadata": meta(f"train-1-{at}", labels=labels),
                "spec": {"nodeName": node, "tolerations": list(of_the_pods)},
                "status": {"phase": "Running", "podIP": f"127.0.0.{10 + at}", "conditions": ready},
            }
            for at, node in enumerate(NODES)
        ]
        template = {"spec": {"tolerations": list(of_the_job)}}
        self.objects = {
            "nodes": [{"metadata": meta(node), "spec": {"taints": list(taints)}} for node in NODES],
            "pods": pods,
            "jobs": [{"metadata": meta("train-1"), "spec": {"template": template}}],
        }
        self.events = {kind: queue.Queue() for kind in self.objects}
        self.secrets, self.deleted, self.lists, self.processes = {}, [], [], []

    def __enter__(self):
        self._scratch = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        self.folder = Path(self._scratch.name)
        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.site, server.handle_error = self, lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        parts = {
            "cluster": {"server": f"http://127.0.0.1:{server.server_port}"},
            "user": {"token": "none"},
            "context": {"cluster": "c", "user": "c"},
        }
        lists = {f"{kind}s": [{"name": "c", kind: part}] for kind, part in parts.items()}
        (self.folder / "kubeconfig").write_text(json.dumps({"current-context": "c"} | lists))
        self.controller = self._start(
            "controller", "firstfault.integrations.kubernetes", "controller"
        )
        if not self.until(lambda: self.secrets.get("train-trust"), 60):
            self.give_up("the controller filled no Secret")
        for key, text in self.secrets["train-coordinators"].items():
            path = self.folder / "c0/run/credentials" / key.replace("_", "/")
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(base64.b64decode(text))
            path.chmod(0o600)
        self._start("c0", "firstfault", "coordinator")
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        self._scratch.cleanup()

    def _start(self, name, *module):
        own = self.folder / name
        own.mkdir(exist_ok=True)
        (own / "firstfault.toml").write_text(CONFIG)
        (own / "kubernetes.json").write_text(json.dumps(SETTINGS))
        env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        env |= {"KUBECONFIG": f"{self.folder}/kubeconfig", "POD_IP": "127.0.0.1"}
        env |= {"FIRSTFAULT_CONFIG": f"{own}/firstfault.toml"}
        with (self.folder / f"{name}.log").open("w") as log:
            command = [sys.executable, "-m", *module]
            self.processes.append(subprocess.Popen(command, env=env, stdout=log, stderr=log))
        return self.processes[-1]

    @property
    def said(self):
        return (self.folder / "controller.log").read_text()

    def has_started(self):
        config = f"{self.folder}/c0/firstfault.toml"
        asked = subprocess.run(
            ["firstfault", "status", "--json", "-c", config], capture_output=True
        )
        return bool(asked.stdout) and json.loads(asked.stdout)["condition"] != "waiting"

    def until(self, find, within_s):
        deadline = time.monotonic() + within_s
        while not (found := find()) and time.monotonic() < deadline:
            time.sleep(0.5)
        return found

    def give_up(self, why):
        print(self.said[-1500:])
        print(f"set-up failed: {why}")
        self.__exit__()
        sys.exit(2)
