"""Turns the physical model's acts into calls on a simulated rank's fault seams."""

from firstfault.effects import Now
from firstfault.sim import faults
from firstfault.sim.physical.physics import Act
from firstfault.sim.rank.checks import Error
from firstfault.sim.rank.core import Rank
from firstfault.sim.rank.effects import Effect


def afflict(rank: Rank, act: Act, next_step: int, now: Now) -> list[Effect]:
    """Carries out a "rank_fault" or a "rank_heal".

    `next_step` is one that no rank has begun yet. A job-wide cause strikes them all there.
    """
    match act.do, act.what:
        case "rank_fault", "hang":
            return rank.hang(now)
        case "rank_fault", "storage_wait":
            return rank.hang(now, "read")
        case "rank_heal", "storage_wait":
            return rank.mend("read", now)
        case "rank_fault", "dead_device":
            return rank.kill_device(now)
        case "rank_fault", "device_error":
            return rank.crash("device", now)
        case "rank_fault", ("oom_kill" | "segfault" | "exception") as cause:
            return rank.crash(cause, now)
        case "rank_fault", "mismatch":
            return rank.mismatch(now)
        case "rank_fault", "wrong_numbers" if isinstance(fault := act.fault, faults.WrongNumbers):
            rank.miscalculate(Error(fault.size, fault.where, fault.once))
        case "rank_heal", "wrong_numbers":
            rank.miscalculate(None)
        case "rank_fault", "bad_batch" if isinstance(act.fault, faults.BadBatch):
            rank.read_bad_batch_at(next_step, act.fault.size)
        case "rank_fault", "raise":
            return rank.raise_at(next_step, now)
        case "rank_fault", "storage_stall":
            return rank.stall_storage_at(next_step, now)
        case "rank_heal", ("hang" | "mismatch") as ailment:
            return rank.mend(ailment, now)
        case "rank_heal", "storage_stall":
            return rank.mend("storage", now)
    return []  # a process whose device died does not come back with the device
