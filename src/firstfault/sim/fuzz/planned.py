"""An operator's planned work, and what can go wrong in the middle of it."""

from collections.abc import Callable

from firstfault.sim.fuzz import kinds, takeovers
from firstfault.sim.fuzz.draft import ScenarioDraft
from firstfault.sim.fuzz.pace import Tables
from firstfault.sim.rank.process import CHECKPOINT_STEPS


def _soon(draft: ScenarioDraft) -> Tables:
    return {"at_s": draft.seconds(0, 6 * draft.step_s)}


def _meanwhile(draft: ScenarioDraft, of: str) -> Tables:
    on = draft.rng.choice(("injected", "injected", "plan", "resync", "recovered"))
    return {"on": on, "of": of, "delay_s": draft.seconds(0, 3 * draft.step_s + 0.5)}


def _evict(draft: ScenarioDraft, most: int, when: Tables) -> str:
    hosts = draft.rng.sample(draft.job.hosts, draft.rng.randint(1, most))
    fault: Tables = {"kind": "maintenance", "target": hosts}
    if draft.rng.random() < 0.4:
        fault["for_s"] = draft.seconds(0, 12 * draft.step_s + draft.job.timing.resync_s)
    return draft.add(fault, when)


def _evict_twice(draft: ScenarioDraft) -> str:
    first = _evict(draft, 2, _soon(draft))
    _evict(draft, 2, _meanwhile(draft, first))
    return first


def _resize(draft: ScenarioDraft, when: Tables) -> str:
    size = draft.rng.randint(draft.job.min_replicas, draft.job.seats + 2)
    return draft.add({"kind": "resize", "replicas": size}, when)


def _resize_twice(draft: ScenarioDraft) -> str:
    return _resize(draft, _meanwhile(draft, _resize(draft, _soon(draft))))


def _resize_and_evict(draft: ScenarioDraft) -> str:
    return _evict(draft, 2, _meanwhile(draft, _resize(draft, _soon(draft))))


def _resize_and_fail(draft: ScenarioDraft) -> str:
    """The job restarts in full at its new size."""
    first = _resize(draft, _soon(draft))
    draft.add({"kind": "common_cause", "mode": "raise"}, _meanwhile(draft, first))
    return first


def _roll_back(draft: ScenarioDraft) -> str:
    step = CHECKPOINT_STEPS * draft.rng.randint(1, 2)
    when = {"after_step": 2 * CHECKPOINT_STEPS + 3, "delay_s": draft.seconds(0, draft.step_s)}
    return draft.add({"kind": "rollback", "step": step}, when)


def disturb(draft: ScenarioDraft, work: str) -> None:
    """With a host's fault, a coordinator's, both or neither."""
    if draft.rng.random() < 0.6:
        takeovers.stop(draft, draft.rng.randrange(draft.job.dp), _meanwhile(draft, work))
    if draft.rng.random() < 0.5:
        draft.add(kinds.coordinator_trouble(draft, may_lose_disk=True), _meanwhile(draft, work))


WORK: dict[str, Callable[[ScenarioDraft], str]] = {
    "evict one": lambda draft: _evict(draft, 1, _soon(draft)),
    "evict many": lambda draft: _evict(draft, len(draft.job.hosts), _soon(draft)),
    "evict twice": _evict_twice,
    "resize": lambda draft: _resize(draft, _soon(draft)),
    "resize twice": _resize_twice,
    "resize and evict": _resize_and_evict,
    "resize and fail": _resize_and_fail,
    "roll back": _roll_back,
}
