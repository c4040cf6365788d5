"""Two `firstfault run --log-dir L`, one after the other, then `analyze L`. The first restarts once, and fails by node1's error. The second fails by node0's.
--control: the first run has no restart."""

from kit import CONTROL, main

T = """import os,sys,time,datetime,torch,torch.distributed as d
d.init_process_group("gloo",timeout=datetime.timedelta(seconds=15))
for n in range(99):
    if n==20 and d.get_rank()==int(sys.argv[1]): raise KeyError("run "+sys.argv[2])
    d.all_reduce(torch.ones(1)); time.sleep(.1); print(time.strftime("%F %T"),f"step {n} | loss 2.0",flush=True)
"""


def show(b):
    import time

    b.write("t.py", T)
    for n, (bad, restarts) in enumerate(((1, 0 if CONTROL else 1), (0, 0)), 1):
        time.sleep(65 * (n - 1))
        print(
            b.call(
                "firstfault",
                "run",
                "--log-dir",
                "L",
                "--local-hosts",
                2,
                "--max-restarts",
                restarts,
                "t.py",
                bad,
                n,
                timeout=200,
            ).stderr[-300:]
        )
    print(b.call("firstfault", "analyze", "L").stdout[:900])
    f = b.ask("analyze", "L")
    return list(f["hosts"]) != ["node0"], f"{f['outcome']} {f['hosts']}"


main(show)
