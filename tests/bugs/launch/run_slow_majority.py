"""`run --config` on two hosts, under three coordinators whose traffic among themselves a proxy delays by 90 ms each way.
They decide, so the job must run. --control: the proxy adds no delay."""

import subprocess
import time

from kit import CONTROL, free_ports, main, need, status_of
from sbatch_slow_majority import delay, proxy


def show(b):
    port = free_ports(60)
    ports = [port, port + 5, port + 10]
    proxy(ports)
    delay[0] = 0 if CONTROL else 0.09
    rules = "".join(
        f"ip saddr != 127.0.0.2 ip daddr 127.0.0.1 tcp dport {p} redirect to :{p + 4}\n"
        for p in ports
    )
    subprocess.run(
        ["nft", "-f", "-"],
        input="table ip slow {\nchain o {\ntype nat hook output priority -100;\n"
        + rules
        + "}\n}\n",
        text=True,
        check=True,
    )
    b.undo.callback(subprocess.run, ["nft", "delete", "table", "ip", "slow"])
    b.write(
        "firstfault.toml",
        "".join(
            f'[[coordinator]]\nname = "c{i}"\nport = {p}\nurgent_ports = [{p + 2}]\nbulk_ports = [{p + 3}]\n'
            for i, p in enumerate(ports)
        )
        + f'[job]\nhosts = "h[0-1]"\ndp = 2\nranks_per_host = 1\n[network]\naddresses = {{h0 = "127.0.0.1:{port + 30}", h1 = "127.0.0.1:{port + 34}"}}\n[agent]\nmaster_port = {port + 20}\nkernel_log = "/dev/null"\n',
    )
    for i in range(3):
        b.start(f"c{i}.log", "firstfault", "coordinator", "--name", f"c{i}")
    need("a quorum", lambda: (b.ask("status").get("quorum") or {}).get("has_quorum"))
    b.write("train.py", "print('trained')\n")
    runs = [
        b.start(
            f"{h}.log", "firstfault", "run", "--config", "firstfault.toml", "--host", h, "train.py"
        )
        for h in ("h0", "h1")
    ]
    ends = [status_of(runs[0], 90), status_of(runs[1], 5)]
    t = time.time()
    done = b.call("firstfault", "pause")
    print(f"an action took {time.time() - t:.1f} s:", done.returncode, done.stdout, done.stderr)
    print(b.call("firstfault", "status").stdout)
    return ends != [0, 0], f"exits {ends}; h0's command printed {b.read('h0.log')[-200:]!r}"


main(show)
