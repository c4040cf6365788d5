"""How far an operator's planned work has got."""

from firstfault.job import hostlist
from firstfault.recovery.evictions import are_sound, waiting_hosts
from firstfault.recovery.state import JobState
from firstfault.report import words


def headline(state: JobState) -> str:
    """What follows the sentence on the job's condition."""
    if state.is_resizing:
        return f" It is about to be resized to {words.count(state.wanted_size, 'replica')}."
    if not ((hosts := waiting_hosts(state)) and state.job.standby and are_sound(state, hosts)):
        return ""
    leaving = state.view.leaving
    handing = f", and a standby is taking over from {words.replicas(leaving)}" if leaving else ""
    return f" The job is moving off {hostlist.brief(hosts)}{handing}."
