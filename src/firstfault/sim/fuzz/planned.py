"""An operator's planned work, and what can go wrong in the middle of it."""

from collections.abc import Callable

from firstfault.sim.fuzz import kinds, takeovers
from firstfault.sim.fuzz.draft import ScenarioDraft
from firstfault.sim.fuzz.pace import Tables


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
}
