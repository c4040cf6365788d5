"""Whether a process may have ended only because it had waited too long for another.

The first to give up looks like a culprit: it ends first, and all the rest then lose it. Any script
may have its own timer, handler and words for that, so no pattern can list them. An end that shows
no fault, or that follows any word of a wait, therefore convicts nobody.
"""

import re
from collections.abc import Collection

# How any library tells of a wait that failed.
_OF_A_WAIT = (
    r"time[ds].?out|\b(?:hangs?|hanging|hung|stuck|stall(?:s|ed)?|deadlock(?:ed)?|unresponsive)\b"
    r"|too long|no progress|g[ai]v(?:e|ing) up|deadline|unreachable|straggl"
    r"|(?:did not|didn't|has not|hasn't|have not|never) (?:arrive|respond|answer|join|reach|show)"
)
# Other lines use these words to tell of a setting, or of work that is done.
_IN_AN_ERROR = re.compile(
    rf"{_OF_A_WAIT}|time ?out|heartbeat|watchdog|\bwait(?:ed|ing)\b|\bpeers?\b|broken ?pipe"
    r"|connection ?(?:was )?(?:reset|refused|closed|lost|aborted)|barrier|rendezvous"
    r"|\b(?:within|after|for|in|than) [\d.]+ ?(?:ms|s|secs?|seconds?|mins?|minutes?)\b"
    r"|\b(?:other|another|all|some|missing|every) (?:ranks?|nodes?|hosts?)\b",
    re.IGNORECASE,
)
_IN_ANY_LINE = re.compile(
    rf"{_OF_A_WAIT}|time ?out(?:!| (?:after|waiting|while|in|on|exceeded|expired|reached))"
    r"|watchdog\b.{0,40}(?:fired|expired|triggered|abort|kill|exit)"
    r"|(?:no|miss(?:ed|ing)|stale|lost|late)(?: \w+)? heartbeat|heartbeats? (?:\w+ )?(?:miss"
    r"|stale|lost|expired|overdue)|failed liveness probe|liveness probe failed|not responding"
    r"|inactivity|failed to (?:send|receive) signal|hybrid.?ep\b.{0,60}timeout"
    r"|\bno (?:\w+ ){1,2}(?:for|in|since|within) (?:the last )?\d|\b(?:idle|silent|inactive) for \d"
    r"|wait(?:ed|ing) (?:for|on) (?:rank|node|host|peer|other|all)"
    r"|\branks? \d+ (?:did not|didn't|has not|hasn't|never|is (?:late|missing|behind|not))"
)
# A wait on no other rank shows in who raised the error, and not in a path or a hint that it quotes.
_RAISED_OUTSIDE_THE_JOB = re.compile(
    r"(?:requests|urllib3?|httpx?|aiohttp|botocore|boto3|subprocess)\.|(?:URL|HTTP)Error\b"
    r"|\S* (?:DataLoader timed out|Caught \w+ in DataLoader worker|HTTPS?ConnectionPool\()"
)
_RANKS = re.compile(r"\branks?[ _=#:]{0,2}[\[({]?(\d{1,7}(?:, ?\d{1,7})*)", re.IGNORECASE)


def is_in_error(name: str, message: str, own_ranks: Collection[int]) -> bool:
    """An error that speaks of another host's rank is no proof of its own host's fault."""
    named = (int(rank) for found in _RANKS.findall(message) for rank in found.split(","))
    if own_ranks and any(rank not in own_ranks for rank in named):
        return True
    words = f"{name} {message}"
    return bool(_IN_AN_ERROR.search(words)) and not _RAISED_OUTSIDE_THE_JOB.match(words)


def is_in_line(line: str) -> bool:
    """For a line that no pattern knows."""
    return bool(_IN_ANY_LINE.search(line.lower()))
