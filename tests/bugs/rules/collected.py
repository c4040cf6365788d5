"""collected.py NAME... [--control]: builds a folder of logs, and checks what `firstfault analyze` says of it.

All start from LOGS, in which lm-worker-2's log stops at 14:03 and the rest time out at 14:13.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

BAD = "lm-worker-2"
XID = "NVRM: Xid (PCI:0000:18:00): 79, pid=0, GPU has fallen off the bus."
ECC = (
    '[rank6]: Traceback (most recent call last):\n[rank6]:   File "/srv/job/train.py", line 212, in main\n'
    "[rank6]:     loss = model(batch)\n[rank6]: RuntimeError: CUDA error: uncorrectable ECC error encountered\n"
)
LOGS = Path(__file__).parents[1] / "reports/controls/eviction-before-the-job-began/logs"
BASE = {p.stem: p.read_text() for p in sorted(LOGS.iterdir())}


def logs(**changed):
    return {f"logs/{h}.log": text for h, text in BASE.items()}


def start_of(host, at):
    return "".join(BASE[host].splitlines(True)[:5]).replace("14:02:00", at)


def events(reason, text, again):
    rows = ["LAST SEEN   TYPE      REASON      OBJECT            MESSAGE"]
    rows += [f"13m         Normal    Started     pod/{h}   Started container pytorch" for h in BASE]
    rows += [f"11m         Warning   {reason}     pod/{BAD}   {text}"]
    rows += [
        f"40s         Normal    Scheduled   pod/{BAD}   Successfully assigned research/{BAD} to pool-a-n9"
    ] * again
    return "\n".join(rows) + "\n"


def evicted_and_rescheduled(control):
    """The eviction broke the job, and took the pod's log. Control: its successor is not yet scheduled."""
    files = logs()
    del files[f"logs/{BAD}.log"]
    return files | {
        "events.txt": events("Evicted", "The node was low on resource: memory.", not control)
    }


def node_lost_and_rescheduled(control):
    files = logs()
    del files[f"logs/{BAD}.log"]
    return files | {"events.txt": events("NodeNotReady", "Node is not ready", not control)}


def _restarted(control, has_steps, trains=False):
    files = {}
    for h, text in BASE.items():
        text += ECC * (h == BAD)
        files[f"logs/{h}.previous.log"] = (
            text if has_steps else re.sub(r".* INFO step .*\n", "", text)
        )
        if not control:
            files[f"logs/{h}.log"] = (
                start_of(h, "14:13:30")
                + "2026-10-06 14:13:50,120 INFO step 4100 loss 1.930\n" * trains
            )
    return files


def previous_and_current(control):
    """`kubectl logs` and `--previous` of each pod, just after all restarted. No step is logged. Control: only --previous."""
    return _restarted(control, False)


def previous_with_steps(control):
    return _restarted(control, True)


def previous_and_trains_again(control):
    return _restarted(control, True, True)


def _all_time_out():
    other = BASE["lm-worker-1"].splitlines(True)
    tail = "".join(x for x in other[5:] if " INFO step " not in x)
    for a, b in (
        ("lm-worker-1", BAD),
        ("ank4", "ank6"),
        ("ank5", "ank7"),
        ("Rank 4", "Rank 6"),
        ("Rank 5", "Rank 7"),
        (": 4 (", ": 6 ("),
        ("32234", "32751"),
        ("32235", "32752"),
        ("32225", "32742"),
    ):
        tail = tail.replace(a, b)
    return logs() | {f"logs/{BAD}.log": BASE[BAD] + tail}


def xid_in_a_content_field(control):
    """The kernel logs are exported as JSON rows whose key is `content`. Control: it is `body`."""

    def row(text, at):
        return (
            json.dumps({"timestamp": f"2026-10-06T{at}Z", "body" if control else "content": text})
            + "\n"
        )

    quiet = row("perf: interrupt took too long (2510 > 2500)", "12:55:20")
    return _all_time_out() | {
        f"dmesg/{h}.log": quiet + row(XID, "14:03:04") * (h == BAD) for h in BASE
    }


def ecc_in_a_text_field(control):
    """The script logs with loguru's serialize=True. Control: the key is `msg`."""
    text = "2026-10-06 14:03:04.120 | ERROR    | __main__:main:212 - RuntimeError: CUDA error: uncorrectable ECC error encountered\n"
    return logs() | {
        f"logs/{BAD}.log": BASE[BAD] + json.dumps({"msg" if control else "text": text}) + "\n"
    }


def xid_under_the_nodes_name(control):
    names = list(BASE) if control else [f"pool-a-n{n}" for n in (3, 5, 7, 9)]
    quiet = "[Tue Oct  6 12:55:20 2026] perf: interrupt took too long (2510 > 2500)\n"
    return _all_time_out() | {
        f"dmesg/{h}.txt": quiet + f"[Tue Oct  6 14:03:04 2026] {XID}\n" * (h == names[-1])
        for h in names
    }


def retry_finds_its_port_taken(control):
    """A shell loop starts torchrun again after the ECC error, and the master's port is still taken. Control: no retry."""
    files = logs() | {f"logs/{BAD}.log": BASE[BAD] + ECC}
    for h in () if control else BASE:
        files[f"logs/{h}.log"] += start_of(h, "14:13:20").splitlines(True)[0]
    if not control:
        files["logs/lm-master-0.log"] += (
            'Traceback (most recent call last):\n  File "/usr/bin/torchrun", line 8, in <module>\n    sys.exit(main())\n'
            "torch.distributed.DistNetworkError: The server socket has failed to listen on any local network address. port: 29500, useIpv6: false, code: -98, name: EADDRINUSE, message: address already in use\n"
        )
    return files


def refused_with_undated_steps(control):
    """Only rank 0 logs steps, with no dates. The dead pod's two neighbours fail to connect to it. Control: dated steps."""
    address = re.search(r"eth0:([\d.]+)", BASE[BAD])[1]
    files = {f"logs/{h}.log": start_of(h, "14:02:00") for h in BASE}
    files["logs/lm-master-0.log"] = (
        BASE["lm-master-0"]
        if control
        else re.sub(r"(?m)^\S+ \S+ (INFO step)", r"\1", BASE["lm-master-0"])
    )
    for h, pid in (("lm-worker-0", 31717), ("lm-worker-1", 32234)):
        files[f"logs/{h}.log"] += (
            f"{h}:{pid}:{pid + 40} [0] misc/socket.cc:533 NCCL WARN socketStartConnect: Connect to {address}<41233> failed : No route to host\n"
        )
    return files


def main():
    wrong = False
    for name in (x for x in sys.argv[1:] if not x.startswith("--")):
        with tempfile.TemporaryDirectory() as root:
            for path, text in globals()[name]("--control" in sys.argv).items():
                (file := Path(root, "job", path)).parent.mkdir(parents=True, exist_ok=True)
                file.write_text(text)
            got = json.loads(
                subprocess.run(
                    ["firstfault", "analyze", f"{root}/job", "--json"],
                    capture_output=True,
                    text=True,
                ).stdout
            )
        is_right = got["outcome"] == "attributed" and got["hosts"] in ([BAD], ["pool-a-n9"])
        wrong |= not is_right
        print(
            f"{'ok' if is_right else 'BUG'}: {name}: {got['outcome']} {got.get('claim')} {got['hosts']}: {got['summary'][:260]}; skipped {len(got['skipped'])}"
        )
    return int(wrong)


try:
    status = main()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
