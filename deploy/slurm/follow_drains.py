#!/usr/bin/env python3
"""Moves an elastic job off the nodes that Slurm is draining, and releases them once they resume.

Run it each minute as the coordinators' user, since a job's own token may not evict:
    * * * * * FIRSTFAULT_CONFIG=/etc/firstfault/firstfault.toml /etc/firstfault/follow_drains.py

A drain lets a job finish, so it must not cost the job a replica. A node is left only if there is
a spare for it that is not draining itself. With a standby, no step loses a batch.
"""

import json
import subprocess

REASON = "Slurm is draining it"


def output(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def draining():
    """All such nodes, and those of them that firstfault's own hook did not drain."""
    lines = output("sinfo", "--all", "--noheader", "--Node", "--states=drain", "--format=%N %E")
    reasons = dict(line.partition(" ")[::2] for line in lines.splitlines())
    return set(reasons), {node for node in reasons if not reasons[node].startswith("firstfault ")}


def next_move(status, hosts, drained, leaving):
    """The nodes that are to leave, and the spares that must not take their places."""
    working = {row["host"]: row["standing"] for row in hosts if row["replicas"]}
    is_busy = status["condition"] != "training" or "evicted" in working.values()
    if is_busy or status["paused"] or not status["elastic"]:
        return set()
    spares = set(status["ready_spares"])
    going = sorted(leaving.intersection(working))[: len(spares - drained)]
    return {*going, *spares & drained} if going else set()


def main():
    drained, leaving = draining()
    hosts = json.loads(output("firstfault", "hosts", "--json"))
    ours = {row["host"] for row in hosts if any(x["text"] == REASON for x in row["against"])}
    if ours - drained:  # whatever else is against them stays
        print(
            output("firstfault", "release", "--eviction", REASON, *sorted(ours - drained)), end=""
        )
    # Its exit status only says how the job is.
    status = subprocess.run(["firstfault", "status", "--json"], check=False, stdout=subprocess.PIPE)
    move = sorted(next_move(json.loads(status.stdout), hosts, drained, leaving))
    if move:
        print(output("firstfault", "evict", "--yes", "--wait=0", "--reason", REASON, *move), end="")


if __name__ == "__main__":
    main()
