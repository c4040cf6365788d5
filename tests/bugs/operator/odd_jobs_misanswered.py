"""Two bad jobs get a bare 500 from the API, and a valid job file is refused for a key that it lacks.

--control: the same keys with ordinary values.
"""

import json

from rig import CONTROL, Site, run

JOB = {"hosts": "h0", "ranks_per_host": 1}


def show(site):
    site.up()
    wrong = []
    code, said = site.cli(
        "start", site.job_file(JOB, policy={"max_restarts": 5 if CONTROL else 5000}), "--wait", 0
    )
    if "max_full_restarts" in said:
        wrong.append(f"max_restarts = 5000 gave {' '.join(said.split())!r}")
    site.cli("stop", "--yes")
    depth = 1 if CONTROL else 900
    bodies = {
        "max_restarts = 2**64": json.dumps(
            {"job": JOB | {"policy": {"max_restarts": 2 if CONTROL else 2**64}}}
        ),
        "deeply nested groups": '{"job": {"hosts": "h0", "groups": '
        + "[" * depth
        + "]" * depth
        + "}}",
    }
    for name, body in bodies.items():
        if (code := site.http("c0", "/v1/actions/start", body.encode())[0]) in (0, 500):
            wrong.append(f"{name} gave {code}")
    return wrong, "; ".join(wrong) or "each got a proper answer"


run(lambda: Site(1), show)
