"""Failures of hosts, ranks and agents.

A host is blameworthy from its fault until the job is whole again. Dead agents, management cuts
and floods stop no training, so they make nobody blameworthy.
"""

import itertools
import random
import signal
import threading
import time
from collections.abc import Callable

from audit import records
from audit.ranks import Rank
from audit.world import World

PAUSED = "rank paused briefly"
QUICK = ("gpu fatal", "fatal record from a monitor", "rank killed")
SLOW = ("rank hung", "host frozen, then a zombie", "host dead")
ZOMBIE_S = 3
OUTLIVES_VERDICT_S = 10
STALL_LIMIT_S = 50


class Episodes:
    """They begin in turn with a pause and a removed spare, a barred spare, and a noted host.

    The rare kinds have fixed turns, so that no run is left without them.
    """

    def __init__(self, world: World) -> None:
        self._world, self._turns = world, itertools.count()

    def __call__(self, rng: random.Random) -> None:
        world, turn = self._world, next(self._turns)
        if turn % 3 == 0 and not world.short:
            _pause_a_rank(world, rng)
            if turn % 7 != 3:  # A rank that is killed wherever it runs needs somewhere to go.
                records.remove_a_spare(world, rng)
        elif turn % 3 == 1 and not world.short:
            records.bar_a_spare(world, rng)
        elif turn % 3 == 2 and not world.short:
            records.note_a_holder(world, rng)
        _episode(world, rng, recurs=turn % 7 == 3)


def _pause_a_rank(world: World, rng: random.Random) -> None:
    """For well under the stall limit. Its replica may sit out, but nobody may be blamed."""
    rank = rng.choice(world.ranks.live())
    world.failure(PAUSED, rank.host)
    rank.send(signal.SIGSTOP)
    time.sleep(rng.uniform(0.5, 5))
    rank.send(signal.SIGCONT)
    world.history.note("pause ended", host=rank.host)
    world.wait(f"the job to be whole after a pause on {rank.host}", world.job_is_whole)
    world.history.note("whole")


def _episode(world: World, rng: random.Random, recurs: bool) -> None:
    """One fault or one operator's restart, and often a second fault during the recovery."""
    hit = list(world.barred)
    endings = []
    if not world.short and recurs:
        _kill_wherever_it_runs(world, rng, hit)
    elif not world.short and rng.random() < 0.17:
        _operator_restart(world, rng)
    else:
        endings.append(strike(world, rng, hit))
    if not world.short and rng.random() < 0.5:
        time.sleep(rng.choice((0, 0.1, 1, 2, 4, 6)))
        endings.append(strike(world, rng, hit))
    for ending in endings:
        ending()
    if world.removed:
        world.api.act("spares", hosts=[world.removed.pop()])
    if world.barred:  # A noted host is not listed as aside.
        world.api.act("release", hosts=sorted(world.barred))
        world.barred.clear()
    world.wait(
        f"the job to be whole, with no host aside, after faults on {hit}",
        lambda: release(world) and world.job_is_whole(),
    )
    if not world.short:  # with a generator of its own, so that it changes no other draw
        records.repeat_a_released_line(world, random.Random(len(hit)))
        world.wait("a repeated line's host to be tested", lambda: release(world))
    world.history.note("whole")


def disturb(world: World, rng: random.Random) -> None:
    cluster = world.cluster
    host = rng.choice(cluster.hosts)
    time.sleep(rng.uniform(1, 4))
    if rng.random() < 0.25 and not cluster.shape.changes:
        world.failure("host cut from the coordinators", host)
        ways = {way for c in cluster.coordinators for way in ((host, c), (c, host))}
        cluster.network.cuts |= ways
        time.sleep(rng.choice((1, 2) if world.short else (1, 3, 13)))
        cluster.network.cuts -= ways
        threading.Thread(target=_note_return, args=(world, host), daemon=True).start()
    elif world.agent_locks[host].acquire(blocking=False):
        world.failure("agent killed", host)
        cluster.kill(host)
        time.sleep(rng.uniform(0, 2))
        cluster.start(host)
        threading.Thread(target=_note_return, args=(world, host), daemon=True).start()
        world.agent_locks[host].release()


def _note_return(world: World, host: str) -> None:
    if world.cluster.connects(host):
        world.history.note("agent back", host=host)


def _operator_restart(world: World, rng: random.Random) -> None:
    if rng.random() < 0.5:
        world.api.act("restart", reason="audit")
    else:
        world.api.act("evict", hosts=[rng.choice(world.ranks.live()).host], reason="audit")


