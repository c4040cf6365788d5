"""How each kind of fault is drawn, and the exact answer that each lasting one should get."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from firstfault.sim.fuzz.draft import ScenarioDraft
from firstfault.sim.fuzz.pace import WITHIN, Tables

ALL_TO_ALL = 8  # members of a larger group talk only to their neighbours in a tree
BRIEFLY_SLOW_STEPS = 2  # a host that stays slow for longer may be named
NO_STAND_IN_SHARE = 1 / 3  # of dead agents, whose hosts can then be judged only from outside
LONGEST_FLOOD_S = 20.0  # each line costs as much as a rank's pass
LONGEST_OUTAGE_S = 200.0  # a longer one shows nothing more, and costs more


class Lasting(NamedTuple):
    """A fault that the job cannot ride out."""

    fault: Tables
    hosts: list[str]
    accept: list[str]

    @property
    def costs(self) -> int:
        """The most hosts that a right answer sets aside."""
        return max(answer.count(",") + answer.count(":") for answer in self.accept)


def _on_host(kind: str, **more: object) -> Callable[[ScenarioDraft], Lasting]:
    def draw(draft: ScenarioDraft) -> Lasting:
        host = draft.host()
        return Lasting({"kind": kind, "target": [host], **more}, [host], [f"root:{host}"])

    return draw


def _on_rank(kind: str, **choices: tuple[object, ...]) -> Callable[[ScenarioDraft], Lasting]:
    def draw(draft: ScenarioDraft) -> Lasting:
        more = {key: draft.rng.choice(options) for key, options in choices.items()}
        return _on_host(kind, gpu=draft.rng.randrange(draft.job.ranks_per_host), **more)(draft)

    return draw


def _late_record(draft: ScenarioDraft) -> Lasting:
    delay_s = draft.seconds(0.01, 1.5 * draft.limit_s)
    return _on_rank("gpu_fatal", code=("xid48", "xid119"), report_delay_s=(delay_s,))(draft)


def _mismatch(draft: ScenarioDraft) -> Lasting | None:
    """Of two members that disagree, nothing says which is wrong."""
    if draft.job.tp == draft.job.dp == 1:
        return None  # a pipeline alone has no collective to disagree in
    drawn, topology = _on_rank("collective_mismatch")(draft), draft.topology
    rank = topology.ranks_at(draft.job.hosts.index(drawn.hosts[0]))[drawn.fault["gpu"]]
    for group in (topology.tensor_group(rank), topology.data_group(rank)):
        if len(group) == 2 and len(pair := dict.fromkeys(map(draft.host_of, group))) == 2:
            drawn.accept.append(f"ambiguous:{','.join(pair)}")
    return drawn


def _dead_path(draft: ScenarioDraft) -> Lasting | None:
    """Only a path that the job uses can stop it."""
    topology, rank = draft.topology, draft.rng.randrange(draft.job.ranks)
    groups = (topology.tensor_group(rank), topology.data_group(rank))
    peers = [peer for group in groups if len(group) <= ALL_TO_ALL for peer in group]
    if topology.stage(rank) + 1 < draft.job.pp:
        peers.append(topology.rank(topology.replica(rank), topology.shard(rank) + topology.width))
    ends = [draft.host_of(rank), draft.host_of(draft.rng.choice(peers))]
    if ends[0] == ends[1]:
        return None
    fault = {"kind": "path_blackhole", "target": ends, "one_way": draft.rng.random() < 0.5}
    return Lasting(fault, ends, [f"ambiguous:{','.join(ends)}"])


def _dead_switch(draft: ScenarioDraft) -> Lasting:
    rack = f"rack{draft.rng.randrange(len(draft.job.hosts)) // draft.scenario.job.hosts_per_rack}"
    hosts = list(draft.racks[rack])
    return Lasting({"kind": "switch_down", "target": [rack]}, hosts, [f"root:{','.join(hosts)}"])


def _job_wide(mode: str) -> Callable[[ScenarioDraft], Lasting]:
    def draw(draft: ScenarioDraft) -> Lasting:
        fault: Tables = {"kind": "common_cause", "mode": mode}
        if mode == "storage_stall":
            fault["until"] = {"on": "verdict"}
        return Lasting(fault, [], ["unattributed"])

    return draw


def storage_wait(draft: ScenarioDraft) -> Lasting:
    fault = _on_rank("storage_wait")(draft).fault | {"until": {"on": "verdict"}}
    return Lasting(fault, [], ["unattributed"])


# A draw gives None if it does not fit the job.
ON_ONE_HOST: dict[str, Callable[[ScenarioDraft], Lasting | None]] = {
    "gpu_fatal": _on_rank("gpu_fatal", code=("xid48", "xid79", "xid119")),
    "gpu_fatal, late record": _late_record,
    "gpu_hang": _on_rank("gpu_hang"),
    "rank_crash, killed": _on_rank("rank_crash", cause=("oom_kill", "segfault")),
    "rank_crash, exception": _on_rank("rank_crash", cause=("exception",)),
    "host_crash": _on_host("host_crash"),
    "host_freeze": _on_host("host_freeze"),
    "nic_down": _on_host("nic_down"),
}
LASTING = ON_ONE_HOST | {
    "collective_mismatch": _mismatch,
    "path_blackhole": _dead_path,
    "switch_down": _dead_switch,
    "common_cause, raise": _job_wide("raise"),
    "common_cause, storage": _job_wide("storage_stall"),
}


def lasting(draft: ScenarioDraft, names: Sequence[str]) -> Lasting:
    """One of these kinds, among which some must fit every job."""
    while (drawn := LASTING[draft.rng.choice(names)](draft)) is None:
        pass
    return drawn


BLOCKING = ("gpu_hang", "host_freeze", "nic_down", "path_blackhole", "switch_down")


def blip(draft: ScenarioDraft) -> Tables:
    """Blocks the job for less than the stall limit: a third of the time, for nearly all of it."""
    share = 1.0 if draft.rng.random() < 1 / 3 else draft.rng.uniform(0.01, 1.0)
    for_s = round(share * draft.rides_out_s(draft.limit_s), 3)
    return lasting(draft, BLOCKING).fault | {"for_s": for_s}


def outage(draft: ScenarioDraft) -> Lasting:
    """Lasts long enough for a verdict, and ends inside the time-out. It may hit several hosts."""
    drawn = lasting(draft, (*BLOCKING, "nic_down", "common_cause, storage"))
    fault = {key: value for key, value in drawn.fault.items() if key != "until"}
    if fault["kind"] in ("nic_down", "host_freeze") and draft.rng.random() < 0.5:
        fault["target"] = draft.rng.sample(draft.job.hosts, len(draft.job.hosts) // 2)
    longest_s = min(LONGEST_OUTAGE_S, draft.rides_out_s(draft.timeout_s))
    fault["for_s"] = draft.seconds(min(draft.limit_s, longest_s), longest_s)
    return drawn._replace(fault=fault)


def decoy(draft: ScenarioDraft, host: str) -> Tables:
    """Alarms, or hides evidence, but never holds the job up."""
    rng, for_s = draft.rng, draft.seconds(0.1, 3 * draft.limit_s)
    codes = ("xid45", "xid63", "ecc_corrected", "ib_retry_exceeded")
    late = {"lag_s": draft.seconds(0.05, draft.limit_s), "duplicate": 0.3, "reorder": True}
    factor = round(min(rng.choice((1.5, 2.0)), WITHIN * draft.limit_s / draft.longest_pass_s), 3)
    slow_s = round(BRIEFLY_SLOW_STEPS * factor * draft.step_s, 3)
    options: tuple[Tables, ...] = (
        {"kind": "benign_error", "code": rng.choice(codes), "count": rng.choice((1, 40))},
        {"kind": "log_flood", "per_s": 50.0, "for_s": min(for_s, LONGEST_FLOOD_S)},
        {"kind": "clock_step", "by_ms": rng.choice((-60_000.0, -400.0, 400.0, 60_000.0))},
        {"kind": "straggler", "factor": factor, "for_s": min(for_s, slow_s)},
        {"kind": "telemetry_lag", "for_s": for_s, **late},
        {"kind": "reporter_crash", "for_s": for_s},
        {"kind": "mgmt_partition", "for_s": for_s},
    )
    fault = rng.choice(options) | {"target": [host]}
    if fault["kind"] == "reporter_crash" and rng.random() < NO_STAND_IN_SHARE:
        fault["stand_in"] = False
    return fault


def coordinator_trouble(draft: ScenarioDraft, may_lose_disk: bool) -> Tables:
    """It always ends. Only a minority ever loses a disk, which is what durability promises."""
    rng = draft.rng
    few = rng.choice((["leader"], ["leader"], ["follower"]))
    many = rng.choice((few, few, ["leader", "follower"], ["all"]))
    disk = rng.choice(("empty", "old", "corrupt")) if may_lose_disk else "intact"
    options: tuple[Tables, ...] = (
        {"kind": "coord_crash", "target": many, "power_loss": rng.random() < 0.5},
        {"kind": "coord_crash", "target": few, "power_loss": True, "disk": disk},
        {
            "kind": "coord_stall",
            "target": many,
            "what": rng.choice(("process", "disk", "disk_full")),
        },
        {"kind": "coord_partition", "sides": [few, ["rest"]]},
        {"kind": "coord_partition", "sides": [["leader"], ["follower"], ["rest"]]},
    )
    return rng.choice(options) | {"for_s": draft.seconds(0.05, 2 * draft.limit_s)}
