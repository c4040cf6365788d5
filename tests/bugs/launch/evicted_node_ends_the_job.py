"""CHANGELOG: "To take a node out of an elastic job, `evict` it first."

Four nodes, --pp 2. node2 is evicted, and then node3, its replica's other node. Both commands then get SIGTERM.
Replica 0 must train on, and finish. --control: one `evict` names both nodes.
"""

import re
import time

from kit import CONTROL, SetUpFailed, free_ports, last_line, main, need, status_of

SCRIPT = """
import time, torch, firstfault.torch
job = firstfault.torch.join("ck", checkpoint_steps=1000)
model = torch.nn.Linear(3, 1)
job.track(model, torch.optim.SGD(model.parameters(), 0.01))
for step in job.steps(150):
    with step:
        time.sleep(0.15)
        model(torch.tensor([1.0, step.batch % 7, step.batch % 3]) / 7).square().sum().backward()
"""


def show(bench):
    bench.write("train.py", SCRIPT)
    run = [
        "firstfault",
        "run",
        "--elastic",
        "--pp",
        2,
        "--nnodes",
        4,
        "--master-port",
        free_ports(1),
    ]
    nodes = [bench.start(f"{n}.log", *run, "--node-rank", n, "train.py") for n in range(4)]
    file = need("the run's file", lambda: re.search(r"-c (\S+)`", bench.read("0.log")))[1]
    need("some steps", lambda: bench.ask("status", "-c", file).get("step", 0) > 5, 120)
    for hosts in ["node[2-3]"] if CONTROL else ["node2", "node3"]:
        if (done := bench.call("firstfault", "evict", hosts, "--yes", "-c", file)).returncode:
            raise SetUpFailed(done.stderr)
    time.sleep(2)
    step = bench.ask("status", "-c", file)["step"]
    for node in nodes[2:]:
        node.terminate()
    statuses = [status_of(node, 90) for node in nodes]
    saved = [path.name for path in bench.dir.glob("ck/*/step-*")]
    return statuses[0] != 0, (
        f"signalled at step {step}; exits {statuses}; checkpoints {saved}; node 0 said: {last_line(bench.read('0.log'))}"
    )


main(show)
