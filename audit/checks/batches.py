"""A fault changes neither what is trained nor, with a standby, any step but the one in flight."""

import collections
import math
from collections.abc import Iterator
from statistics import fmean

from audit.checks.fencing import lineage_of
from audit.checks.record import Record
from audit.counting import mark
from audit.history import Note
from audit.layout import replica_of

_Steps = dict[tuple[int, int], list[Note]]  # by lineage and number


def _steps(record: Record) -> _Steps:
    notes, steps = record.of("trained"), collections.defaultdict(list)
    lineages = {each: lineage_of(record, each) for each in {note["generation"] for note in notes}}
    for note in notes:
        steps[lineages[note["generation"]], note["number"]].append(note)
    return dict(sorted(steps.items()))


def _batches(note: Note) -> list[int]:
    return sorted(batch for share in note["shares"] for batch in share)


def batches(record: Record) -> Iterator[str]:
    """Each step's gradient is the mean of the batches that it lists, and each is trained once.

    With a global batch, they are the next so many. Otherwise a batch that was lost comes later.
    """
    total, final = record.of("goal")[0].get("global_batches"), dict[int, list[int]]()
    for (lineage, number), notes in _steps(record).items():
        step, listed = f"step {number} of lineage {lineage}", _batches(notes[0])
        if any(_batches(note) != listed for note in notes):
            yield f"ranks list different batches for {step}"
        elif not all(listed and math.isclose(n["mean"], fmean(map(mark, listed))) for n in notes):
            yield f"the gradient of {step} is not that of its batches, {listed}"
        if total and listed != [*range(number * total, (number + 1) * total)]:
            yield f"{step} trained {listed}, and not the next {total} batches"
        if number in final:  # a restart has gone back to here
            final = {earlier: each for earlier, each in final.items() if earlier < number}
        final[number] = listed
    counts = collections.Counter(batch for listed in final.values() for batch in listed)
    if twice := sorted(batch for batch, times in counts.items() if times > 1):
        yield f"batches {twice[:8]} were trained twice"
    # A step may be decided and saved by ranks that all die before they print it.
    unseen = max(final, default=-1) + 1 - len(final)
    most = total or record.job.get("dp", 0)  # in a step. The last one's may be yet to come again
    skipped = set(range(max(counts, default=0) - most)).difference(counts)
    if len(skipped) > unseen * most:
        yield f"batches {sorted(skipped)[:8]} were never trained"


def strength(record: Record) -> Iterator[str]:
    """While a step's worth of replicas go on, it is short or long only if one has just been lost.

    One that dies between a vote and its line of output is missed a step early, so it looks at two.
    """
    steps, job = _steps(record), record.job
    present = {key: {replica_of(job, n["rank"]) for n in notes} for key, notes in steps.items()}
    for (lineage, number), (note, *_) in steps.items():
        seats, total = job["dp"] - job["standby"], record.of("goal")[0]["global_batches"]
        earlier, last, now = (present.get((lineage, number - n), set()) for n in (2, 1, 0))
        if len(last) < seats or not earlier <= last <= now or _regrouped(record, steps, note):
            continue
        step = f"step {number} of lineage {lineage}"
        if not total and len(_batches(note)) != seats:
            yield f"{step} trained {_batches(note)}, though nobody was lost in it"
        elif total and max(map(len, note["shares"])) > math.ceil(total / seats):
            yield f"{step} had the shares {note['shares']}, though nobody was lost in it"


def _regrouped(record: Record, steps: _Steps, note: Note) -> bool:
    """Whether a replica sat out in this step. It may have come back within it, with its seat."""
    before = steps.get((lineage_of(record, note["generation"]), note["number"] - 1), [note])
    # A line is read up to a second after it is printed.
    return any(before[0]["at_s"] - 1 < e.at_s < note["at_s"] for e in record.typed("SitOut"))
