"""`run --config` at a site whose ledger has passed 2 MiB, during an earlier job that finished.

At full size seven incidents take that much. Here the notes of `pause --reason` stand in for them.
The next job's `run` must start its ranks and stay with them.  --control: a short ledger.
"""

import http.client
import json
import ssl
import time
import uuid

from common import CONTROL, PORT, SetUpFailed, ended, main, need

RANK = "echo >began-$0; until test -e end-$0; do sleep 0.1; done; echo >done-$0"


def grow(bench, size):
    trust = ssl.create_default_context(cafile=bench.dir / "credentials/ca.pem")
    api = http.client.HTTPSConnection("127.0.0.1", PORT + 1, context=trust, timeout=30)
    headers = {"Authorization": f"Bearer {bench.read('credentials/tokens/operator.token').strip()}",
               "Content-Type": "application/json"}  # fmt: skip
    for verb in ["pause"] * (size // 1000) + ["resume"]:
        body = {"request_id": uuid.uuid4().hex, "reason": "r" * 1000}
        api.request("POST", f"/v1/actions/{verb}", json.dumps(body), headers)
        if (answer := api.getresponse()).status != 200:
            raise SetUpFailed(answer.read().decode())
        answer.read()


def show(bench):
    def run(name):
        return bench.start(f"{name}.log", "firstfault", "run", "--config", "firstfault.toml",
                           "--host", "h0", "--no-python", "sh", "-c", RANK, name)  # fmt: skip

    bench.site("--hosts", "h0", "--ranks-per-host", 1)
    first = run("first")
    need("the first job runs", lambda: bench.read("began-first"))
    grow(bench, 10_000 if CONTROL else 2_200_000)
    bench.write("end-first", "")
    need("the first job finishes", lambda: first.poll() == 0)
    second = run("second")
    early = ended(second, 10)  # it should say: waiting for `firstfault start`
    bench.call("firstfault", "start", "--wait", 0, check=True)
    time.sleep(5)
    bench.write("end-second", "")
    status, done = ended(second, 30), bool(bench.read("done-second"))
    last = bench.read("second.log").splitlines()[-1:]
    return (
        not done,
        f"the second `run` exited {status} (before `start`: {early is not None}); its script ran: {done}; it said {last}",
    )


main(show)
