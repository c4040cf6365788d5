"""What becomes of a job whose twins hold different states.

| They differ | Then |
|---|---|
| From a majority | The odd ones take its state. What one of them has just saved is saved again |
| In a joiner, from its only twin | The job is refused, and any leftover is named |
| With no majority, as a host's error would leave them | All go back to the checkpoint |
| Otherwise, or again after either of those | The job is refused |

State that a script does not track shows as a difference too, in a process that has taken a copy.
A restart would lose that state in all alike, and so hide it. So none follows a copy.
"""

import time
from collections.abc import Callable

import msgspec

from firstfault.rank.driver import effects
from firstfault.torch.checkpoints.saving import Checkpoints
from firstfault.torch.checks import leftovers
from firstfault.torch.checks.seal import listed
from firstfault.torch.loop.course import Course
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import digests, snapshot
from firstfault.torch.state.tracked import State
from firstfault.torch.transport.runtime import Runtime

MAX_HEALS_IN_A_ROW = 2
OTHER_SHARD_S = 10.0  # for the shard that differs to end the job, with a message that names the key
MAX_NAMED_KEYS = 3
PARTED = "parted"  # the mark of a lineage that was given up for a difference
_LACKED = (
    ". The joiner lacked {} as the last iteration had left that. If the update reads it, keep it "
    "in a firstfault.torch.Counts at the end of job.track(), or work it out from step.number"
)

Exchange = Callable[[bytes], list[bytes]]  # it gives nothing if twins cannot be asked


class Differences:
    def __init__(self, runtime: Runtime, checkpoints: Checkpoints) -> None:
        self._runtime, self._checkpoints = runtime, checkpoints
        self.has_copied = False  # this process, from a twin
        self.before: leftovers.Values = {}  # as the last step that it has decided began
        self.at_the_end: dict[str, bytes] | None = None  # its own, of the latest loop

    def settle(
        self,
        order: effects.Differs,
        course: Course,
        state: State,
        is_saved: bool,
        summed: leftovers.Values | None,
        exchange: Exchange,
    ) -> None:
        """Returns if the odd ones may take their twins' state. `summed` is None at a loop's end."""
        runtime, odd = self._runtime, {*order.replicas}
        is_hopeless = order.split or course.note_differing(order.replicas) > MAX_HEALS_IN_A_ROW
        is_unproven = len(course.dealt) > 1 == len({*course.dealt} - odd) and not is_hopeless
        names = (
            leftovers.found(self.before, summed or self._at_the_end(exchange))
            if is_unproven
            else []
        )
        if is_hopeless or is_unproven:
            if refusal := self._give_up(order, course, state, is_saved, exchange, is_unproven):
                raise (
                    RefusalError(f"{refusal}{_LACKED.format(listed(names))}") if names else refusal
                )
        elif runtime.replica in odd and runtime.shard == 0:
            runtime.say(
                f"replica {runtime.replica} differed from its twins after {order.step} steps, "
                "and takes their state"
            )

    def _at_the_end(self, exchange: Exchange) -> leftovers.Values:
        sent = exchange(msgspec.msgpack.encode((self._runtime.replica, self.at_the_end)))
        return dict(map(msgspec.msgpack.decode, sent))

    def succeeds_the_writer(self, order: effects.Differs) -> bool:
        """If so, its save of that step is to replace the odd writer's."""
        driver = self._runtime.driver
        was_second = not all(map(driver.would_write_before, order.replicas))
        if is_so := driver.writes_checkpoints and was_second:
            self._checkpoints.doubted_step = order.step
        return is_so

    def _give_up(
        self,
        order: effects.Differs,
        course: Course,
        state: State,
        is_saved: bool,
        exchange: Exchange,
        may_heal: bool,
    ) -> RefusalError | None:
        """None if it `may_heal`, and only another shard differs, whose ranks then decide."""
        own = digests.by_path(tree := state.without_buffers())
        # A job's first steps hold no work worth a restart, and most mistakes show in them.
        is_barred = self.has_copied or (course.loop == 1 and course.step <= course.check_until)
        is_barred |= is_saved and state.passes_change_weights  # no twin can dispute that checkpoint
        is_barred = is_barred or not order.split or not self._checkpoints.mark_once(PARTED)
        sent = set(exchange(msgspec.msgpack.encode((own, is_barred))))
        said = [msgspec.msgpack.decode(each, type=tuple[dict[str, bytes], bool]) for each in sent]
        theirs = [each for each, _ in said]
        paths = dict.fromkeys(path for each in (own, *theirs) for path in each)
        keys = [path for path in paths if len({each.get(path) for each in theirs}) > 1]
        keys.sort(
            key=snapshot.dense(tree).__contains__
        )  # a rate or a count is more often the cause
        if said and not keys and may_heal:
            return None
        if not keys:
            time.sleep(OTHER_SHARD_S)
        more, odd = len(keys) - MAX_NAMED_KEYS, ", ".join(map(str, order.replicas))
        named = ", ".join(keys[:MAX_NAMED_KEYS] + [f"and {more} more"] * (more > 0))
        who = f"replica {odd} and the rest" + ", again and again," * (not may_heal)
        who = "replicas" if order.split else who
        what = f"{named or 'tracked state'} differs between {who} after {order.step} steps"
        if said and not any(bars for _, bars in said) and state.reusable().keys() >= set(keys):
            self._runtime.restart(f"{what}, and no majority says which is right")
        saved = f". The checkpoint of step {order.step} may hold the wrong one" * is_saved
        return RefusalError(
            f"{what}. Either a host got an update wrong, or the script updates replicas "
            "differently, and nothing says which. Change shared state only from tracked state, "
            "averaged gradients and step.shared, and give what belongs to one replica to "
            "track(..., own=[...]). Give gradients that are in no .grad to "
            "step.reduce(buffers=...). If the script does all that, test the hosts, and run the "
            f"job again to resume from its checkpoint{saved}"
        )
