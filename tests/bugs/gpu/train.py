"""train.py FOLDER elastic|plain TRAIT...: one training loop, as an elastic job or replayed by one process.

The job notes each counted batch with the random state that it began from. `plain` replays those.
"""

import json
import os
import sys
import time
from pathlib import Path

import torch
import torch.nn.functional as F
from torch import nn

FOLDER, MODE = Path(sys.argv[1]), sys.argv[2]
T = dict(([*t.split("="), ""])[:2] for t in sys.argv[3:])
GPU = torch.cuda.is_available()
DEV = "cuda" if GPU else "cpu"
KIND = T.get("model", "mlp")
AMP = torch.bfloat16 if "bf16" in T else torch.float16 if "fp16" in T else None
if GPU:
    torch.cuda.set_device(0)
if "benchmark" in T:
    torch.backends.cudnn.benchmark = True
if "tf32" in T:
    torch.set_float32_matmul_precision("high")
if "deterministic" in T:
    os.environ["CUBLAS_WORKSPACE_CONFIG"] = ":4096:8"
    torch.use_deterministic_algorithms(True)
if "default_device" in T:
    torch.set_default_device(DEV)
DROP = 0.1 if "dropout" in T else 0.0
W, L, V = (256, 1024, 2048) if GPU else (16, 16, 32)


