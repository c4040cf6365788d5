"""A variable that a loop sets at one step comes back in a process that has missed that step."""

import sys
import time
from types import SimpleNamespace

import pytest

pytest.importorskip("torch")

from firstfault.torch import RefusalError
from firstfault.torch.course import Course
from firstfault.torch.settings import Settings


def steps(course, first, end):
    settings = Settings(sys._getframe(1), (), None)
    for number in range(first, end):
        settings.take(course)
        settings.note(course)
        yield SimpleNamespace(number=number)


def script(course, first, end, replica):
    easy, hard = object(), object()
    weight, data, loss, options = 1.0, easy, 0, SimpleNamespace(shape=(1, 2))
    began, is_last = 0, False
    for step in steps(course, first, end):
        loss += 1
        if step.number % 3 == 0:
            weight *= 0.5
            loss = 0
        if step.number in (4, 40):
            data, options.shape = hard, (2, 4)
        if step.number == 1:
            began = time.monotonic()
        if step.number == 2 and replica == 1:
            is_last = True
    return weight, data is hard, options.shape, (loss, began, is_last)


def test_settings_come_back_and_a_replicas_own_values_do_not():
    script(course := Course(), 0, 8, replica=1)
    resumed = script(Course.decode(course.encode()), 7, 9, replica=0)
    assert resumed == (0.125, True, (2, 4), (2, 0, False))


def test_one_that_cannot_be_kept_is_refused():
    def script(course, first):
        things = ()
        for step in steps(course, first, 5):
            if step.number == 1:
                things = script, course
        return things

    script(course := Course(), 0)
    with pytest.raises(RefusalError, match="sets things at a step"):
        script(course, 4)
