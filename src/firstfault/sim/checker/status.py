"""`status` agrees with what the ranks are doing. Only virtual runs record what it says."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator

from firstfault.sim.checker.run import Run, Step
from firstfault.sim.history import Reported

ASK_EVERY_S = 2.0
SAYS_TRAINING = ("training", "degraded")
# Healthy ranks move at least once a step, and a healthy pass can take three times the usual.
USUAL_STEPS = 3
NEWS_S = 10.0  # for a change on the hosts to reach a coordinator, over a network that loses some


def status_tells_the_truth(run: Run) -> Iterator[str]:
    for spell in _spells(run):
        if lie := _lie(run, spell):
            yield f"{spell[0].coordinator} {lie}"


def _spells(run: Run) -> list[list[Reported]]:
    """Each is one coordinator's reports of one condition, with no break between them."""
    spells: list[list[Reported]] = []
    latest: dict[str, list[Reported]] = {}
    for report in run.history.of(Reported):
        spell = latest.get(report.coordinator, [])
        missed_one = spell and report.at_s - spell[-1].at_s >= 2 * ASK_EVERY_S
        if not spell or missed_one or report.condition != spell[-1].condition:
            spell = latest[report.coordinator] = []
            spells.append(spell)
        spell.append(report)
    return spells


def _lie(run: Run, spell: list[Reported]) -> str:
    condition = spell[0].condition
    if condition in SAYS_TRAINING:
        worst = max(spell, key=lambda report: report.still_s - _usual_s(run, report))
        if worst.still_s > _usual_s(run, worst) + NEWS_S:
            when = f"at {worst.at_s - run.zero_s:.1f} s"
            return f"said {condition!r} {when}, when no rank had moved for {worst.still_s:.0f} s"
    elif condition in ("stalled", "starting"):
        from_s, to_s = spell[0].at_s - run.zero_s, spell[-1].at_s - run.zero_s
        times_s = [step.at_s for step in run.steps if not _is_fenced(run, step)]
        during_s = times_s[bisect_left(times_s, from_s) : bisect_right(times_s, to_s - NEWS_S)]
        # A job can train, and be restarted again, between one question and the next.
        if len(during_s) >= USUAL_STEPS and during_s[-1] - during_s[0] >= ASK_EVERY_S:
            return f"said {condition!r} from {from_s:.1f} to {to_s:.1f} s, while steps went on"
    return ""


def _is_fenced(run: Run, step: Step) -> bool:
    """A replica that is cut off may train on after a full restart."""
    restarts = (plan for made, plan in run.plans if made.at_s < step.at_s and plan.scope == "full")
    return any(plan.epoch > step.lineage for plan in restarts)


def _usual_s(run: Run, report: Reported) -> float:
    """Until a host has seen its ranks take steps, it has only the figure that it was told."""
    true_s, told_s = run.scenario.timing.step_s, run.job.timing.step_s
    at_s = report.at_s - run.zero_s
    starts_s = [made.at_s for made, _ in run.plans if made.at_s <= at_s]
    since_s = max(starts_s) + run.job.timing.resync_s if starts_s else 0.0
    times_s = [step.at_s for step in run.steps]
    steps = bisect_right(times_s, at_s) - bisect_left(times_s, since_s)
    return USUAL_STEPS * (max(true_s, told_s) if steps <= USUAL_STEPS else true_s)