class Block(nn.Module):
    def __init__(s):
        super().__init__()
        s.n1, s.n2, s.qkv, s.o = (
            nn.LayerNorm(W),
            nn.LayerNorm(W),
            nn.Linear(W, 3 * W),
            nn.Linear(W, W),
        )

        def mlp(k):
            return nn.Sequential(nn.Linear(W, k * W), nn.GELU(), nn.Linear(k * W, W))

        if KIND == "moe":
            s.gate, s.experts = nn.Linear(W, 8, bias=False), nn.ModuleList(mlp(1) for _ in range(8))
        else:
            s.mlp = mlp(4)

    def forward(s, x):
        q, k, v = s.qkv(s.n1(x)).unflatten(-1, (3, 4, -1)).permute(2, 0, 3, 1, 4)
        a = F.scaled_dot_product_attention(q, k, v, is_causal=True, dropout_p=DROP)
        x = x + F.dropout(s.o(a.transpose(1, 2).flatten(2)), DROP)
        if KIND != "moe":
            return x + s.mlp(s.n2(x))
        h = s.n2(x).flatten(0, 1)
        w, e = s.gate(h).softmax(-1).topk(4)
        order = e.flatten().argsort(stable=True)
        parts = h[order // 4].split(e.flatten().bincount(minlength=8).tolist())
        y = torch.cat([f(p) for f, p in zip(s.experts, parts, strict=False)])
        y = y * w.flatten()[order, None].to(y.dtype)
        return x + torch.zeros_like(h, dtype=y.dtype).index_add_(0, order // 4, y).view_as(x)


class Gpt(nn.Module):
    def __init__(s):
        super().__init__()
        s.e, s.b, s.h = (
            nn.Embedding(V, W, sparse="sparse" in T),
            nn.ModuleList(Block() for _ in range(3)),
            nn.Linear(W, V),
        )

    def forward(s, x):
        x = s.e(x)
        for b in s.b:
            x = (
                torch.utils.checkpoint.checkpoint(b, x, use_reentrant=False)
                if "recompute" in T
                else b(x)
            )
        return s.h(x).flatten(0, 1)


class Lstm(nn.Module):
    def __init__(s):
        super().__init__()
        s.e, s.r, s.h = (
            nn.Embedding(V, W),
            nn.LSTM(W, W, 2, dropout=2 * DROP, batch_first=True),
            nn.Linear(W, V),
        )

    def forward(s, x):
        return s.h(s.r(s.e(x))[0]).flatten(0, 1)


class Gnn(nn.Module):
    def __init__(s):
        super().__init__()
        s.l, s.h = (
            nn.ModuleList(
                nn.Sequential(nn.Linear(W, W), nn.BatchNorm1d(W), nn.ReLU()) for _ in range(5)
            ),
            nn.Linear(W, 10),
        )
        s.register_buffer("edges", torch.randint(512, (2, 4096)))

    def forward(s, x):
        for l in s.l:
            x = l(x.index_add(0, s.edges[0], x[s.edges[1]]))
        return s.h(x)


def build():
    torch.manual_seed(0)
    if KIND in ("resnet18", "resnet50", "mobilenet_v2") and GPU:
        import torchvision

        model = getattr(torchvision.models, KIND)(num_classes=10)
    elif KIND in ("resnet18", "resnet50", "mobilenet_v2"):
        model = nn.Sequential(
            nn.Conv2d(3, 4, 3),
            nn.BatchNorm2d(4),
            nn.Conv2d(4, 4, 3, groups=4),
            nn.AdaptiveAvgPool2d(1),
            nn.Flatten(),
            nn.Linear(4, 10),
        )
    elif KIND == "mlp":
        H = 8192 if "big" in T and GPU else W
        model = nn.Sequential(
            nn.Linear(W, H),
            *[nn.BatchNorm1d(H)] * ("bn" in T),
            nn.Tanh(),
            nn.Dropout(DROP),
            nn.Linear(H, H),
            nn.Tanh(),
            nn.Linear(H, 10),
        )
    else:
        model = {"lstm": Lstm, "gnn": Gnn}.get(KIND, Gpt)()
    model.to(DEV, torch.bfloat16 if "pure_bf16" in T else None)
    if "channels_last" in T:
        model.to(memory_format=torch.channels_last)
    if "fsdp" in T:
        from torch.distributed.fsdp import CPUOffloadPolicy, fully_shard

        more = {"offload_policy": CPUOffloadPolicy(pin_memory=GPU)} if "offload" in T else {}
        for part in (*model.b, model):
            fully_shard(part, **more)
    how = {"fused": True} if "fused" in T else {"foreach": True} if "foreach" in T else {}
    if "capturable" in T and GPU:
        how["capturable"] = True
    if "sgd" in T:
        optimizer = torch.optim.SGD(
            model.parameters(), lr=0.01, momentum=0 if "sparse" in T else 0.9, **how
        )
    else:
        optimizer = torch.optim.AdamW(
            model.parameters(),
            lr=torch.tensor(1e-3, device=DEV) if "capturable" in T else 1e-3,
            **how,
        )
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 5000)
    scaler = torch.amp.GradScaler(DEV, 2.0**20, growth_interval=7, enabled="fp16" in T)
    call = model
    if "ddp" in T:
        call = nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
    if "compile" in T:
        call = torch.compile(model, mode=T["compile"] or None) if GPU else model
    if "graphed" in T and GPU:
        call = torch.cuda.make_graphed_callables(model, (data(0)[0].to(DEV),))
    return model, call, optimizer, scheduler, scaler


def data(batch):
    g = {"generator": torch.Generator().manual_seed(batch), "device": "cpu"}
    if KIND in ("gpt", "moe", "lstm"):
        x = (
            torch.rand(
                2 if KIND != "lstm" else 16, {"lstm": 32, "moe": min(L, 256)}.get(KIND, L), **g
            )
            ** 3
            * V
        ).long()
        return x, ((x + x.roll(1, 1)) % V).flatten()
    if KIND in ("mlp", "gnn"):
        x = torch.randn(512 if KIND == "gnn" else 64, W, **g)
        return x, x[:, :10].argmax(1)
    y = torch.randint(10, (32,), **g)
    return torch.randn(32, 3, *[96 if GPU else 8] * 2, **g) + y[:, None, None, None] / 20, y


def passes(call, scaler, x, y):
    if "pinned" in T and GPU:
        x, y = x.pin_memory(), y.pin_memory()
    x, y = x.to(DEV, non_blocking=True), y.to(DEV, non_blocking=True)
    if "channels_last" in T:
        x = x.contiguous(memory_format=torch.channels_last)
    n = 2 if "accumulate" in T else 1
    for xs, ys in zip(x.chunk(n), y.chunk(n), strict=False):
        with torch.autocast(DEV, AMP, enabled=AMP is not None):
            loss = F.cross_entropy(call(xs), ys) / n
        if "lag" in T and GPU:
            torch.cuda._sleep(5_000_000)
        scaler.scale(loss).backward()
    return loss.detach()


def capture(model, call, scaler, optimizer):
    """PyTorch's recipe for capturing a whole network's passes."""
    x, y = (each.to(DEV) for each in data(0))
    side = torch.cuda.Stream()
    side.wait_stream(torch.cuda.current_stream())
    with torch.cuda.stream(side):
        for _ in range(3):
            passes(call, scaler, x, y)
    torch.cuda.current_stream().wait_stream(side)
    optimizer.zero_grad(set_to_none=True)
    graph = torch.cuda.CUDAGraph()
    with torch.cuda.graph(graph):
        loss = passes(call, scaler, x, y)

    def replay(_, __, new_x, new_y):
        x.copy_(new_x), y.copy_(new_y)
        graph.replay()
        return loss

    return replay


def update(model, optimizer, scheduler, scaler):
    if "lag" in T and GPU:
        torch.cuda._sleep(5_000_000)
    if "clip" in T:
        scaler.unscale_(optimizer)
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    scaler.step(optimizer)
    scaler.update()
    scheduler.step()
    if "graph" not in T or not GPU:
        optimizer.zero_grad(set_to_none="keep_grads" not in T)


def weights(model):
    return torch.cat(
        [
            getattr(p, "_local_tensor", p).detach().float().flatten().cpu()
            for p in model.parameters()
        ]
    )


def rng():
    return (
        bytes((torch.cuda.get_rng_state() if GPU else torch.get_rng_state()).tolist()).hex()
        if DROP
        else ""
    )


class Batches(torch.utils.data.Dataset):
    def __init__(s, replica):
        s.replica = replica

    def __len__(s):
        return 10_000

    def __getitem__(s, i):
        return (i * 8 + s.replica, *data(i * 8 + s.replica))


def elastic():
    import firstfault.torch

    job = firstfault.torch.join(
        FOLDER / "checkpoints",
        checkpoint_steps=int(T.get("save", 10)),
        reduce_over="nccl" if "nccl" in T else "gloo",
    )
    (FOLDER / f"pid-{job.rank}").write_text(str(os.getpid()))
    if "side" in T and GPU:
        torch.cuda.set_stream(torch.cuda.Stream())
    model, call, optimizer, scheduler, scaler = build()
    run = capture(model, call, scaler, optimizer) if "graph" in T and GPU else passes
    [p.grad for p in model.parameters()] if "hold" in T else None
    own = []
    if "stream" in T:
        own = [
            job.stream(
                torch.utils.data.DataLoader(
                    Batches(job.replica), None, num_workers=1, pin_memory=GPU
                )
            )
        ]
    torch.manual_seed(100 + job.replica)
    job.track(model, optimizer, scheduler, scaler, own=own)
    log = open(FOLDER / f"log-{job.rank}", "a", buffering=1)
    for step in job.steps(int(T.get("steps", 100_000)), manual=True):
        with step:
            if "seeded" in T:
                torch.manual_seed(step.batch)
            batch, x, y = next(own[0]) if own else (step.batch, *data(step.batch))
            before = rng()
            loss = run(call, scaler, x, y)
            time.sleep(float(T.get("sleep", 0.1)))
            step.reduce()
            update(model, optimizer, scheduler, scaler)
        if step.committed:
            print(
                json.dumps(
                    {
                        "at": time.time(),
                        "step": step.number,
                        "replica": job.replica,
                        "members": step.members,
                        "batch": batch,
                        "rng": before,
                        "after": rng(),
                        "pid": os.getpid(),
                        "loss": None if "lag" in T else float(loss),
                    }
                ),
                file=log,
            )
            if (FOLDER / "stop").exists():
                job.stop()
    torch.save(weights(model), FOLDER / f"weights-{job.rank}")


def plain():
    if "fsdp" in T or "ddp" in T:
        torch.distributed.init_process_group(
            "cpu:gloo,cuda:nccl" if GPU else "gloo",
            store=torch.distributed.HashStore(),
            rank=0,
            world_size=1,
        )
    lines = sorted(
        (json.loads(l) for f in FOLDER.glob("log-*") for l in f.read_text().splitlines()),
        key=lambda l: l["at"],
    )
    members, by = (
        {l["step"]: l["members"] for l in lines},
        {(l["step"], l["replica"]): l for l in lines},
    )
    T.pop("graph", None), T.pop("lag", None)
    model, call, optimizer, scheduler, scaler = build()
    first, parameters = weights(model), list(model.parameters())
    for number in range(lines[-1]["step"] + 1):
        sums = [None] * len(parameters)
        for replica in members[number]:
            line = by.get((number, replica))
            if line is None:
                return print(f"PLAIN no record of step {number} of replica {replica}")
            if line["rng"]:
                state = torch.tensor(
                    list(bytes.fromhex(line["rng"])), dtype=torch.uint8, device="cpu"
                )
                (torch.cuda if GPU else torch).set_rng_state(state)
            model.zero_grad()
            passes(call, scaler, *data(line["batch"]))
            for i, p in enumerate(parameters):
                if p.grad is not None:
                    part = p.grad * (1 / len(members[number]))
                    sums[i] = part if sums[i] is None else sums[i] + part
        for p, g in zip(parameters, sums, strict=False):
            p.grad = g
        update(model, optimizer, scheduler, scaler)
    mine, theirs = weights(model), [torch.load(f) for f in sorted(FOLDER.glob("weights-*"))]
    last, breaks = {}, 0
    for l in lines:
        if l["replica"] in l["members"]:
            breaks += l["pid"] in last and last[l["pid"]] != l["rng"] and "seeded" not in T
            last[l["pid"]] = l["after"]
    print(
        "PLAIN",
        json.dumps(
            {
                "steps": number + 1,
                "twins_equal": all(t.equal(theirs[0]) for t in theirs),
                "off": float((mine - theirs[0]).norm() / (mine - first).norm()),
                "moved": float((theirs[0] - first).norm()),
                "rng_breaks": breaks,
            }
        ),
    )


elastic() if MODE == "elastic" else plain()
