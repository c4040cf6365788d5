"""Gloo dumps: when the dead rank left none, a rank that only waited for it is convicted.

A real job on three hosts. Rank 1 hangs and is then killed, so it writes no dump. Rank 0 dumps as it
exits, after its time-out, which Gloo records as a completion. Rank 2's dump is taken while it still
waits. (With dumps at exit alone, that happens by a race.) --control has rank 1 dump too.
"""

import sys
import tempfile

import nodes
from jobs import analyze

BEFORE = """
import atexit, threading
def dump():
    os.makedirs(folder := f"dumps/{os.uname().nodename}", exist_ok=True)
    with open(f"{folder}/trace_{RANK}", "wb") as file:
        file.write(torch._C._distributed_c10d._dump_fr_trace())
"""
AT_STEP_6 = f"""
if RANK == 0:
    atexit.register(dump)
if RANK == 2:
    threading.Timer(2, dump).start()
if RANK == 1:
    {"dump()" if "--control" in sys.argv else "pass"}
    time.sleep(8)
    os.kill(os.getpid(), 9)
"""

with tempfile.TemporaryDirectory() as folder:
    env = {"BEFORE": BEFORE, "AT_STEP_6": AT_STEP_6, "TORCH_FR_BUFFER_SIZE": "200"}
    verdict = analyze(
        nodes.run(f"{folder}/job", ["oak-01", "oak-02", "oak-03"], per_host=1, env=env) / "dumps"
    )
wrong = verdict["outcome"] == "attributed" and bool({0, 2} & set(verdict["ranks"]))
print("BUG:" if wrong else "ok:", verdict["outcome"], verdict["hosts"], verdict["summary"])
sys.exit(int(wrong))
