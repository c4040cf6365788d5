"""Real coordinators under a large job of stand-in hosts, through an event of the whole job.

    python -m benchmarks.whole_job --hosts 16384 --event raise

| Event | What happens |
|---|---|
| `raise`, `kill` | Every rank raises one error, or is killed by a signal |
| `cuda`, `cuda-xid` | All die of a CUDA error, or all but one host, which has a fatal record |
| `raise-third`, `raise-one` | Those of a third of the replicas do, or of one host |
| `raise-late` | The last replica raises only once most others sit out, as a standby may |
| `raise-unlike` | Every host raises in words of its own |
| `raise-xid`, `raise-oom` | All raise, but one host has a fatal record, or runs out of memory |
| `stall`, `pod`, `restart`, `reconnect`, `calm` | No rank dies. A pod is a sixteenth of the job |

The hosts are `light_hosts`, each with its own connections. They gather their ranks' deaths and send
them with the agent's own code. `--each-rank` sends a batch for each rank, as 0.4.0's agent does.
There is no TLS and no storm of log lines, so this is easier than a real job.

Times run from the first death. `verdict_s` and `plan_s` are as a reader of the API sees them, by
`ordered_s` every host holds the plan, and by `calm_s` the deciding process has caught up with the
restart. The last line is `plan_s`.
"""

import argparse
import asyncio
import gc
import multiprocessing
import os
import random
import subprocess
import tempfile
import time
from bisect import bisect_right
from contextlib import ExitStack, suppress
from functools import partial
from math import inf
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.light_hosts import RANKS, RESYNC_S, STAGES, STEP_S, Crowd, Trouble, job_of
from firstfault import records
from firstfault.agent.core.contract import Acknowledged
from firstfault.agent.core.exits import Ending
from firstfault.agent.core.outbox import Outbox
from firstfault.agent.core.pace import Pace
from firstfault.agent.core.recorder import MAX_URGENT_SPOOL_BYTES, URGENT_RESEND_S
from firstfault.config.cluster import load_config
from firstfault.config.writing import dump_toml
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.coordinator.process import allow_many_files
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import seal, unseal
from firstfault.evidence.events import Event, Fault
from firstfault.evidence.positions import Pause, Position, Snapshot
from firstfault.job import hostlist
from firstfault.job.spec import Timing, slack_for
from firstfault.wire.frames import frame
from firstfault.wire.members import Members
from firstfault.wire.messages import Ack, Ask, Orders
from firstfault.wire.network import Network
from firstfault.wire.peers import Peer

TEXT = "FileNotFoundError: [Errno 2] No such file or directory: '/mnt/corpus/shard-00003.idx'"
SIGNATURE = "FileNotFoundError: Errno No such file or directory"
DEATHS = {
    "raise": ("software", "exception", TEXT, "exception", SIGNATURE),
    "late": ("software", "exception", TEXT, "exception", SIGNATURE),
    "unlike": ("software", "exception", TEXT, "exception", "KeyError: "),
    "kill": ("software", "killed", "was killed by signal 9", "killed", "signal 9"),
    "oom": ("software", "oom_kill", "Out of memory: Killed process 90177", "killed", "oom_kill"),
    "cuda": ("hardware", "cuda_error", "CUDA error: unspecified launch failure", "device", ""),
    "xid": ("hardware", "xid", "Xid 79", "device", ""),
}
LINKS_PER_DRIVER = 8500
_forking = multiprocessing.get_context("fork")


class SetUpFailed(Exception):
    pass


class Dying(NamedTuple):
    spread_s: float = 0.5  # over which the hosts do
    exits_s: float = 0.0  # and the ranks of each
    each_rank: bool = True


AS_RELEASED = Dying()


