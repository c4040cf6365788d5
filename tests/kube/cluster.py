"""Kubernetes on one machine, with a kubelet and containerd for each node, pod networks and CoreDNS.

    python -m tests.kube.cluster NODES COMMAND...

runs the command with $KUBECONFIG set, and then ends everything. It needs root. See the Makefile.
The image is `firstfault.test/firstfault:1`, and the claim `shared` is the folder $SHARED.

All of it lives in namespaces of its own, and a node's root is nobody outside them, so it can change
no setting of the machine. That leaves containers without cgroups. No registry is needed: the image
is nearly empty, and every container is lent this machine's /usr, this Python and this clone.
"""

import hashlib
import io
import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.kube.control_plane import HUB, ControlPlane, until

ROOT = Path(__file__).parents[2]
IMAGE = "firstfault.test/firstfault:1"
FOLDER = "FIRSTFAULT_TEST_KUBELETS"  # set only inside the namespaces
NODES_ROOT = 200_000
OWN = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
PROGRAMS = ("containerd", "containerd-shim-runc-v2", "ctr", "runc", "kubelet")
PLUGINS = ("ptp", "host-local", "loopback")


def sh(line):
    subprocess.run(line.split(), check=True)


def tar_of(files, links=()):
    with tarfile.open(fileobj=(out := io.BytesIO()), mode="w") as tar:
        for name, data in files.items():
            info = tarfile.TarInfo(name)
            info.size, info.mode = len(data), 0o755
            tar.addfile(info, io.BytesIO(data))
        for name in links:
            info = tarfile.TarInfo(name)
            info.type, info.linkname = tarfile.SYMTYPE, f"usr/{name}"
            tar.addfile(info)
        info = tarfile.TarInfo("tmp")
        info.type, info.mode = tarfile.DIRTYPE, 0o1777
        tar.addfile(info)
    return out.getvalue()


def image():
    """Its own command is the pause container's."""
    layer = tar_of({"sleep": Path(shutil.which("busybox")).read_bytes()}, ("bin", "lib", "lib64"))
    env = [f"PATH={Path(sys.executable).parent}:/usr/bin", "OMP_NUM_THREADS=1"]
    config = {
        "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[os.uname().machine],
        "os": "linux",
        "config": {"Env": env, "Cmd": ["/sleep", "inf"]},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(layer).hexdigest()}"]},
    }
    manifest = [{"Config": "config.json", "RepoTags": [IMAGE], "Layers": ["layer.tar"]}]
    texts = {"config.json": json.dumps(config), "manifest.json": json.dumps(manifest)}
    return tar_of({"layer.tar": layer} | {name: text.encode() for name, text in texts.items()})


