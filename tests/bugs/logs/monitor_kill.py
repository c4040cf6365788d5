"""A rank that ft_launcher's monitor kills for waiting too long is convicted as killed.

A rank on fern-23 hangs, so every heartbeat stops. fern-12's monitor is the first to look, and sends
its default SIGKILL. --control sets the monitor's signal to SIGTERM.
"""

from jobs import Job, show

HOSTS = ["fern-11", "fern-12", "fern-17", "fern-23"]


def build(folder, control=False):
    job = Job(HOSTS)
    job.train()
    job.now += 300
    stamp = job.clock("fern-12", "%Y-%m-%d %H:%M:%S")
    job.say(
        2,
        f"{stamp},118 [WARNING] [RankMonitorServer:2] Did not get subsequent heartbeat. Waited 300.00 seconds.",
        launcher=True,
    )
    job.torchrun_ends(2, -15 if control else -9)
    for rank in set(job.ranks) - set(job.on("fern-12")):
        job.say(
            rank,
            f"{stamp},930 [WARNING] Sending process {job.pid(rank)} closing signal SIGTERM",
            launcher=True,
        )
    job.write(folder, by="host")


if __name__ == "__main__":
    show(build, innocent=HOSTS[:3])
