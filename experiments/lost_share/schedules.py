"""What each way of training a lost share costs a step, in a model of the pipeline's passes alone.

    python experiments/lost_share/schedules.py

The main job: 32 microbatches go through 16 stages, one forward and one backward, in 9.76 s of a
10 s step. News of the loss comes at 200 moments of the step. A pass waits for its input and for its
stage's last pass. An empty place takes no time here, so the last column adds its estimated cost.
journal/spare-places-in-a-pipeline.md has the results.
"""

from functools import cache
from math import ceil
from statistics import fmean

STAGES, SHARE, STEP_S, PASSES_S, MOMENTS = 16, 32, 10.0, 9.76, 200
BATCH_S = PASSES_S / (SHARE + STAGES - 1)
TAKES_S = {"forward": BATCH_S / 3, "backward": 2 * BATCH_S / 3}
EMPTY_S, FAULTS_AN_HOUR = 0.05 / 32, 5


@cache
def play(places: tuple[bool, ...]) -> tuple[float, list[float]]:
    """When a round ends, and when its first stage comes to each place. False is an empty one."""
    orders = []
    for stage in range(STAGES):
        ahead, order = min(STAGES - 1 - stage, len(places)), []
        for place in range(len(places) + ahead):
            order += [("forward", place)] * (place < len(places))
            order += [("backward", place - ahead)] * (place >= ahead)
        orders.append(order)
    ends_s, free_s, comes_s = {}, [0.0] * STAGES, []
    while any(orders):
        for stage, order in enumerate(orders):
            while order:
                way, place = order[0]
                source = stage - 1 if way == "forward" else stage + 1
                if 0 <= source < STAGES and (source, way, place) not in ends_s:
                    break
                comes_s += [free_s[0]] * (stage == 0 and way == "forward")
                begins_s = max(free_s[stage], ends_s.get((source, way, place), 0.0))
                free_s[stage] = ends_s[stage, way, place] = begins_s + TAKES_S[way] * places[place]
                del order[0]
    return max(free_s), comes_s


def round_s(batches: int) -> float:
    return play((True,) * batches)[0]


def second_round(news_s: float) -> float:
    return max(news_s, PASSES_S) + round_s(1)


def spare_places(count: int):
    """The first of them that the first stage has yet to come to is filled."""

    def ends_s(news_s: float) -> float:
        comes_s = play((True,) * SHARE + (False,) * count)[1][SHARE:]
        at = next((at for at, each in enumerate(comes_s) if each >= news_s), None)
        spare = tuple(place == at for place in range(count))
        return second_round(news_s) if at is None else play((True,) * SHARE + spare)[0]

    return ends_s


def idle_standbys(count: int):
    """They begin at the news, as shadows would if a pipeline could be interrupted."""
    return lambda news_s: min(
        second_round(news_s), max(PASSES_S, news_s + round_s(ceil(SHARE / count)))
    )


def two_rounds(news_s: float) -> float:
    """Every step has two rounds, and the second takes one more if it has yet to begin."""
    half_s = round_s(SHARE // 2)
    return 2 * half_s + (BATCH_S if news_s <= half_s else round_s(1))


# Each with what it adds to a step that has no fault.
WAYS = {
    "A second round": (second_round, 0.0),
    "One idle standby": (idle_standbys(1), 0.0),
    "Four idle standbys": (idle_standbys(4), 0.0),
    "Two rounds in every step": (two_rounds, 2 * round_s(SHARE // 2) - PASSES_S),
    **{f"Spare places: {n}": (spare_places(n), n * EMPTY_S) for n in (1, 2, 4, 8, 16)},
}

if __name__ == "__main__":
    comes_s = play((True,) * SHARE + (False,))[1][SHARE]
    print(f"The first stage comes to a spare place after {comes_s:.2f} s.\n")
    print("| Way | Lost: mean, worst | A calm step's cost, ms | Both, in seconds an hour |")
    print("|---|---|---|---|")
    for name, (way, calm_s) in WAYS.items():
        usual_s = PASSES_S + calm_s * (way is two_rounds)
        lost_s = [way((at + 0.5) / MOMENTS * STEP_S) - usual_s for at in range(MOMENTS)]
        hour_s = FAULTS_AN_HOUR * fmean(lost_s) + calm_s * 3600 / STEP_S
        lost = f"{fmean(lost_s):.2f}, {max(lost_s):.2f}"
        print(f"| {name} | {lost} | {calm_s * 1e3:.1f} | {hour_s:.1f} |")
