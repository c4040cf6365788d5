"""The vendor's ticket says "named in 0 other incidents" of a host that was, once 50 later incidents
have restarted it. With an unchanged script, every incident restarts every host.

--control: 5 incidents lie between.
"""

import re

from kit import CONTROL, JOB, XID, Kit, run


def show(site):
    def rows():
        return {row["host"]: row for row in site.get("c0", "/v1/hosts")}

    def incident(host):
        count = len(site.get("c0", "/v1/incidents"))
        site.need("a ready spare", lambda: site.get("c0", "/v1/status")["ready_spares"])
        line = f"[{count + 1:5}.000000] {XID}"
        site.http("c0", "/v1/events", {"id": str(count), "host": host, "lines": [line]})
        site.need("a swap", lambda: rows()[host]["place"] is None)
        site.http("c0", "/v1/actions/release", {"hosts": [host]})
        return count + 1

    def holders():
        return [host for host, row in rows().items() if row["place"] is not None]

    site.up()
    site.start(*site.hosts)
    site.run_job(JOB, policy={"max_full_restarts": 1000})
    incident("h0")
    for _ in range(5 if CONTROL else 52):
        incident(next(host for host in holders() if host != "h0"))
    last = incident("h0")
    said = site.must("report", "--incident", last)
    site.show("why", "h0", "--incident", 1)
    line = re.search(r"named in (\d+) other incidents?", said)
    return line[
        1
    ] != "1", f"h0 was the root of incidents 1 and {last}, whose ticket says {line[0]!r}"


run(lambda: Kit(1, ["h0", "h1", "s0"]), show)
