"""How far an operator's planned work has got, and what it would cost."""

from firstfault.job import hostlist
from firstfault.recovery.evictions import are_sound, waiting_hosts
from firstfault.recovery.state import JobState
from firstfault.report import words
from firstfault.report.models import Status


def headline(state: JobState) -> str:
    """What follows the sentence on the job's condition."""
    if state.is_resizing:
        return f" It is about to be resized to {words.count(state.wanted_size, 'replica')}."
    if not ((hosts := waiting_hosts(state)) and state.job.standby and are_sound(state, hosts)):
        return ""
    leaving = state.view.leaving
    handing = f", and a standby is taking over from {words.replicas(leaving)}" if leaving else ""
    return f" The job is moving off {hostlist.brief(hosts)}{handing}."


def cost_of_evicting(found: Status, replicas: int) -> str:
    if found.standby and not found.paused:
        return "They go in turn, each while a standby covers, so steps stay whole if spares last."
    if not found.elastic:
        return "The script is not elastic, so every rank restarts."
    why = "Plans are paused" if found.standby else "The job has no standby"
    return (
        f"{why}, so steps lack {words.count(replicas, 'replica')} until the move is over: they are "
        "that much smaller or, with a global batch, longer."
    )
