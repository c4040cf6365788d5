"""A coordinator that is behind denies what the majority has confirmed, with no stale mark.

c0 is cut off from its peers. The others give a verdict, which a client reads.
Control: nobody is cut off.
"""

import time

from rig import CONTROL, XID, main, need


def scenario(rig):
    rig.configure(("c0", "c1", "c2"), proxied=True)
    rig.busy_cluster()
    time.sleep(3)
    if not CONTROL:
        rig.proxy.isolate("c0")
    assert rig.post("c1", "p", [XID, "a plain line"], host="h1")[0] == 200
    need(lambda: rig.http("c1", "/v1/incidents/1")[0] == 200, 30, "the verdict")
    need(lambda: rig.http("c1", "/v1/incidents/1")[::2] == (200, False), 10, "a confirmed read")
    time.sleep(5)
    wrong = []
    for path in ("/v1/incidents/1", "/v1/incidents/1/verdict", "/v1/incidents/1/bundle"):
        code, _body, stale = rig.http("c0", path)
        if code == 404 and not stale:
            wrong.append(f"GET {path}: 404 with no Firstfault-Stale")
    for words in (("explain", "1"), ("export", "1", "--out", str(rig.dir / "out"))):
        done = rig.cli(*words)
        if done.returncode and "Warning" not in done.stderr:
            wrong.append(f"`{words[0]} 1`: exit {done.returncode}, {done.stderr.strip()!r}")
    done = rig.cli("events", "--grep", "fallen off the bus")
    if not done.stdout and not done.stderr:
        wrong.append(f"`events` omits the acknowledged record: exit {done.returncode}, no warning")
    print(rig.cli("incidents").stdout)
    return wrong, "; ".join(wrong) or "every read had the incident, or was marked"


main(scenario)