def _kill_wherever_it_runs(world: World, rng: random.Random, hit: list[str]) -> None:
    """Kills a rank, and then two successors as they start, as an error of the job's would."""
    rank = rng.choice([each for each in world.ranks.live() if each.host not in hit])
    world.burst.set()
    for turn in range(3):
        rank = _await_successor(world, rank) if turn else rank
        hit.append(rank.host)
        world.fault("rank killed", rank)
        rank.send(signal.SIGKILL)
        _await_plan(world, rank)


def _await_successor(world: World, old: Rank) -> Rank:
    found: list[Rank] = []

    def look() -> list[Rank]:
        release(world)  # The kill may have been its host's last strike, with no spare left.
        live = world.ranks.live()
        found.extend(r for r in live if r.rank == old.rank and r.generation > old.generation)
        return found

    world.wait(f"a successor of rank {old.rank}", look)
    return found[-1]


def strike(world: World, rng: random.Random, hit: list[str]) -> Callable[[], None]:
    """Injects a fault, and returns what waits for its plan and then mends the host."""
    if not (candidates := [r for r in world.ranks.live() if r.host not in hit]):
        return lambda: None
    rank = rng.choice(candidates)
    how = rng.choice(QUICK if world.short else QUICK + SLOW)
    hit.append(rank.host)
    world.burst.set()
    if how.startswith("host"):
        return _freeze(world, rank, how)
    world.fault(how, rank)
    if how == "rank hung":
        return _hang(world, rank)
    if how == "gpu fatal":
        records.log_fatal(world, rank.host)
    if how != "fatal record from a monitor":
        rank.send(signal.SIGKILL)
    else:
        # The ranks are left running: a kill before a delayed post would be a second fault.
        records.post_fatal(world, rng, rank.host)
    return lambda: _await_plan(world, rank)


def _hang(world: World, rank: Rank) -> Callable[[], None]:
    await_end = _stall(world, rank)
    rank.send(signal.SIGSTOP)

    def wake() -> None:
        if not await_end():
            rank.send(signal.SIGCONT)

    return wake


def _stall(world: World, rank: Rank) -> Callable[[], bool]:
    """Returns what waits for the plan, and says whether it came.

    A plan may wait for the time-out. Where that is ten minutes, the stall ends after its verdict
    and the stall limit.
    """
    api, before, began_s = world.api, world.api.verdicts_read(rank.host), time.time()

    def is_replaced() -> bool:
        return api.generation_of(rank.rank) > rank.generation

    def await_end() -> bool:
        if not world.cluster.shape.has_defaults:
            _await_plan(world, rank)
            return True
        world.wait(
            f"a verdict on {rank.host}, or a plan",
            lambda: is_replaced() or api.verdicts_read(rank.host) > before,
        )
        until_s = max(time.time(), began_s + STALL_LIMIT_S) + OUTLIVES_VERDICT_S
        world.wait("the stall to end", lambda: is_replaced() or time.time() > until_s)
        if not (replaced := is_replaced()):
            world.history.note("stall ended", **rank.fields())
        return replaced

    return await_end


def _freeze(world: World, rank: Rank, how: str) -> Callable[[], None]:
    cluster, host = world.cluster, rank.host
    world.agent_locks[host].acquire()
    world.fault(how, rank)
    await_end = _stall(world, rank)
    cluster.send_host(host, signal.SIGSTOP)
    frozen = world.ranks.live(host)
    for each in frozen:
        each.send(signal.SIGSTOP)

    def thaw() -> None:
        replaced = await_end()
        if how == "host dead":
            for each in frozen:
                each.send(signal.SIGKILL)
            cluster.send_host(host, signal.SIGKILL)
            cluster.kill(host)
            cluster.start(host)
        else:
            # The ranks wake first, with no agent to tell them of the plan or to kill them.
            for each in frozen:
                if replaced:
                    world.history.note("zombie", **each.fields())
                each.send(signal.SIGCONT)
            time.sleep(ZOMBIE_S)
            cluster.send_host(host, signal.SIGCONT)
        world.agent_locks[host].release()

    return thaw


def _await_plan(world: World, rank: Rank) -> None:
    world.wait(
        f"a plan that replaces rank {rank.rank} of generation {rank.generation} on {rank.host}",
        lambda: world.api.generation_of(rank.rank) > rank.generation,
    )


def release(world: World) -> bool:
    """Returns repaired hosts to the pool, and says whether none is aside.

    An absent host and a suspect must come back by themselves, so they are left alone.
    """
    if not (status := world.api.current("/v1/status")):
        return False
    aside = [row["host"] for row in status["aside"] if row["standing"] not in ("absent", "suspect")]
    if hosts := [host for host in aside if host not in world.barred]:
        world.api.act("release", hosts=hosts)
    return not status["aside"]
