"""docs/cli.md: "`init` sets the keys that its options are named after". Under --observe-only nothing is quarantined.

A site with no first job, as under Slurm, is made with `init --add-hosts ... --observe-only`.
--control: `--hosts` in place of `--add-hosts`.
"""

import time

from rig import BASE, CONTROL, XID, Site, run


def scenario(site):
    hosts = "--hosts" if CONTROL else "--add-hosts"
    code, _ = site.show(
        "init",
        "--coordinators",
        "127.0.0.1",
        "--port",
        BASE,
        hosts,
        "h[0-1]",
        "--observe-only",
        "--",
        "sleep",
        600,
    )
    if code:
        return False, "the options are refused"
    (site.dir / "h0.kmsg").touch()
    text = (
        (path := site.dir / "firstfault.toml")
        .read_text()
        .replace("[agent]\n", '[agent]\nkernel_log = "h0.kmsg"\n')
    )
    drain = f'drain = ["sh", "-c", "(cat; echo) >> {site.dir}/drains"]'
    path.write_text(
        f'{text}\n[network]\nhost_address = "127.0.0.1"\nprobe_port = {BASE + 99}\n[hooks]\n{drain}\n'
    )
    site.spawn("c0", "coordinator", "--name", "c0")
    site.spawn("h0", "agent", "--host", "h0")
    site.need("c0 decides", lambda: site.cli("status")[0] == 0)
    time.sleep(4)
    site.log_kernel("h0", XID)
    site.need("a record", lambda: "setaside" in site.cli("history")[1])
    drains = site.wait(site.drains, 4)
    site.show("history")
    return (
        drains,
        f"observe_only is in the file: {'observe_only' in text}; drained: {[x['host'] for x in drains]}",
    )


run(lambda: Site(0, ["h0"]), scenario)
