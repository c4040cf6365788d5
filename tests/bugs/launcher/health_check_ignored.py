"""h1's health check always fails, and a healthy spare is ready. Then `firstfault start`.

h1 must get no place.  --control: the failing host is the spare, where the check is heeded.
"""

import time

from common import CONTROL, main, need, until

JOB = '[job]\nhosts = "h0,h1"\nspares = "s0"\ndp = 2\nranks_per_host = 1\n'
RANK = "echo $RANK >ran-on-$HOST; sleep 60"


def show(bench):
    sick = "s0" if CONTROL else "h1"
    check = f"echo >checked-$HOST; test $HOST != {sick}"
    bench.site("--add-hosts", "h0,h1,s0", agent=f'health_check = ["sh", "-c", "{check}"]')
    for host in ("h0", "h1", "s0"):
        bench.start(
            f"{host}.log",
            "firstfault",
            "agent",
            "--host",
            host,
            "--",
            "sh",
            "-c",
            RANK,
            env={"HOST": host},
        )
    need("the failed check is logged", lambda: "health check failed" in bench.read(f"{sick}.log"))
    need("all were checked", lambda: all(bench.read(f"checked-{h}") for h in ("h0", "h1", "s0")))
    time.sleep(8)  # the coordinator hears of it
    bench.write("job.toml", JOB)
    started = bench.call("firstfault", "start", "job.toml", "--wait", 0)
    until(lambda: len([*bench.dir.glob("ran-on-*")]) >= 2, 20)
    ran = sorted(path.name[7:] for path in bench.dir.glob("ran-on-*"))
    status = bench.ask("status")
    return sick in ran, (
        f"{sick} failed its check; start exited {started.returncode}; ranks ran on {ran}; "
        f"attention {status['attention']}, notes {status['notes']}"
    )


main(show)
