"""What the seal costs a healthy step: python benchmarks/seal.py [STEP_S]

It calls the seal as a loop does, beside a model of 80 layers with Adam, a frozen copy of that
model, and a table of a million rows. Steps only sleep, and every hundredth is a checkpoint's.
"""

import copy
import sys
import time

import torch

from firstfault.torch.checks.seal import FIRST_STEPS, Seal
from firstfault.torch.loop.course import Course
from firstfault.torch.state.tracked import State

STEPS = 300


class Row:
    def __init__(self, number: int) -> None:
        self.number = number


def measure(layers: int, has_copy: bool, rows: int, step_s: float) -> str:
    model = torch.nn.Sequential(
        *(torch.nn.TransformerEncoderLayer(32, 2, 64) for _ in range(layers))
    )
    optimizer = torch.optim.Adam(model.parameters())
    model(torch.ones(1, 1, 32)).sum().backward()
    optimizer.step()
    held = [copy.deepcopy(model) if has_copy else None, [*map(Row, range(rows))]]
    seal, course = Seal(State([model, optimizer], []), (), None, lambda _: None), Course()
    seal.begin_loop(course, is_joining=False)
    took_s = []
    for step in range(FIRST_STEPS + 1 + STEPS):
        course.step, began_s = step, time.thread_time()
        seal.at_top(course, is_asked=step % 100 == 0)
        seal.lacks(), seal.compare(course, [seal.report] * 2)
        took_s.append(time.thread_time() - began_s)
        time.sleep(step_s)
    later = took_s[FIRST_STEPS + 1 :]
    return (
        f"{layers} layers, {'a' if held[0] else 'no'} frozen copy, {rows} rows: a survey takes "
        f"{1e3 * max(later):.1f} ms, and a step {1e6 * sum(later) / STEPS:.0f} us on average, "
        f"which is {sum(later) / STEPS / step_s:.3%} of {step_s} s"
    )


if __name__ == "__main__":
    scale = float(sys.argv[1]) if sys.argv[1:] else 0.1
    print(measure(2, False, 0, scale), flush=True)
    print(measure(80, False, 0, 3 * scale), flush=True)
    print(measure(80, True, 10**6, 10 * scale), flush=True)
