"""Read with --data-dir, a ledger with one damaged byte gives a shorter history, with no warning.

The coordinator itself logs this damage when it starts. The read exits 0 and denies the incident.

--control: no byte is changed.
"""

from rig import CONTROL, XID, Site, run

JOB = {"hosts": "h[0-1]", "spares": "s0", "dp": 2, "ranks_per_host": 1, "elastic": True}


def show(site):
    site.up()
    site.must("start", site.job_file(JOB), "--wait", 0)
    site.must("evict", "s0", "--reason", "firmware")
    site.http("c0", "/v1/events", {"id": "a", "host": "h0", "lines": [XID]})
    site.need("a verdict", lambda: site.get("c0", "/v1/incidents"))
    site.must("pause")
    site.kill(*site.names)
    path = site.dir / "data" / "c0" / "ledger.log"
    if not CONTROL:
        path.write_bytes(path.read_bytes().replace(b"firmware", b"firmwarf"))
    print(site.cli("hosts", "-d", "data/c0")[1])
    code, said = site.cli("incidents", "-d", "data/c0")
    return (code, said) == (
        0,
        "There has been no incident.",
    ), f"`incidents` exited {code} with {said[:60]!r}"


run(lambda: Site(3), show)
