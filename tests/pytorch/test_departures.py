"""A process that has missed a loop's last step goes on from it as the job did."""

import sys
from contextlib import nullcontext

import pytest

pytest.importorskip("torch")

import torch

from firstfault.torch.departures import Retrace
from firstfault.torch.exits import Exits, consumer

pytestmark = pytest.mark.skipif(sys.gettrace(), reason="a debugger, or coverage, is tracing")


def by_return(steps, ran):
    for _ in range(2):
        for step in steps():
            ran.append(step)
            if step == 7:
                return "never"
            if step == 1:
                ran.append("once")
                return len(ran) > 99
    return "ran out"


def past_an_else(steps, ran):
    for _ in range(2):
        for step in steps():
            ran.append(step)
            if step == 1:
                break
        else:
            continue
        return "stopped"
    return "ran out"


def by_a_flag(steps, ran):
    done = False
    for step in enumerate(steps()):
        if step[1] == 1:
            done = True
            ran.append("once")
            break
    return done


def from_the_block(steps, ran):
    for step in steps():
        ran.append(step)
        with nullcontext():
            ran.append(step)
            if step == 1:
                return "stopped"
    return "ran out"


def from_a_named_iterator(steps, ran):
    ran.append(named := steps())
    for step in named:
        if step == 1:
            return "stopped"
    ran.pop()
    return "ran out"


def over_several_lines(steps, ran):
    for step in steps():
        if step == 1:
            return {
                "ran": len(ran) > 99,
                "stopped": True,
            }
    return "ran out"


def from_an_inner_for(steps, ran):
    for step in steps():
        for each in [step]:
            if each == 1:
                return "stopped"
    return "ran out"


def with_a_missing_value(steps, ran):
    for step in steps():
        score = object()
        if step == 1:
            return score
    return "ran out"


def with_a_score(steps, ran):
    for step in steps():
        score = torch.tensor(2.5, requires_grad=True) * step
        if step == 1:
            return score.item()
    return "ran out"


def departure_of(script):
    exits, ways = Exits(), []

    def steps():
        try:
            for step in range(3):
                exits.follow_for(lambda: ways.append(exits.departure()))
                yield step
                exits.forget_for()
        except GeneratorExit:
            ways.append(exits.departure())
            exits.forget_for()

    return script(steps, []), ways[0]


def missed(script, way):
    def steps():
        retrace = Retrace(consumer(), way)
        if retrace.is_for_this_loop() and retrace.begin():
            try:
                yield 0
            finally:
                retrace.end()

    return script(steps, ran := []), [each for each in ran if isinstance(each, int | str)]


@pytest.mark.parametrize(
    "script",
    [
        by_return,
        past_an_else,
        by_a_flag,
        from_the_block,
        from_a_named_iterator,
        over_several_lines,
        with_a_score,
    ],
)
def test_it_leaves_by_the_same_line_and_runs_no_other(script):
    result, way = departure_of(script)
    assert missed(script, way) == (result, []) and not sys.gettrace()


def test_a_variable_that_it_has_itself_is_not_given_the_jobs_value():
    def script(steps, ran):
        shard = shards.pop()
        for step in steps():
            if step == 1:
                return shard + 2, ran

    shards = [1, 0]
    _, way = departure_of(script)
    assert missed(script, way)[0] == (3, []) and not way.values


def test_a_break_with_only_a_tracked_flag_is_no_reason_to_refuse():
    def script(steps, ran):
        for _ in range(1):
            for step in steps():
                with nullcontext(step):
                    if step == 1:
                        script.is_done = True
                        break

    assert not departure_of(script)[1].is_nested


def test_it_follows_no_other_loops_way():
    _, way = departure_of(with_a_score)
    assert missed(by_return, way) == ("ran out", [])


@pytest.mark.parametrize("script", [from_an_inner_for, with_a_missing_value])
def test_a_return_that_cannot_be_retraced_is_known_to_end_a_callers_loop(script):
    for _ in range(1):
        _, way = departure_of(script)
    assert way.is_nested


@pytest.mark.xfail(strict=True, reason="no jump can reach the line")
def test_it_runs_no_line_that_a_bare_return_from_an_inner_for_left_out():
    def script(steps, ran):
        for step in steps():
            for each in [step]:
                if each == 1:
                    return
        ran.append("ran out")

    _, way = departure_of(script)
    assert way.is_nested or missed(script, way)[1] == []


@pytest.mark.parametrize("script", [from_an_inner_for, with_a_missing_value])
def test_it_returns_no_value_that_it_lacks_or_cannot_reach(script):
    assert missed(script, departure_of(script)[1]) == ("ran out", [])


def test_it_returns_the_jobs_plain_number():
    def script(steps, ran):
        for step in steps():
            score = 2.5 * step
            if step == 1:
                return score
        return "ran out"

    assert missed(script, departure_of(script)[1]) == (2.5, [])
