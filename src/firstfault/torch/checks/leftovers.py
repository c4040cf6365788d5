"""Why a joiner's first updates may differ from those of its only twin, with both hosts sound.

An update may use a *leftover*: an untracked value that the last iteration set, such as the next
rate. A joiner lacks it for one step. The two show that by digests of what their scripts have
changed: a leftover differed as the step began, and is now equal.
It only goes into the refusal, since nothing shows that the update has read it.
"""

from collections.abc import Iterable, Mapping

from firstfault.rank.driver.stepping import JOINER_STEPS
from firstfault.torch.loop.course import Course

Values = Mapping[int, dict[str, bytes] | None]  # by replica, as `Seal.values`


def may_matter(course: Course) -> bool:
    """While only one replica has trained for longer than a joiner."""
    since = (course.joined_at.get(each) for each in course.dealt)
    return sum(each is None or course.step - each > JOINER_STEPS for each in since) < 2


def found(before: Values, now: Values) -> list[str]:
    """As the last step began, and after it. A replica that has joined since does not count."""
    later = [now.get(replica) for replica in before]
    return [] if None in later else sorted(_differing(before.values()) - _differing(later))


def _differing(values: Iterable[dict[str, bytes] | None]) -> set[str]:
    given = [each for each in values if each is not None]
    names = {name for each in given for name in each}
    return {name for name in names if len({each.get(name) for each in given}) > 1}
