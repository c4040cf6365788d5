"""Where a site's machines live: on loopback, or on two networks that a test can cut."""

import ctypes
import os
import secrets
import shutil
import subprocess
from functools import cache

CLONE_NEWNET = 0x40000000  # from <sched.h>
SUBNETS = {"mgmt": "10.71.0", "train": "10.72.0"}
FIRST_COORDINATOR, FIRST_HOST = 1, 10  # the last byte of their addresses


def _run(*command, lines=()):
    subprocess.run(command, input="\n".join(lines), text=True, check=True, capture_output=True)


class Loopback:
    """Each site takes a range of its own, so that sites on one machine share no port."""

    interface = "lo"

    def __init__(self, hosts, coordinators):
        subnet = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}"
        self.coordinators = [f"{subnet}.{FIRST_COORDINATOR + i}" for i in range(coordinators)]
        self.training = {host: f"{subnet}.{FIRST_HOST + i}" for i, host in enumerate(hosts)}

    def prefix(self, host=None):
        return []

    def enter(self):
        pass

    def close(self):
        pass


class TwoNetworks:
    """A namespace for each host, and one for the coordinators and both switches.

    Nothing links them to the machine's own network. A cut drops packets in the switch, so that
    neither end is told.
    """

    interface = "train"

    def __init__(self, hosts, coordinators):
        self._name = f"ffsite-{os.getpid()}-{secrets.token_hex(3)}"
        self._hosts = hosts
        management = SUBNETS["mgmt"]
        self.coordinators = [f"{management}.{FIRST_COORDINATOR + i}" for i in range(coordinators)]
        self.training = {h: f"{SUBNETS['train']}.{FIRST_HOST + i}" for i, h in enumerate(hosts)}
        try:
            self._build()
        except BaseException:
            self.close()
            raise

    def prefix(self, host=None):
        """Runs a command on that host, or beside the coordinators."""
        return ["ip", "netns", "exec", self._namespace(host)]

    def enter(self):
        """Moves the calling thread beside the coordinators."""
        with open(f"/run/netns/{self._namespace(None)}") as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), "cannot enter the coordinators' namespace")

    def cut(self, network, *hosts):
        ports = "{" + ", ".join(f'"{network}-{host}"' for host in hosts) + "}"
        self._nft(
            *(f"add rule bridge cuts {hook} iifname {ports} drop" for hook in ("forward", "input")),
            *(
                f"add rule bridge cuts {hook} oifname {ports} drop"
                for hook in ("forward", "output")
            ),
        )

    def cut_path(self, one, other):
        self._nft(
            *(
                f'add rule bridge cuts forward iifname "train-{a}" oifname "train-{b}" drop'
                for a, b in ((one, other), (other, one))
            )
        )

    def heal(self):
        self._nft("flush table bridge cuts")

    def close(self):
        for host in (None, *self._hosts):
            subprocess.run(["ip", "netns", "delete", self._namespace(host)], capture_output=True)

    def _namespace(self, host):
        return f"{self._name}-{host or 'switch'}"

    def _ip(self, host, lines):
        _run("ip", "-n", self._namespace(host), "-batch", "-", lines=["link set lo up", *lines])

    def _nft(self, *lines):
        _run(*self.prefix(), "nft", "-f", "-", lines=lines)

    def _build(self):
        _run(
            "ip",
            "-batch",
            "-",
            lines=[f"netns add {self._namespace(h)}" for h in (None, *self._hosts)],
        )
        switch = [f"link add {network} up type bridge" for network in SUBNETS]
        switch += [f"address add {address}/24 dev mgmt" for address in self.coordinators]
        for host in self._hosts:
            for network in SUBNETS:
                peer = f"peer name {network} netns {self._namespace(host)}"
                switch += [f"link add {network}-{host} up master {network} type veth {peer}"]
        self._ip(None, switch)
        for i, host in enumerate(self._hosts):
            lines = []
            for network, subnet in SUBNETS.items():
                lines += [f"address add {subnet}.{FIRST_HOST + i}/24 dev {network}"]
                lines += [f"link set {network} up"]
            self._ip(host, lines)
        self._nft(
            "add table bridge cuts",
            *(
                f"add chain bridge cuts {hook} {{ type filter hook {hook} priority 0; }}"
                for hook in ("forward", "input", "output")
            ),
        )


@cache
def why_no_namespaces():
    """Empty if this machine can make a site with two networks."""
    if missing := [tool for tool in ("ip", "nft") if not shutil.which(tool)]:
        return f"needs iproute2 and nftables, and {' and '.join(missing)} is not installed"
    try:
        TwoNetworks(["h0"], 1).close()
    except subprocess.CalledProcessError as error:
        return f"cannot make network namespaces with a filtered bridge: {error.stderr.strip()}"
    return ""
