"""Plain `dmesg` of a quiet host: a record from its boot, nine days ago, convicts it.

Every rank times out, for no host's fault. fern-12's spare Ethernet port has never had a cable,
and said so 15 s after boot. --bert uses the firmware's report of the previous boot instead.
--control leaves the record out.
"""

import sys

from jobs import Job, show

HOSTS = ["fern-11", "fern-12", "fern-17", "fern-23"]
NO_CABLE = [(15.204481, "mlx5_core 0000:1a:00.1 ens1f1np1: Link down")]
BERT = [
    (2.311840, "BERT: Error records from previous boot:"),
    (2.311846, "[Hardware Error]: event severity: fatal"),
    (2.311849, "[Hardware Error]:  Error 0, type: fatal"),
    (2.311851, "[Hardware Error]:   section_type: Firmware Error Record Reference"),
]


def build(folder, control=False, bert="--bert" in sys.argv):
    job = Job(HOSTS)
    for host in HOSTS:
        job.boot(host, *((BERT if bert else NO_CABLE) if host == "fern-12" and not control else ()))
        if bert:  # these hosts have AMD's GPUs
            job.kernel[host] = [
                (at, "[drm] amdgpu kernel modesetting enabled." if "NVRM" in text else text)
                for at, text in job.kernel[host]
            ]
    job.train()
    job.rest_time_out()
    job.write(folder, by="host", dmesg="plain")


if __name__ == "__main__":
    show(build, innocent=HOSTS)
