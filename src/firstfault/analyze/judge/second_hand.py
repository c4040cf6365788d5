"""Whether a process's error may have come of another host, and so is a lead and no proof.

That goes by where the error was raised, by whom it names, and by what the files may have lost.
"""

import re
from collections.abc import Iterator

from firstfault.analyze.judge import lateness, outright
from firstfault.analyze.place.lines import Line
from firstfault.analyze.place.stories import Stories

_OF_ANY_CAUSE = ("exception", "cuda_error")
_OF_A_CALL = re.compile(
    r"\b(?:requests|urllib3?|httpx?|aiohttp|grpc|zmq)\.|(?:URL|HTTP|Connection\w*)Error\b"
    rf"|HTTPS?ConnectionPool\(|\[Errno {lateness.ERRNOS_OF_THE_NETWORK}\]"
)
_OF_A_NUMBER = re.compile(r"\b(?:nans?|infs?|(?:non-?|not )finite|spiky loss)\b", re.IGNORECASE)
_NAME = re.compile(r"(?:(?<![\w./-])|(?<=://))\w[\w.-]*\w")
_ADDRESS = re.compile(r"(?!127\.|0\.)\d{1,3}(?:\.\d{1,3}){3}")


def may_be_a_victims(stories: Stories, error: Line) -> bool:
    return bool(why(stories, error))


def why(stories: Stories, error: Line) -> str:
    """Words that come before the error itself, or "" if it is the host's own."""
    if lateness.may_be_a_wait(stories, error):
        return "it may only have given up a wait"
    if may_be_of_what_it_got(stories, error):
        return "its error may have come of what another host sent, or failed to send"
    if error.kind == "exception" and any(
        _called_a_peer(stories, x) for x in _up_to(stories, error)
    ):
        return "it may have failed to reach another host of the job"
    if error.kind == "exception" and _may_not_be_its_first(stories, error):
        return "its log has lost its beginning, so it may have timed out before this"
    return ""


def may_be_of_what_it_got(stories: Stories, error: Line) -> bool:
    """Then even a host that went on to wait may be the origin."""
    if len(stories.hosts) < 2:
        return False
    if error.kind not in _OF_ANY_CAUSE:
        return error.kind == "cuda_oom" and error.note.site == "objects"
    if any(line.note.site in ("exchange", "objects") for line in _up_to(stories, error)):
        return True
    # Activations carry one GPU's error to whichever rank of its replica checks the result.
    is_of_a_number = error.kind == "exception" and _OF_A_NUMBER.search(error.text("message"))
    return bool(is_of_a_number) and outright.replica_may_span_hosts(stories, error)


def _up_to(stories: Stories, error: Line) -> Iterator[Line]:
    """A script may catch an error, and raise one of its own or fail as it cleans up."""
    yield error
    story = stories.all.get(error.who)
    for line in story.lines if story else ():
        if (
            line.kind in _OF_ANY_CAUSE
            and line.log is error.log
            and line.note.last < error.note.last
        ):
            yield line


def _called_a_peer(stories: Stories, error: Line) -> bool:
    host, said = error.who.host, f"{error.text('exception')} {error.text('message')}"
    names = _NAME.findall(error.text("message"))
    if any(each != host and each in stories.hosts for each in map(stories.named, names)):
        return True
    if len(stories.hosts) < 2 or not (error.note.site == "call" or _OF_A_CALL.search(said)):
        return False
    if any(_ADDRESS.fullmatch(name) and stories.at_address(name) != host for name in names):
        return True
    return stories.has_timed_out and bool(stories.unheard)


def _may_not_be_its_first(stories: Stories, error: Line) -> bool:
    """It takes a rank of another host that it may have been waiting for."""
    is_cut = error.note.first < stories.tails.get(error.log.path, 0)
    return is_cut and any(host != error.who.host for host in stories.with_a_mute_rank)
