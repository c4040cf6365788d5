"""A `load_state_dict` that adds to what it holds, as Megatron's scheduler does, counts rightly."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.state.loads import Loads  # noqa: E402
from tests.open_bugs import open_bug  # noqa: E402

ADDS = """
    from cues import cue
    class Schedule:
        def __init__(self):
            self.samples = 0
        def state_dict(self):
            return {"seen": self.samples}
        def load_state_dict(self, state):
            self.samples += state["seen"]
            note(loaded=state["seen"])

    job.track(model, optimizer, schedule := Schedule())
    for total in job.phases([int(sys.argv[1])]):
        torch.nn.init.zeros_(model.bias)
        schedule.samples += 1000 * ("opens" in sys.argv)
        for step in job.steps(total, manual=True):
            with step:
                cue("pass", step.number), train(step)
                schedule.samples += 32
    note(samples=schedule.samples)
"""


def facts(done, name):
    assert done.status == 0
    return [note[name] for note in done.notes if name in note]


@pytest.mark.job
def test_a_rerun_loads_it_once_though_its_opening_lines_change_the_model(job):
    job(ADDS, 2, hosts=1)
    done = job(ADDS, 4, hosts=1)
    assert (facts(done, "loaded"), facts(done, "samples")) == ([64], [128])


@pytest.mark.job
def test_a_replacement_and_a_restart_have_the_count_of_a_job_with_no_fault(job):
    done = job(ADDS, 13, "opens", "kill:pass:1:2", "await:pass:0:5", "kill 10:pass:*:12")
    assert facts(done, "samples") == [1000 + 13 * 32] * 2
    assert ["full restart" in plan for plan in done.told("Plan")][-1]


class Adds:
    def __init__(self):
        self.count, self.total, self.history = 0, torch.zeros(()), []
        self.setting = self.unsaved = self.worse = 1

    def state_dict(self):
        state = {"n": self.count, "total": self.total.clone(), "history": list(self.history)}
        return state | {"setting": self.setting, "worse": self.worse}

    def load_state_dict(self, state):
        self.count += state["n"]
        self.total += state["total"]
        self.history.extend(state["history"])
        self.worse = state["worse"]


class Holds:
    def __init__(self, part):
        self.parts = [part]

    def state_dict(self):
        return {"part": self.parts[0].state_dict()}

    def load_state_dict(self, state):
        self.parts[0].load_state_dict(state["part"])


def test_only_what_a_load_sets_is_first_put_back_as_it_was_built():
    (loads := Loads()).note_built([holder := Holds(part := Adds())])
    state = {"n": 5, "total": torch.tensor(2.0), "history": [1, 2], "setting": 3, "worse": 1}
    for _ in range(2):
        part.setting = part.unsaved = part.worse = 7
        loads.load(holder, {"part": state}, Holds.load_state_dict)
    assert (part.state_dict(), part.unsaved) == (state | {"setting": 7}, 7)


@open_bug("only tensors of one element are put back")
def test_a_load_that_adds_to_a_larger_tensor_counts_it_once():
    (part := Adds()).total = torch.zeros(1000)
    (loads := Loads()).note_built([part])
    state = part.state_dict() | {"total": torch.ones(1000)}
    for _ in range(2):
        loads.load(part, state, Adds.load_state_dict)
    assert part.total.max() == 1
