"""A tiny training script, elastic or unchanged, whose weights are exact sums over the batches used.

It journals each step into ROOT/journal, and obeys ROOT/ctl/{HOST,rankN,all}, which stand for
faults and pauses: {"do": "sleep"|"await"|"hang"|"slow"|"raise"|"die"|"exit"|"mismatch", "when": "step"|"between"|...}.
An order holds for processes that were running when it was given, or with "new" for any.
"""

import gc
import json
import os
import signal
import sys
import time

root, host, rank, born = sys.argv[1], os.environ["LAB_HOST"], int(os.environ["RANK"]), time.time()
options, obeyed = json.load(open(f"{root}/script.json")), set()
gen = json.loads(os.environ["FIRSTFAULT_SEAT"])["generation"]
journal = open(f"{root}/journal/{host}-r{rank}-g{gen}-{os.getpid()}.jsonl", "a", buffering=1)
pp, tp, total, every = (
    options["pp"],
    options["tp"],
    options.get("steps", 10**6),
    options.get("every", 20),
)


def log(ev, **row):
    journal.write(
        json.dumps(dict(ev=ev, t=time.time(), host=host, rank=rank, gen=gen, **row)) + "\n"
    )


def obey(when, n=None):
    for name in (host, f"rank{rank}", "all"):
        try:
            order = json.load(open(f"{root}/ctl/{name}"))
        except (OSError, ValueError):
            continue
        if (
            order.get("when", "step") != when
            or order["id"] in obeyed
            or order.get("n", n) != n
            or (order["at"] < born and not order.get("new"))
        ):
            continue
        if order["do"] == "slow":
            time.sleep(order["s"])
            continue
        obeyed.add(order["id"])
        log("obeyed", do=order["do"], n=n)
        if order["do"] == "sleep":
            time.sleep(order["s"])
        elif order["do"] == "await":
            while not os.path.exists(order["path"]):
                time.sleep(0.05)
        elif order["do"] == "hang":  # until it is woken, and with no sign of waiting
            signal.signal(signal.SIGUSR1, lambda *_: None)
            signal.pause()
        elif order["do"] == "raise":
            raise ValueError(order["text"])
        elif order["do"] == "die":
            os.kill(os.getpid(), 9)
        elif order["do"] == "exit":
            sys.exit(order["code"])
        elif order["do"] == "mismatch":
            dist.barrier(group=tensor_group or dist.group.WORLD)


def passes(batch, n):
    """One forward and one backward hop through the pipeline. Returns this batch's gradient."""
    x = torch.tensor([1.0, batch, batch * batch], dtype=torch.float64)
    if stage > 0:
        dist.recv(x, dist.get_rank() - tp)
    obey("step", n)
    time.sleep(options["step"] / pp)
    if tensor_group:
        dist.all_reduce(torch.ones(4), group=tensor_group)
    if stage < pp - 1:
        dist.send(x, dist.get_rank() + tp)
        dist.recv(x, dist.get_rank() + tp)
    if stage > 0:
        dist.send(x, dist.get_rank() - tp)
    return x


def on_file(event, args):
    if event == "os.link" and "/shard-" in str(args[1]) and "/step-" in str(args[1]):
        obey("save")


def storms():
    """Prints a burst of symptom lines whenever ROOT/ctl/storm changes."""
    while True:
        time.sleep(0.25)
        try:
            order = json.load(open(f"{root}/ctl/storm"))
        except (OSError, ValueError):
            continue
        if order["id"] not in obeyed and order["at"] > born:
            obeyed.add(order["id"])
            count = order["lines"].get(host, 0)
            for k in range(0, count, 100):
                os.write(
                    1,
                    "".join(
                        f"{host}:1:1 [0] NCCL WARN socketProgress: Connection closed by remote peer 10.72.0.9<4{j % 999}> burst {order['id'][:6]} {j}\n"
                        for j in range(k, min(count, k + 100))
                    ).encode(),
                )


if options.get("storms"):
    import threading

    threading.Thread(target=storms, daemon=True).start()
log("start")
obey("import")
gc.disable()
os.nice(10)  # so that several sites can share a few cores
import torch
import torch.distributed as dist

gc.freeze()
gc.enable()
os.nice(-10)
torch.set_num_threads(1)
stage, replica = rank // tp % pp, rank // (tp * pp)
if options["elastic"]:
    import firstfault.torch

    if options.get("watch_saves"):
        sys.addaudithook(on_file)
    obey("join")
    log("joining")
    job = firstfault.torch.join(f"{root}/ckpt", checkpoint_steps=every)
    stage, replica, tensor_group = job.stage, job.replica, job.tensor_group if tp > 1 else None
    model, own = torch.nn.Linear(3, 1, bias=False).double(), firstfault.torch.Counts(batches=0)
    torch.nn.init.zeros_(model.weight)
    job.track(
        model,
        own=[own],
        **(
            {"on_load": lambda: model.weight[0, 0] > 20 and obey("load")}
            if options.get("watch_loads")
            else {}
        ),
    )
    obey("joined")
    for step in job.steps(total, manual=True):
        with step:
            model.weight.grad = None
            own.batches += 1
            model(passes(step.batch, step.number)).sum().backward()
            step.reduce()
            model.weight.data += (model.weight.grad * len(step.members)).round()
        if step.committed:
            log(
                "step",
                n=job.step,
                replica=replica,
                members=sorted(step.members),
                batches=sorted(step.batches.values()),
                own=own.batches,
                w=model.weight.tolist()[0],
            )
            obey("between", job.step)
    log("end", n=job.step)
    obey("end")
else:
    dist.init_process_group("gloo")
    world, width, path = dist.get_world_size(), tp * pp, f"{root}/ckpt/state.json"
    twins = [dist.new_group(list(range(k, world, width))) for k in range(width)][rank % width]
    tensor_group = (
        [dist.new_group(list(range(k, k + tp))) for k in range(0, world, tp)][rank // tp]
        if tp > 1
        else None
    )
    first, w = json.load(open(path)) if os.path.exists(path) else (0, [0.0] * 3)
    w, dp = torch.tensor(w, dtype=torch.float64), world // width
    obey("joined")
    dist.barrier()
    for n in range(first, total):
        gradient = passes(n * dp + replica, n)
        dist.all_reduce(gradient, group=twins)
        w += gradient
        if rank == 0 and (n + 1) % every == 0:
            with open(path + ".new", "w") as file:
                json.dump([n + 1, w.tolist()], file)
            os.replace(path + ".new", path)
        log(
            "step",
            n=n + 1,
            replica=replica,
            members=list(range(dp)),
            batches=list(range(n * dp, n * dp + dp)),
            w=w.tolist(),
        )
        obey("between", n + 1)
    log("end", n=total)
    obey("end")
    dist.destroy_process_group()