class Raising(Crowd):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.raised = {}  # host -> the generation that raised
        self.holds_step, self.how = False, AS_RELEASED

    def _advance(self, now_s):
        step = self.step
        super()._advance(now_s)
        if self.holds_step:
            self.step = step

    def _is_down(self, host):
        return self.raised.get(host.name) == host.generation

    def _beat(self, host, ranks, is_stalled, now_s):
        beat = super()._beat(host, ranks, is_stalled, now_s)
        if not (beat.duties and self._is_down(host)):
            return beat
        duty = replace(beat.duties[0], phase="down", moving=False, has_ended=True, late=())
        number = 0 if self.how.each_rank else 1 << 30 | host.number
        return replace(beat, duties=(duty,), calm=0, still=number, untold="")

    def _answer(self, host, ask, now_s):
        if not self._is_down(host):  # its last record is still its latest report
            super()._answer(host, ask, now_s)

    def hear(self, name, message, now_s):
        host, was_down = self.hosts[name], self._is_down(self.hosts[name])
        super().hear(name, message, now_s)
        if was_down and self.how.each_rank and not self._is_down(host):
            host.told = ("down",)  # so it reports that its new ranks move

    def dying(self, name, death):
        """What the agent records, each with its time after the host's first death."""
        host, ns, step = self.hosts[name], time.time_ns(), self.step
        first, view = host.place * RANKS, host.orders.view
        running = []
        for rank in range(first, first + RANKS):
            tp, _, dp = self._channels(rank)
            done = {tp: 12 * step, dp: step + 1, f"vote@0:{self.job.ranks}:1": step}
            done |= {f"pp@{a}>{b}": 3 * step for a, b in ((rank, rank + 8), (rank + 8, rank))}
            done |= {f"regroup@0:{self.job.ranks}:1": 1, "form" + dp[2:]: 1}
            pauses = tuple(Pause(0, 9 + n, random.random(), True, False, 9.0 + n) for n in (0, 1))
            still_s = random.random() / 100
            running.append(
                Position(rank, host.generation, view.number, step, 14, "running", (), done, still_s,
                         pauses=pauses, apart_s=still_s, loaded_s=random.random())
            )  # fmt: skip
        how = self.how
        crashed, told = [replace(each, state="crashed") for each in running], []
        role, kind, text, cause, signature = DEATHS[death]
        if death == "unlike":
            signature += name.translate(str.maketrans("0123456789", "abcdefghij"))
        exits_s = [n * how.exits_s / (RANKS - 1) for n in range(RANKS)]
        if cause == "device":
            gathered = [(0.0, () if death == "xid" else (first,))]
        elif how.each_rank:
            gathered = [(at_s, (first + n,)) for n, at_s in enumerate(exits_s)]
        else:
            gathered = self._gathered(name, first, exits_s, cause == "exception")
        for seq, (at_s, ranks) in enumerate(gathered, host.reported + 1):
            dead, age_s = bisect_right(exits_s, at_s), 99 + random.random()
            shot = Snapshot(view.number, age_s, (*crashed[:dead], *running[dead:]), watched_s=age_s)
            rank = ranks[0] if ranks else -1
            event = Event(
                name, 1, "urgent", seq, seq, ns + seq, ns + seq, view.epoch, host.orders.slot,
                role, kind, f"[rank{rank}]: {text}", rank, Fault(cause, ranks, signature), shot,
            )  # fmt: skip
            told.append((at_s, seal([event])))
        return told

    def _gathered(self, name, first, exits_s, have_raised):
        from firstfault.agent.core.deaths import Deaths  # here, so that it runs on 0.4.0 too

        pace, zero_s, gathered = Pace(name), time.monotonic(), []
        pace.set_job(self.job)
        deaths, ending = Deaths(pace), Ending("crashed", cause="exception")
        for n, at_s in enumerate([*exits_s, inf]):
            while (due_s := deaths.wake_at) < zero_s + at_s:
                gathered += [(due_s - zero_s + 1e-6, tuple(x.ranks)) for x in deaths.take(due_s)]
            if (living := RANKS - 1 - n) >= 0:
                deaths.add(first + n, (0, 0), ending, living, living * have_raised, zero_s + at_s)
        return gathered

    def as_next(self, name, batch):
        """It may have been asked for a report since that was made."""
        host = self.hosts[name]
        host.reported += 1
        if batch.first == host.reported:
            return batch
        return seal([replace(unseal(batch)[0], seq=host.reported, order=host.reported)])


