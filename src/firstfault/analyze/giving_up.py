"""Whether a process may have ended only because it had waited too long for another.

The first to give up looks like a culprit: it ends first, and all the rest then lose it. Any script
may have its own timer, handler and words for that, so no pattern can list them. An end that shows
no fault, or that follows any word of a wait, therefore convicts nobody.
"""

import re

# How any library tells of a wait that failed, and the waits that are on no other rank.
_OF_A_WAIT = (
    r"timed.?out|\b(?:hangs?|hanging|hung|stuck|stall(?:s|ed)?|deadlock(?:ed)?|unresponsive)\b"
    r"|too long|no progress|g[ai]v(?:e|ing) up|deadline|unreachable"
)
# Other lines use these words to tell of a setting.
_IN_AN_ERROR = re.compile(
    rf"{_OF_A_WAIT}|time ?out|heartbeat|watchdog|\bwait(?:ed|ing)\b|\bpeers?\b|broken ?pipe"
    r"|connection ?(?:was )?(?:reset|refused|closed|lost|aborted)",
    re.IGNORECASE,
)
_IN_ANY_LINE = re.compile(
    rf"{_OF_A_WAIT}|time ?out(?:!| (?:after|waiting|while|in|on|exceeded|expired|reached))"
    r"|watchdog\b.{0,40}(?:fired|expired|triggered|abort|kill|exit)"
)
_OUTSIDE_THE_JOB = re.compile(r"dataloader|http|url|boto|subprocess|queue", re.IGNORECASE)


def is_in_error(words: str) -> bool:
    return bool(_IN_AN_ERROR.search(words)) and not _OUTSIDE_THE_JOB.search(words)


def is_in_line(line: str) -> bool:
    """For a line that no pattern knows."""
    return bool(_IN_ANY_LINE.search(line.lower())) and not _OUTSIDE_THE_JOB.search(line)
