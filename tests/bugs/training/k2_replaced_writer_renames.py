"""K2. The lead's host freezes between job.write's check and its rename, and a plan replaces it.
When it wakes, the old process puts its file over a newer export.

An audit hook only times the freeze. The rank wakes a second before its agent.
--control: the freeze comes before the check.
"""

import atexit
import os
import subprocess
import time
from contextlib import suppress

import psutil
from trial import CONTROL, FOLDER, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))

    def wait_to_be_frozen():
        if job.step == 5 and job.replica == 0 and once("freeze"):
            note(frozen=os.getpid())
            while not os.path.exists("go"):
                time.sleep(0.02)

    def export(file):
        file.write(str(job.step).encode())
        if CONTROL:
            wait_to_be_frozen()

    def hook(event, arguments):
        if event == "os.rename" and "best.pt" in str(arguments[1]):
            wait_to_be_frozen()

    sys.addaudithook(hook)
    for step in job.steps(100_000):
        with step:
            loss_of(model, step.batch).backward()
            time.sleep(0.1)
        if step.committed and job.step in (5, 10):
            job.write("best.pt", export)
        if step.committed and job.generation and once("replaced"):
            note(replaced=job.generation)
""")
port = int(os.environ.get("PORT", 23000))
(FOLDER / "firstfault.toml").write_text(f"""
[[coordinator]]
name = "c0"
port = {port}
bulk_ports = [{port + 2}]
urgent_ports = [{port + 3}]
[job]
hosts = ["h0", "h1"]
spares = ["s0"]
ranks_per_host = 1
elastic = true
dp = 2
[timing]
step_s = 0.3
collective_timeout_s = 5
[network.addresses]
h0 = "127.0.0.1:{port + 4}"
h1 = "127.0.0.1:{port + 5}"
s0 = "127.0.0.1:{port + 6}"
[agent]
command = ["python", "{FOLDER}/train.py"]
kernel_log = "/dev/null"
master_port = {port + 10}
""")
environment = os.environ | {"RUN": "1", "CONTROL": str(int(CONTROL))}
started = []


def start(*words):
    log = (FOLDER / "log").open("ab")
    command = ["firstfault", *words, "-c", "firstfault.toml"]
    started.append(psutil.Popen(command, cwd=FOLDER, env=environment, stdout=log, stderr=log))
    return started[-1]


def until(is_so, what):
    deadline = time.monotonic() + 120
    while not is_so():
        if time.monotonic() > deadline or started[0].poll() is not None:
            print((FOLDER / "log").read_text()[-2000:])
            need(False, what)
        time.sleep(0.1)


@atexit.register
def end():
    subprocess.run(
        ["firstfault", "stop", "--now", "--yes", "--wait=10"],
        cwd=FOLDER,
        capture_output=True,
        timeout=60,
    )
    for process in started:
        with suppress(psutil.Error):
            children = process.children(recursive=True)
            process.resume(), process.terminate()
            for each in children:
                each.kill()
    for process in psutil.wait_procs(started, timeout=10)[1]:
        process.kill()


start("coordinator")
agent, *_ = [start("agent", "--host", host) for host in ("h0", "h1", "s0")]
until(lambda: notes("frozen"), "the lead never exported")
rank = psutil.Process(notes("frozen")[0]["frozen"])
agent.suspend(), rank.suspend()
until(lambda: notes("replaced"), "the frozen replica was not replaced")
until(lambda: (FOLDER / "best.pt").read_text() == "10", "step 10 was not exported")
(FOLDER / "go").touch()
rank.resume()
time.sleep(1)
agent.resume()
time.sleep(2)
held = (FOLDER / "best.pt").read_text()
conclude(
    held != "10", f"best.pt held step 10, and holds step {held} since the replaced process woke"
)