async def drive(job, names, config, control):
    crowd = Raising(job, names, time.monotonic(), time.time_ns())
    crowd.stepped_at_s = control.recv()
    out, links, flying, sent_s, waits_s = [], {}, {}, {}, []
    boxes = {n: Outbox(config.names, URGENT_RESEND_S, MAX_URGENT_SPOOL_BYTES, out) for n in names}
    counts = {"sent": 0, "bytes": 0, "late_s": 0.0}

    def flush(name):
        for effect in out:
            if isinstance(effect, Acknowledged):
                waits_s.append(time.monotonic() - sent_s.pop((name, effect.batch.first)))
            elif isinstance(effect, Broadcast | Send):
                data = frame(effect.message)
                counts["sent"] += 1
                for to in effect.to if isinstance(effect, Broadcast) else (effect.to,):
                    links[name][to].send(data)
        out.clear()
        if boxes[name].busy:
            flying[name] = boxes[name]
        else:
            flying.pop(name, None)

    def submit(name, batch, is_fault):
        sent_s[name, batch.first] = now_s = time.monotonic()
        counts["bytes"] += len(batch.payload)
        boxes[name].submit(batch, now_s, first=is_fault)
        flush(name)

    def hear(name, coordinator, message):
        if isinstance(message, Orders | Ask):
            crowd.hear(name, message, time.monotonic())
        elif isinstance(message, Ack):
            boxes[name].on_ack(coordinator, message, time.monotonic())
            flush(name)

    def connect(name):
        network = Network(Peer("host", name), None)
        links[name] = {
            to.name: network.link(
                to.urgent_address(name), Peer("coordinator", to.name),
                Ack | Ask | Orders | Members, partial(hear, name, to.name),
            )
            for to in config.coordinators
        }  # fmt: skip

    def say(name, message):
        data = frame(message)
        for link in links[name].values():
            link.send(data)

    for number, name in enumerate(names):
        connect(name)
        while number % 64 == 0 and not all(each.connected for each in links[name].values()):
            await asyncio.sleep(0.002)
    gc.freeze()
    gc.disable()
    control.send(None)
    await asyncio.to_thread(control.recv)
    to_prepare, prepared, raising, late, resent_at_s = None, [], [], [], 0.0
    while True:
        began_s = time.monotonic()
        while control.poll():
            word, argument = control.recv()
            if word == "trouble":
                crowd.troubles.append(argument)
            elif word == "prepare":
                crowd.how, deaths = argument
                crowd.holds_step, to_prepare = True, [n for n in names if n in deaths]
            elif word == "raise":
                raising = [(argument + at_s, *rest) for at_s, *rest in prepared]
            elif word == "reconnect":
                for name in names:
                    for link in links[name].values():
                        link.close()
                    connect(name)
            elif word == "count":
                oldest_s = began_s - min(sent_s.values(), default=began_s)
                epochs = [h.orders.view.epoch if h.orders else -1 for h in crowd.hosts.values()]
                down = sum(not k.connected for each in links.values() for k in each.values())
                control.send(counts | {
                    "acked": len(waits_s), "unacked": len(sent_s) + len(raising),
                    "worst_s": max([oldest_s, *waits_s]), "epoch": min(epochs), "down": down,
                })  # fmt: skip
        while to_prepare and time.monotonic() < began_s + 0.03:
            death = deaths[name := to_prepare.pop()]
            from_s = crowd.how.spread_s * (0.2 if death in ("xid", "oom") else random.random())
            if death == "late":
                late.append(name)
                continue
            prepared += [(from_s, name, None)] * (death != "xid")
            prepared += [(from_s + s, name, each) for s, each in crowd.dying(name, death)]
        for name in [n for n in late if 2 * len(crowd.hosts[n].orders.view.healing) > job.dp]:
            late.remove(name)
            raising += [(began_s, name, each) for _, each in crowd.dying(name, "late")[::-1]]
            raising.append((began_s, name, None))
        if to_prepare == []:
            prepared.sort(key=itemgetter(0))
            prepared.reverse()
            to_prepare = None
            control.send(None)
        while raising and (now_s := time.monotonic()) >= raising[-1][0] and now_s < began_s + 0.1:
            _, name, batch = raising.pop()
            host = crowd.hosts[name]
            if batch:
                submit(name, crowd.as_next(name, batch), True)
            elif host.orders.view.epoch == 0:
                crowd.raised[name] = host.generation
                say(name, crowd._beat(host, crowd._ranks(host, now_s), False, now_s))
        for name, message in crowd.say(time.monotonic()):
            if hasattr(message, "payload"):
                submit(name, message, False)
            else:
                say(name, message)
        if (now_s := time.monotonic()) > resent_at_s + 0.1:
            for name in [name for name, box in flying.items() if box.wake_at <= now_s]:
                boxes[name].tick(now_s)
                flush(name)
            resent_at_s = now_s
        counts["late_s"] = max(counts["late_s"], time.monotonic() - began_s)
        await asyncio.sleep(0.001 if raising or to_prepare else 0.02)


