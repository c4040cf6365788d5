"""Real Slurm, the shipped train.sbatch (elastic), three coordinators. Once the job trains, a proxy delays the coordinators'
traffic among themselves by 90 ms each way. They still decide. At the time limit's warning the job must save.
The limit is 3 minutes, and the warning comes 70 s before. --control: the proxy adds no delay."""

import asyncio
import subprocess
import threading
import time
from pathlib import Path

from kit import CONTROL, SetUpFailed, free_ports, main, need, until
from slurm import Slurm

delay = [0.0]


def proxy(ports):
    async def pipe(r, w):
        q = asyncio.Queue()

        async def out():
            while (item := await q.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                w.write(item[1])
            w.close()

        t = asyncio.create_task(out())
        try:
            while data := await r.read(65536):
                q.put_nowait((time.monotonic() + delay[0], data))
        except OSError:
            pass
        q.put_nowait((0, b""))
        await t

    async def serve():
        for p in ports:

            async def on(r, w, p=p):
                try:
                    r2, w2 = await asyncio.open_connection(
                        "127.0.0.1", p, local_addr=("127.0.0.2", 0)
                    )
                except OSError:
                    return w.close()
                await asyncio.gather(pipe(r, w2), pipe(r2, w))

            await asyncio.start_server(on, "127.0.0.1", p + 4)
        await asyncio.Event().wait()

    threading.Thread(target=lambda: asyncio.run(serve()), daemon=True).start()


def show(b):
    def site(hosts, agent=""):
        port = free_ports(60)
        ports = [port, port + 5, port + 10]
        proxy(ports)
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
        places = ", ".join(f'{h} = "127.0.0.1:{port + 30 + 4 * i}"' for i, h in enumerate(hosts))
        b.write(
            "firstfault.toml",
            "".join(
                f'[[coordinator]]\nname = "c{i}"\nport = {p}\nurgent_ports = [{p + 2}]\nbulk_ports = [{p + 3}]\n'
                for i, p in enumerate(ports)
            )
            + f'[network]\naddresses = {{{places}}}\n[agent]\nmaster_port = {port + 20}\nkernel_log = "/dev/null"\n',
        )
        for i in range(3):
            b.start(f"c{i}.log", "firstfault", "coordinator", "--name", f"c{i}")
        need("a quorum", lambda: (b.ask("status").get("quorum") or {}).get("has_quorum"))

    b.site = site
    b.env |= {"RIG_MARK": str(b.dir), "RIG_NAME": "x", "CK": "100000"}
    s = Slurm(b, conf="SlurmdTimeout=60")
    job = s.submit(
        f"python -u {Path(__file__).resolve().parents[1]}/upkeep/trainee.py",
        "--time=3",
        "--signal=B:USR1@70",
        elastic="true",
    )
    need("steps", lambda: b.read("steps").count("\n") > 10, 70)
    if b.ask("status")["condition"] in ("stopping", "ended"):
        raise SetUpFailed("warned too early")
    delay[0] = 0 if CONTROL else 0.09
    time.sleep(8)
    t = time.time()
    done = b.call("firstfault", "resume")
    print(f"an action took {time.time() - t:.1f} s:", done.returncode, done.stdout, done.stderr)
    done = b.call("firstfault", "status")
    print(done.stdout, done.stderr)
    until(lambda: s.is_over(job), 260)
    time.sleep(3)
    print(b.call("firstfault", "history").stdout, b.read(f"slurm-{job}.out")[-600:])
    top = max(int(l.split()[0]) for l in b.read("steps").splitlines())
    saved = max([int(p.name[5:]) for p in b.dir.glob("ck/*/step-*")], default=0)
    return saved < top, f"Slurm: {s.state(job)}; trained to step {top}, saved step {saved}"


if __name__ == "__main__":
    main(show)