class Cluster(ControlPlane):
    def start_with(self, nodes):
        self.folder.chmod(0o755)
        for line in ("link set lo up", "link add hub type bridge", "link set hub up"):
            sh(f"ip {line}")
        sh("ip link set hub address 02:00:00:00:00:01")
        sh(f"ip address add {HUB}/24 dev hub")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # of this network alone
        self.start()
        self._start_services()
        self._write_shared_files()
        users = self._user_namespace()
        for number, name in enumerate(nodes):
            self._start_node(name, number, users)
        for name in nodes:
            ready = ("wait", "--for=condition=Ready", f"node/{name}")
            until(f"{name} is ready", lambda ready=ready: self.kubectl(*ready, check=False))
            gpus = json.dumps({"status": {"capacity": {"nvidia.com/gpu": "8"}}})
            if name != nodes[0]:
                self.kubectl(
                    "patch", "node", name, "--subresource=status", "--type=merge", "-p", gpus
                )
        self._make_volumes()

    def _start_services(self):
        alone = (f"--kubeconfig={self.kubeconfig}", "--secure-port=0", "--leader-elect=false")
        self.spawn("scheduler", "kube-scheduler", *alone)
        self.spawn(
            "manager", "kube-controller-manager", *alone, f"--root-ca-file={self.authority}",
            f"--flex-volume-plugin-dir={self.folder}/flex",
        )  # fmt: skip
        zone = f"kubernetes cluster.local in-addr.arpa {{\n kubeconfig {self.kubeconfig} c\n}}"
        (self.folder / "Corefile").write_text(f".:53 {{\n bind {HUB}\n {zone}\n cache 5\n}}\n")
        self.spawn("coredns", "coredns", "-conf", str(self.folder / "Corefile"))

    def _lend(self, source, name):
        """A node's root may not pass through the folders above it."""
        target = self.folder / name
        target.parent.mkdir(exist_ok=True)
        target.mkdir() if Path(source).is_dir() else target.touch()
        subprocess.run(["mount", "--bind", "-o", "ro", source, target], check=True)
        return str(target)

    def _write_shared_files(self):
        for name in PROGRAMS + PLUGINS:
            self._lend(shutil.which(name), f"bin/{name}")
        self._lend(Path(__file__).with_name("node.sh"), "node.sh")
        usual = {"/proc": "proc", "/dev": "tmpfs", "/dev/pts": "devpts", "/sys": "sysfs"}
        mounts = [{"destination": at, "type": kind, "source": kind} for at, kind in usual.items()]
        lent = {"/usr", sys.base_prefix, sys.prefix, str(ROOT)}
        lent |= {p for p in sys.path if p.endswith("-packages") and not p.startswith((*lent,))}
        for number, path in enumerate(sorted(lent)):
            source, options = self._lend(path, f"lent/{number}"), ["rbind", "ro"]
            mounts.append(
                {"destination": path, "type": "bind", "source": source, "options": options}
            )
        spaces = [{"type": kind} for kind in ("pid", "ipc", "uts", "mount", "network")]
        files = {
            "container.json": {
                "ociVersion": "1.0.2", "root": {"path": "rootfs"}, "process": {"cwd": "/"},
                "mounts": mounts, "linux": {"namespaces": spaces},
            },
            "kubelet.json": {
                "apiVersion": "kubelet.config.k8s.io/v1beta1", "kind": "KubeletConfiguration",
                "featureGates": {"KubeletInUserNamespace": True}, "failSwapOn": False,
                "cgroupsPerQOS": False, "enforceNodeAllocatable": [], "makeIPTablesUtilChains": False,
                "clusterDNS": [HUB], "clusterDomain": "cluster.local", "resolvConf": "",
                "volumePluginDir": "/var/lib/kubelet/flex", "syncFrequency": "10s",
                "evictionHard": {"nodefs.available": "0%"}, "imageGCHighThresholdPercent": 100,
                "authentication": {"anonymous": {"enabled": True}, "webhook": {"enabled": False}},
                "authorization": {"mode": "AlwaysAllow"},
            },
        }  # fmt: skip
        for name, content in files.items():
            (self.folder / name).write_text(json.dumps(content))
        (self.folder / "image.tar").write_bytes(image())

    def _user_namespace(self):
        pid = self.spawn("users", "unshare", "--user", "sleep", "inf").pid
        until("it has its namespace", lambda: _has_its_own(pid, "user"))
        for name in ("uid_map", "gid_map"):
            Path(f"/proc/{pid}/{name}").write_text(f"0 {NODES_ROOT} 65536\n")
        return pid

    def _start_node(self, name, number, users):
        own, pods = self.folder / name, f"198.18.{number}.0/24"
        (own / "cni").mkdir(parents=True)
        os.chown(own, NODES_ROOT, NODES_ROOT)
        addresses = {"type": "host-local", "subnet": pods, "routes": [{"dst": "0.0.0.0/0"}]}
        network = {"cniVersion": "1.0.0", "name": "pods", "type": "ptp", "ipam": addresses}
        (own / "cni/pods.conf").write_text(json.dumps(network))
        (own / "containerd.toml").write_text(f"""
            version = 2
            disabled_plugins = ["io.containerd.internal.v1.opt"]
            [plugins."io.containerd.grpc.v1.cri"]
            sandbox_image = "{IMAGE}"
            disable_cgroup = true
            disable_apparmor = true
            restrict_oom_score_adj = true
            cni = {{bin_dir = "{self.folder}/bin", conf_dir = "{own}/cni"}}
            [plugins."io.containerd.grpc.v1.cri".containerd.runtimes.runc]
            runtime_type = "io.containerd.runc.v2"
            base_runtime_spec = "{self.folder}/container.json"
        """)
        pid = self.spawn(
            name, "nsenter", f"--target={users}", "--user", *OWN, "--ipc", "--uts",
            "sh", f"{self.folder}/node.sh", str(self.folder), name, str(number),
            PATH=f"{self.folder}/bin:/usr/sbin:/usr/bin",
        ).pid  # fmt: skip
        until(f"{name} has its network", lambda: _has_its_own(pid, "net"))
        sh(f"ip link add node{number} master hub up type veth peer eth0 netns {pid}")
        sh(f"ip route add {pods} via 192.0.2.{16 + number}")

    def _make_volumes(self):
        for name in ("shared", *(f"disk{number}" for number in range(10))):
            (folder := self.folder / name).mkdir()
            os.chown(folder, NODES_ROOT + 1000, NODES_ROOT + 1000)
            modes = {"accessModes": ["ReadWriteMany" if name == "shared" else "ReadWriteOnce"]}
            disk = {"capacity": {"storage": "1Ti"}, "hostPath": {"path": str(folder)}}
            self.create("PersistentVolume", name, spec=modes | disk)
        claim = {"accessModes": ["ReadWriteMany"], "resources": {"requests": {"storage": "1Ti"}}}
        self.create("PersistentVolumeClaim", "shared", spec=claim)


def _has_its_own(pid, kind):
    return os.readlink(f"/proc/{pid}/ns/{kind}") != os.readlink(f"/proc/self/ns/{kind}")


def main(count, *command):
    if os.getpid() != 1 or FOLDER not in os.environ:
        made = tempfile.mkdtemp(prefix="kube-")
        print(f"The cluster's logs are in {made}, which is kept if the command fails.", flush=True)
        if not (status := subprocess.call([*OWN, *sys.orig_argv], env=os.environ | {FOLDER: made})):
            shutil.rmtree(made)
        return status
    folder = Path(os.environ[FOLDER])
    cluster = Cluster(folder)
    cluster.start_with(["cpu0", *(f"gpu{number}.test" for number in range(int(count)))])
    return subprocess.run(command, env=cluster.env | {"SHARED": str(folder / "shared")}).returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
