"""A checkpoint is saved before any vote has compared its writer's update.

So it holds a digest of what was learned, and awaits a twin's beside it. It is *disputed* if two
outvote it, or if none agrees and its writer never applied the next step.
"""

from firstfault.torch.checkpoints.saving import DIGESTS, UPDATE, Checkpoints
from firstfault.torch.loop.course import Course
from firstfault.torch.state.tracked import State
from firstfault.torch.transport.runtime import Runtime


def vouch(runtime: Runtime, checkpoints: Checkpoints, course: Course, state: State) -> None:
    twins = (each for each in course.dealt if each != runtime.driver.writer)
    for name, twin in zip(DIGESTS, twins, strict=False):
        if twin == runtime.replica and not state.not_finite():  # which no writer saves
            digest = state.digest_of_learned()
            checkpoints.note_next(runtime.driver.view, course.step, digest.__bytes__, name)


def is_disputed(checkpoints: Checkpoints, loaded: Course) -> bool:
    if not loaded.learned:
        return False
    theirs = list(filter(None, map(checkpoints.next_after_origin, DIGESTS)))
    if not theirs or loaded.learned in theirs:
        return False
    is_outvoted = len(theirs) > len(set(theirs))
    return is_outvoted or checkpoints.next_after_origin(UPDATE) is None
