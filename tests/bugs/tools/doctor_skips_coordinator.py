"""Promise O2: on a coordinator's machine, `doctor` checks its certificate, disk, limits and hooks.

The file gives the coordinator by this machine's address, as `init --coordinators 10.0.0.1` does. Its drain
hook does not exist, and its certificate has been removed since it started, so it cannot start again.
It needs a network namespace of its own, since it adds an address to `lo`.
--control: the file gives 127.0.0.1.
"""

import subprocess

from rig import BASE, CONTROL, Site, run

ADDRESS = "127.0.0.1" if CONTROL else "192.0.2.7"


def scenario(site):
    if not CONTROL:
        subprocess.run(["ip", "address", "replace", f"{ADDRESS}/32", "dev", "lo"], check=True)
    try:
        site.must(
            "init", "--coordinators", ADDRESS, "--port", BASE, "--hosts", "h[0-1]", "--", "true"
        )
        with (site.dir / "firstfault.toml").open("a") as file:
            file.write('\n[hooks]\ndrain = ["no-such-drain-program"]\n')
        site.spawn("c0", "coordinator", "--name", "c0")
        site.need("c0 decides", lambda: site.cli("status")[0] == 0)
        code, _said = site.show("doctor")
        (site.dir / "credentials" / "coordinator" / "c0.pem").unlink()
        offline, _ = site.show("doctor", "--offline")
    finally:
        if not CONTROL:
            subprocess.run(["ip", "address", "del", f"{ADDRESS}/32", "dev", "lo"])
    return 0 in (
        code,
        offline,
    ), f"exit {code} with no drain program, and {offline} with no certificate"


run(lambda: Site(0), scenario)
