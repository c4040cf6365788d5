"""A teacher moves once for each of a rank's passes, however many a replica runs."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.integrations.moving import Moving  # noqa: E402

IS_MISSED = pytest.mark.xfail(strict=True, reason="only a hash shows it, and few steps have one")


def rebind(weight):
    weight.data = weight.data + 1


def through_data(weight):
    weight.data.add_(1)


def in_place(weight):
    weight.detach().add_(1)


@pytest.mark.parametrize(
    ("move", "first"),
    [
        (rebind, 9),
        (in_place, 9),
        (through_data, 1),
        pytest.param(through_data, 9, marks=IS_MISSED),
    ],
)
def test_passes_that_are_taken_over_do_not_move_it_again(move, first):
    moving, teacher = Moving(), torch.nn.ParameterList([torch.zeros(())])
    for step in range(first + 2):
        moving.begin_step(teacher)
        moving.note(0)
        for index in (0, 1, 0, 1) if step > first else (0, 1):
            with moving.in_pass(index):
                if step >= first:
                    move(teacher[0])
        moving.go_to(2)
    assert teacher[0].item() == 4
