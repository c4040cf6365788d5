"""drive.py OUT WORKERS LIMIT_S 'name|replicas|faults|traits'...: runs jobs of train.py through faults."""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psutil

TRAIN = str(Path(__file__).with_name("train.py"))
NOTABLE = re.compile(
    r"Verdict|Plan:|unverified|Error|differ|wrong|slip|failed|parked|same gradient|other gradients|no record|sits out"
)


def lines(folder, rank=0):
    with suppress(OSError):
        return [json.loads(l) for l in (folder / f"log-{rank}").read_text().split("\n")[-9:-1]]
    return []


def job(name, replicas, faults, traits, limit_s=150, flags=()):
    folder = Path(tempfile.mkdtemp(prefix=name))
    command = [
        "firstfault",
        "run",
        "--elastic",
        f"--local-hosts={replicas}",
        f"--spares={max(1, sum(f.startswith('kill') for f in faults) + replicas * ('all' in faults))}",
        "--log-dir",
        folder,
        *flags,
        TRAIN,
        folder,
        "elastic",
        *traits,
    ]
    began, done = time.time(), []
    with open(folder / "out", "wb") as out:
        run = subprocess.Popen(
            command, stdout=out, stderr=out, env=os.environ | {"XDG_CONFIG_HOME": str(folder)}
        )

    def whole(since):
        while run.poll() is None and time.time() < began + limit_s:
            last = lines(folder)
            if (
                len(last) == 8
                and all(len(l["members"]) == replicas and l["at"] > since for l in last)
                and last[-1]["step"] > 12
                and 3 <= last[-1]["step"] % 10 <= 7
            ):
                if all(
                    (own := lines(folder, r)) and own[-1]["step"] == last[-1]["step"]
                    for r in range(replicas)
                ):
                    return True
            time.sleep(0.02)

    def pid(rank):
        return int((folder / f"pid-{rank}").read_text())

    since = 0
    for fault in faults:
        if not whole(since):
            break
        if fault.startswith("kill"):
            os.kill(pid(fault[4:]), signal.SIGKILL)
        elif fault.startswith("freeze"):
            os.kill(frozen := pid(fault[6:]), signal.SIGSTOP)
            time.sleep(4)
            with suppress(OSError):
                os.kill(frozen, signal.SIGCONT)
        else:
            for each in [pid(r) for r in range(replicas)]:
                os.kill(each, signal.SIGKILL)
        since = time.time() + 0.5
        done.append(fault)
    if not any(t.startswith("steps=") for t in traits):
        if whole(since):
            done.append("whole")
        (folder / "stop").touch()
    try:
        status = run.wait(max(began + limit_s - time.time(), 12))
    except subprocess.TimeoutExpired:
        status, children = "timeout", psutil.Process(run.pid).children(recursive=True)
        for each in (run, *children):
            with suppress(psutil.Error):
                each.kill()
    output, said, took = (folder / "out").read_text(errors="replace"), "", time.time() - began
    if list(folder.glob("weights-*")) and "noplain" not in traits:
        with suppress(subprocess.TimeoutExpired):
            got = subprocess.run(
                ["python", TRAIN, folder, "plain", *traits],
                capture_output=True,
                text=True,
                timeout=60,
            )
            said = got.stdout.strip() or got.stderr[-600:]
    last = (lines(folder) or [{}])[-1]
    return {
        "status": status,
        "done": done,
        "took": round(took),
        "step": last.get("step"),
        "members": last.get("members"),
        "plain": said,
        "output": output,
        "folder": folder,
    }


def one(spec):
    name, replicas, faults, traits = spec.split("|")
    if (left := END - time.time()) < 50:
        return print(f"## {name} not run", flush=True)
    try:
        got = job(name, int(replicas), faults.split(), traits.split(), min(170, left - 15))
    except Exception as error:
        return print(f"## {name} harness: {error!r}", flush=True)
    output = got.pop("output")
    got.pop("folder")
    with open(Path(sys.argv[1]) / "jobs.txt", "a") as file:
        file.write(f"\n######## {spec}\n{got}\n{output[-40000:]}")
    notable = list(dict.fromkeys(l[:230] for l in output.splitlines() if NOTABLE.search(l)))
    print(f"## {spec}\n   {got}" + "".join(f"\n     {l}" for l in notable[:14]), flush=True)


if __name__ == "__main__":
    END = time.time() + float(sys.argv[3])
    specs = sys.argv[4:] or [l.strip() for l in sys.stdin if l.strip()]
    with ThreadPoolExecutor(int(sys.argv[2])) as pool:
        list(pool.map(one, specs))