class Site:
    def __init__(
        self, stack: ExitStack, folder: Path, hosts: int, coordinators=1, fronts=2, port=21000
    ):
        allow_many_files()
        self.folder, self.entries, self.unread = folder, [], ""
        job = self.job = job_of(
            hosts, 3 * STAGES, Timing(STEP_S, 600.0, RESYNC_S, slack_for(hosts))
        )
        names, ports = job.hosts + job.spares, iter(range(port, port + 999))
        listed = [
            {"name": f"c{n}", "port": next(ports), "api_port": next(ports),
             "bulk_ports": [next(ports)], "urgent_ports": [next(ports) for _ in range(fronts)]}
            for n in range(coordinators)
        ]  # fmt: skip
        members = {"hosts": hostlist.compress(job.hosts), "spares": hostlist.compress(job.spares)}
        folder.mkdir(parents=True)
        self.path = folder / "firstfault.toml"
        self.path.write_text(dump_toml({
            "coordinator": listed,
            "job": {"tp": job.tp, "pp": job.pp, "dp": job.dp, "elastic": True} | members,
            "timing": {"step_s": STEP_S, "collective_timeout_s": 600.0, "resync_s": RESYNC_S},
        }))  # fmt: skip
        config, self.deciders = load_config(self.path), []
        for name in config.names:
            with (folder / f"{name}.log").open("ab") as log:
                command = ["firstfault", "coordinator", "--config", self.path, "--name", name]
                process = subprocess.Popen(command, stdout=log, stderr=log, process_group=0)
            stack.callback(process.wait)
            stack.callback(_end_group, process.pid)
            self.deciders.append(psutil.Process(process.pid))
        self.client = Client([str(config.coordinators[0].api_address)], None, "")
        self.drivers, born_s = [], time.monotonic()
        count = -(-len(names) * coordinators // LINKS_PER_DRIVER)
        for index in range(count):
            ours, theirs = _forking.Pipe()
            share = partial(drive, job, names[index::count], config, theirs)
            process = _forking.Process(target=lambda share=share: uvloop.run(share()))
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            ours.send(born_s)
            self.drivers.append(ours)
        self._answers(120)
        for driver in self.drivers:
            driver.send(None)

        def healed():
            return sum(len(e.record.replicas) for e in self.recorded(records.Healed))

        if not wait_for(lambda: healed() >= job.dp, 120):
            raise SetUpFailed("the job never began")
        time.sleep(3)

    def _answers(self, limit_s):
        if not all(driver.poll(limit_s) for driver in self.drivers):
            raise SetUpFailed("the stand-in hosts do not answer")
        return [driver.recv() for driver in self.drivers]

    def tell(self, word, argument=None):
        for driver in self.drivers:
            driver.send((word, argument))

    def counts(self):
        self.tell("count")
        each = self._answers(60)
        ways = {"worst_s": max, "late_s": max, "epoch": min}
        return {key: ways.get(key, sum)(one[key] for one in each) for key in each[0]}

    def prepare(self, deaths, how):
        self.tell("prepare", (how, deaths))
        self._answers(120)

    def recorded(self, kind):
        try:
            self.entries += self.client.entries(len(self.entries))
        except (Rejected, Unreachable) as error:
            self.unread = str(error)[:200]
        return [entry for entry in self.entries if isinstance(entry.record, kind)]

    def cpu_s(self):
        return sum(self.deciders[0].cpu_times()[:2])

    def until_calm_s(self, limit_s):
        """Until the deciding process next has half a second with time to spare."""
        began_s = time.monotonic()
        while (at_s := time.monotonic()) < began_s + limit_s:
            cpu_s = self.cpu_s()
            time.sleep(0.5)
            if self.cpu_s() - cpu_s < 0.3:
                break
        return at_s - began_s


def _end_group(pid):
    with suppress(ProcessLookupError):
        os.killpg(pid, 9)


def wait_for(found, limit_s):
    until_s = time.monotonic() + limit_s
    while not found():
        if time.monotonic() > until_s:
            return False
        time.sleep(0.1)
    return True


def _deaths(job, event: str) -> dict[str, str]:
    """By host."""
    if not event.startswith(("raise", "kill", "cuda")):
        return {}
    death, _, variant = event.partition("-")
    some = {"third": job.hosts[: job.dp // 3 * STAGES], "one": job.hosts[21:22]}
    deaths = dict.fromkeys(some.get(variant, job.hosts), "unlike" if variant == "unlike" else death)
    deaths |= dict.fromkeys(job.hosts[-STAGES:] if variant == "late" else (), "late")
    return deaths | ({job.hosts[21]: variant} if variant in ("xid", "oom") else {})


def measure(site: Site, event: str, limit_s: float, on_start=lambda: None, how=AS_RELEASED) -> dict:
    """Runs one event until it has been answered and every batch acknowledged, or for `limit_s`."""
    job, pod = site.job, frozenset(site.job.hosts[STAGES : STAGES + len(site.job.hosts) // 16])
    if raising := _deaths(job, event):
        site.prepare(raising, how)
    site.recorded(records.Ruling)
    since, before = len(site.entries), site.counts()
    on_start()
    cpu_s, began_s, began_ns = site.cpu_s(), time.monotonic(), time.time_ns()
    if raising:
        site.tell("raise", began_s)
    elif event == "stall":
        site.tell("trouble", Trouble("reads", frozenset(), began_s))
    elif event == "pod":
        site.tell("trouble", Trouble("dead", pod, began_s))
    elif event == "reconnect":
        site.tell("reconnect")
    elif event == "restart":
        site.client.act("restart", reason="a test")
    seen = {}

    def is_over():
        site.recorded(records.Ruling)
        now_s, counts = time.monotonic() - began_s, site.counts()
        for entry in site.entries[since:]:
            if isinstance(entry.record, records.Ruling):
                seen.setdefault("verdict_s", now_s)  # as a reader of the API sees it
                seen.setdefault("proposed_s", (entry.wall_ns - began_ns) / 1e9)
                seen.setdefault("verdict", entry.record.verdict.summary[:90])
                seen.setdefault("rule", entry.record.verdict.findings[0].rule)
                seen.setdefault("named", len(entry.record.verdict.hosts))
                seen.setdefault("bundle_bytes", len(entry.record.bundle))
                for host in entry.record.verdict.hosts[:3]:
                    seen.setdefault(f"{host} named_s", now_s)
            plan = records.plan_of(entry.record)
            if plan and (
                len(raising) < len(job.hosts) or plan.scope == "full"
            ):  # no replica is left to copy
                seen.setdefault("plan_s", now_s)
                seen.setdefault("plan_epoch", plan.epoch)
        seen.update(counts, sent=counts["sent"] - before["sent"])
        if event in ("calm", "reconnect"):
            return now_s > 10 and not counts["down"]
        if event == "pod":
            rulings = (
                e.record for e in site.entries[since:] if isinstance(e.record, records.Ruling)
            )
            named = {host for each in rulings for host in each.verdict.hosts}
            seen["unnamed"], seen["wrongly_named"] = len(pod - named), len(named - pod)
            return not (seen["unnamed"] or counts["unacked"])
        if event == "stall":
            return "verdict_s" in seen and not counts["unacked"]
        if counts["epoch"] >= seen.get("plan_epoch", inf):
            seen.setdefault("ordered_s", now_s)  # every host holds the plan
        return "plan_s" in seen and "ordered_s" in seen and not counts["unacked"]

    seen["done"] = wait_for(is_over, limit_s)
    plans = [(e.wall_ns, records.plan_of(e.record)) for e in site.entries[since:]]
    for scope in ("partial", "full"):
        at_s = [
            round((ns - began_ns) / 1e9, 1) for ns, plan in plans if plan and plan.scope == scope
        ]
        seen[scope] = f"{len(at_s)}, from {at_s[0]} to {at_s[-1]} s" if at_s else 0
    kinds = [type(entry.record).__name__ for entry in site.entries[since:]]
    return seen | {
        "for_s": time.monotonic() - began_s, "cpu_s": site.cpu_s() - cpu_s,
        "unread": site.unread, "rss_mb": site.deciders[0].memory_info().rss >> 20,
        "records": {kind: kinds.count(kind) for kind in dict.fromkeys(kinds)},
    }  # fmt: skip


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--hosts", type=int, default=3072)
    parser.add_argument("--event", default="raise")
    parser.add_argument("--coordinators", type=int, default=1)
    parser.add_argument("--fronts", type=int, default=2)
    parser.add_argument("--spread", type=float, default=0.5, help="seconds over which hosts die")
    parser.add_argument("--exits", type=float, default=0.1, help="and over which one's ranks do")
    parser.add_argument("--each-rank", action="store_true")
    parser.add_argument("--limit", type=float, default=90.0)
    options = parser.parse_args()
    how = Dying(options.spread, options.exits, options.each_rank)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "site"
        site = Site(stack, folder, options.hosts, options.coordinators, options.fronts)
        seen = measure(site, options.event, options.limit, how=how)
        seen["calm_s"] = seen["for_s"] + site.until_calm_s(options.limit / 3)
    for key, value in seen.items():
        print(f"{key}: {value:.2f}" if isinstance(value, float) else f"{key}: {value}")
    print(f"{seen.get('plan_s', seen['for_s']):.2f} s")


if __name__ == "__main__":
    main()
