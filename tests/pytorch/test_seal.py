"""Untracked state is refused in a job's first steps. Later, a process that lacks it is refused."""

import re
from textwrap import dedent

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch import RefusalError  # noqa: E402
from firstfault.torch.checks.seal import Seal  # noqa: E402
from firstfault.torch.loop.course import Course  # noqa: E402
from firstfault.torch.state import survey  # noqa: E402
from firstfault.torch.state.tracked import State  # noqa: E402

SCRIPT = """
import copy, itertools, logging, queue, random, numpy as np, torch.hub
from firstfault.torch import Counts, Stream
torch.manual_seed(0)
model = torch.nn.Linear(8, 4)
optimizer = torch.optim.SGD(model.parameters(), {rate}, 0.9)
shared, own, on_load = [], [], None
{before}
process.track([model, optimizer, *shared], own, on_load)
{tracked}
for n in process.steps():
    {read}
    process.reduce()
    (loss := model(torch.ones(8) * (n + 1)).sum()).backward()
    optimizer.step(), optimizer.zero_grad()
    w = model.weight.detach()
    {after}
"""


class Process:
    """Calls a seal as a loop does. It begins at a checkpoint's course, if it is given one."""

    def __init__(
        self, before="", after="", read="", course=None, ignore=(), rate=0.1, steps=12, tracked=""
    ):
        self.course, self._ignore, self._steps = course or Course(), ignore, steps
        self.said, self._has_a_scheduler = [], "schedule" in before
        text = SCRIPT.format(
            before=dedent(before), after=after, read=read, rate=rate, tracked=tracked
        )
        names = {"process": Hidden(self), "__name__": "__main__"}
        exec(compile(text, "script.py", "exec"), names)

    def track(self, shared, own, on_load):
        self.state = State(shared, own)
        self.state.own.load(self.course.own_of(0)[1])
        self.seal = Seal(self.state, self._ignore, on_load, self.said.append)

    def steps(self):
        course, own = self.course, self.state.own
        if self._has_a_scheduler:  # the search takes long
            self.state.setup.find_schedulers()
        self.seal.expect(course)
        self.seal.begin_loop(course, is_joining=False)
        for _ in range(self._steps):
            self.seal.at_top(course, is_asked=course.step % 10 == 0)
            own.open()
            yield course.step
            course.note_own({0: own.close()}), own.count()
            course.step += 1
        self.seal.end_loop(course)

    def next_loop(self):
        self.seal.begin_loop(self.course, is_joining=False)

    def reduce(self):
        if refusal := self.seal.lacks():
            raise refusal

    def saved(self):
        return Course.decode(self.course.encode())


class Hidden:
    def __init__(self, process):
        self.track, self.steps, self.reduce = process.track, process.steps, process.reduce
        self.next_loop = process.next_loop


@pytest.fixture(autouse=True)
def only_the_script(monkeypatch):
    """Neither these tests nor pytest are a part of it."""
    monkeypatch.setattr("firstfault.torch.state.parts.is_the_scripts", lambda f: f == "script.py")


def pasted(text):
    return eval(re.search(r"ignore=(\[.*\])", str(text))[1])


TRAINER = """
    class Trainer:
        {}
    trainer = Trainer()
"""
SCHEDULE = """
    class Schedule:
        def __init__(self, trainer): self.trainer, self.n = trainer, 0
        def state_dict(self): return {}
        def load_state_dict(self, state): {}
    class Trainer:
        def refresh(self): self.cache = None
    (trainer := Trainer()).ema = torch.zeros(4, 8)
    shared = [Schedule(trainer)]
"""
CHANGES = {
    "a clone": ("ema = model.weight.clone()", "ema.data.lerp_(w, 0.1)", "ema"),
    "a clone that is replaced": ("best = model.weight.clone()", "best = w + best.detach()", "best"),
    "an output that is added to": ("y = model(torch.ones(8))", "y.detach().add_(w[:, 0])", "y"),
    "a sum of outputs": ("y = model(torch.ones(8))", "y = y + model(torch.ones(8))", "y"),
    "beside an activation": (
        "kept = [model(torch.ones(8)), torch.zeros(8)]",
        "kept[1] += w[0]",
        "kept",
    ),
    "under a loop's variable": (
        "class Average: pass\nfor each in (averages := [Average()]): each.w = torch.zeros(8)",
        "averages[0].w += w[0]; each = averages[0]",
        "averages.w",
    ),
    "behind a tracked object": (
        SCHEDULE.format("{'n': self.n}", "self.n = state['n']"),
        "trainer.ema += w",
        "trainer.ema",
    ),
    "a namesake of what that saves": (
        SCHEDULE.format("[self.n]", "self.n = state[0]").replace("self.n", "self.ema"),
        "trainer.ema += w",
        "trainer.ema",
    ),
    "behind one that saves all else": (
        SCHEDULE.format(
            "{k: v for k, v in vars(self).items() if k != 'trainer'}", "vars(self).update(state)"
        ),
        "trainer.ema += w",
        "trainer.ema",
    ),
    "beside what on_load renews": (
        SCHEDULE.format("{}", "pass") + "    on_load = lambda: trainer.refresh()",
        "trainer.ema += w",
        "trainer.ema",
    ),
    "beside a module's extra state": (
        "class Noted(torch.nn.Module):\n  def get_extra_state(self): return 0\n"
        "shared = [noted := Noted()]; noted.bank = torch.zeros(8)",
        "noted.bank += w[0]",
        "noted.bank",
    ),
    "in an optimizer's hook": (
        "def make(total): return lambda *_: on and total.add_(model.weight.data)\n"
        "on = False; optimizer.register_step_post_hook(make(torch.zeros(4, 8)))",
        "on = True",
        "<hooks>.total",
    ),
    "in a module's hook": (
        "class Mean:\n  def __call__(self, _, x, y): self.y += on * y.detach()\n"
        "def hook(): (mean := Mean()).y = torch.zeros(4); return mean\n"
        "on = 0; model.register_forward_hook(hook())",
        "on = 1",
        "<hooks>.y",
    ),
    "an average": ("ema = model.weight.detach().clone()", "ema.lerp_(w, 1e-3)", "ema"),
    "through .data": ("ema = model.weight.detach().clone()", "ema.data.lerp_(w, 0.1)", "ema"),
    "made anew": ("ema = None", "ema = w.clone() if ema is None else (ema + w) / 2", "ema"),
    "from an alias": ("ema = model.weight.detach()", "ema = (ema + w) / 2", "ema"),
    "an array": ("ema = np.zeros((4, 8))", "ema += w.numpy()", "ema"),
    "a large tensor": ("bank = torch.zeros(10**5, 8)", "bank[n + 1] = w[0]", "bank"),
    "in a dict": ("shadow = {}", "shadow['w'] = w + shadow.get('w', 0)", "shadow"),
    "in a list": ("replay = []", "replay.append(w.clone())", "replay"),
    "a library's module": (
        "swa = torch.optim.swa_utils.AveragedModel(model)",
        "swa.update_parameters(model)",
        "swa",
    ),
    "on a tracked module": ("model.bank = torch.zeros(8)", "model.bank += w[0]", "model.bank"),
    "in a closure": (
        "def make():\n  total = torch.zeros(8)\n  return lambda x: total.add_(x)\nadd = make()",
        "add(w[0])",
        "add.total",
    ),
    "a default argument": ("def f(x, total=torch.zeros(8)): total += x", "f(w[0])", "f"),
    "on a class": ("class C:\n  total = torch.zeros(8)", "C.total += w[0]", "C.total"),
    "None on a class": (TRAINER.format("ema = None"), "trainer.ema = w.clone()", "trainer.ema"),
    "asked for": (
        TRAINER.format("def add(self, w): self.ema = w + getattr(self, 'ema', 0)"),
        "trainer.add(w)",
        "trainer.ema",
    ),
    "Python's generator": ("rng = random.Random(0)", "rng.random()", "rng"),
    "NumPy's": ("rng = np.random.default_rng(0)", "rng.random()", "rng"),
    "PyTorch's": ("rng = torch.Generator()", "torch.rand(1, generator=rng)", "rng"),
    "a list of indices": ("order = list(range(9))", "random.shuffle(order)", "order"),
    "a long list of files": (
        "files = [(f'{n}.png', 0) for n in range(999)]",
        "random.shuffle(files)",
        "files",
    ),
    "a data set's rows": (
        "class Rows(torch.utils.data.Dataset): pass\n(data := Rows()).rows = [1, 2, 3]",
        "data.rows.reverse()",
        "data.rows",
    ),
}


@pytest.mark.parametrize("kind", CHANGES)
def test_a_change_in_the_first_steps_is_refused_with_the_line_that_allows_it(kind):
    before, after, name = CHANGES[kind]
    with pytest.raises(RefusalError, match="which a new process would not have") as refusal:
        Process(before, after)
    assert pasted(refusal.value) == [name]
    assert Process(before, after, ignore=[name]).course.changed == {}


@pytest.mark.parametrize("kind", CHANGES)
def test_a_later_one_is_told_once_and_a_new_process_that_lacks_it_is_refused(kind):
    before, after, name = CHANGES[kind]
    script = before, f"if n > 6: {after}"
    first = Process(*script)
    assert [pasted(line) for line in first.said if "ignore=" in line] == [[name]]
    with pytest.raises(RefusalError, match=f"this process lacks `{name}`"):
        Process(*script, course=first.saved())
    Process(*script, course=first.saved(), ignore=[name])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="`.data` moves no version")
def test_a_change_between_a_large_tensors_samples_is_seen():
    with pytest.raises(RefusalError, match="`bank`"):
        Process("bank = torch.zeros(10**5, 8)", "bank.data[n + 1] = w[0]")


def test_an_average_that_moves_little_more_than_it_rounds_is_refused_or_told():
    script = "ema = model.weight.detach().clone()", "ema.mul_(0.9999).add_(w, alpha=0.0001)"
    with pytest.raises(RefusalError, match="`ema`"):
        Process(*script, course=Process(*script, rate=1e-7).saved(), rate=1e-7)


def test_a_copy_of_the_weights_from_after_track_must_be_the_jobs():
    lines = "model.weight.data += {}; start = copy.deepcopy(model); noise = torch.rand(3) + {}"
    first = Process(tracked=lines.format(0, 0))
    assert [*map(pasted, first.said)] == [["start"]]
    Process(tracked=lines.format(0, 1), course=first.saved())
    with pytest.raises(RefusalError, match="lacks `start` as"):
        Process(tracked=lines.format(1, 0), course=first.saved())


def test_an_attribute_that_an_earlier_loop_bound_first_is_not_owed():
    script = {
        "tracked": dedent(TRAINER.format("pass")),
        "read": "trainer.latest = model.weight.data + 1",
    }
    script["after"] = "if n == 11: process.next_loop()"
    assert Process(**script).course.changed == {}


def test_a_variable_that_gets_a_tensor_is_told_in_that_very_step():
    said = Process("best = None", "if n == 7: best = w.clone()\nprint(best)").said
    assert "by step 8 the script has changed `best`" in said[0]


WARM_UP = """
    class WarmUp:
        def __init__(self): self.optimizer, self.count, self.rates = optimizer, 0, np.ones(2)
        def step(self):
            self.count, self.rates = self.count + 1, self.rates / 2
            self.optimizer.param_groups[0]["lr"] = float(self.rates[0])
    schedule = WarmUp()
"""
SOUND = {
    "losses": ("losses, total = [], 0", "losses.append(loss.detach()); total += loss.item()"),
    "counts and a log": (
        "hits, seen = [0] * 9, [*range(-9, 0)]",
        "hits[n % 9] += n; seen.append(n)",
    ),
    "a bar": ("bar = torch.hub.tqdm(total=99)", "bar.update(1)"),
    "a library's writer": ("writer = queue.Queue()", "writer.put(w.clone())"),
    "a logger": ("log = logging.getLogger('x')", "log.warning('%s', w)"),
    "a scheduler": (WARM_UP, "schedule.step()"),
    "the global generators": ("from random import shuffle", "shuffle([1, 2]); np.random.rand()"),
    "a view of the weights": ("rows = model.weight.data[:2]", ""),
    "a tracked tensor": ("shared = [Counts(ema=(ema := torch.zeros(4, 8)))]", "ema.lerp_(w, .1)"),
    "a tracked generator": ("own = [rng := torch.Generator()]", "torch.rand(1, generator=rng)"),
    "a new attribute": (TRAINER.format("pass"), "trainer.latest = w.clone()"),
    "a buffer that is cleared": ("work = torch.zeros(8)", "work += w[0]; work.zero_()"),
    "an activation": ("y = model(torch.ones(8))", "y = model(torch.ones(8))"),
    "one in an attribute, which an evaluation also leaves": (
        "model.out = model(torch.ones(8))",
        "model.out = model(torch.ones(8)) if n % 3 else model(torch.ones(8)).detach()",
    ),
    "those of a hook": (
        "outs = {}; model.register_forward_hook(lambda _, x, y: outs.update(y=y, twice=2 * y))\n"
        "model(torch.ones(8))",
        "",
    ),
    "what a tracked object saves of another": (
        SCHEDULE.format("[self.trainer.ema.clone()]", "self.trainer.ema.copy_(state[0])"),
        "trainer.ema = trainer.ema + w",
    ),
    "what it saves through its methods and variables": (
        """
        class Average:
            def packed(self): return [each.clone() for each in self.parts], rest
            def state_dict(self): return {"all": self.packed()}
            def load_state_dict(self, state): global rest; self.parts, rest = state["all"]
        shared = [average := Average()]
        average.parts, rest = [torch.zeros(8)], None
        """,
        "average.parts[0] += w[0]; rest = w.clone() if rest is None else rest + w",
    ),
    "all that it holds": (
        "class Sums:\n  def state_dict(self): return vars(self)\n"
        "  def load_state_dict(self, state): vars(self).update(state)\n"
        "shared = [sums := Sums()]; sums.w = torch.zeros(8)",
        "sums.w = sums.w + w[0]",
    ),
    "what a method renews on each load": (
        SCHEDULE.format("{}", "pass") + "    trainer.cache, on_load = None, trainer.refresh",
        "trainer.cache = w.clone()",
    ),
    "what on_load renews": (
        "half = model.weight.detach().half()\non_load = lambda: half.copy_(model.weight.data)",
        "on_load()",
    ),
    "what it renews in each layer": (
        """
        model.rest = torch.nn.Sequential(last := torch.nn.Identity())
        def on_load():
            for each in model.modules(): each.low = model.weight.detach().half()
        on_load()
        """,
        "on_load()",
    ),
    "what it renews on a class": (
        "class Cache: low = None\ndef on_load(): Cache.low = model.weight.detach().half()",
        "on_load()",
    ),
    "what a library's class saves, called by its name": (
        "class Own(torch.optim.SGD):\n"
        "  def state_dict(self): return torch.optim.SGD.state_dict(self)\n"
        "optimizer = Own(model.parameters(), 0.1, 0.9)",
        "",
    ),
    "what __getstate__ gives": (
        "class Sums:\n  def state_dict(self): return self.__getstate__()\n"
        "  def load_state_dict(self, state): self.__setstate__(state)\n"
        "shared = [sums := Sums()]; sums.w = torch.zeros(8)",
        "sums.w = sums.w + w[0]",
    ),
    "a normed weight": ("torch.nn.utils.spectral_norm(model)", ""),
    "a weight that is pruned later": (
        "from torch.nn.utils import prune",
        "n == 7 and prune.identity(model, 'bias')",
    ),
    "a module's extra state": (
        "class Noted(torch.nn.Module):\n  def get_extra_state(self): return self.notes\n"
        "shared = [noted := Noted()]; noted.notes = torch.zeros(8)",
        "noted.notes = noted.notes + w[0]",
    ),
    "a cache": ("model.mask = None", ""),
}


@pytest.mark.parametrize("kind", SOUND)
def test_neither_is_what_a_new_process_can_do_without(kind):
    script = *SOUND[kind], "model.mask = torch.ones(3)"
    Process(*script, course=Process(*script).saved())


@pytest.mark.xfail(
    strict=True, raises=RefusalError, reason="only named attributes count as renewed"
)
def test_nor_is_a_part_that_a_load_builds_anew():
    script = """
        class Table:
            def __init__(self, n): self.n, self.rows = n, torch.ones(4) * n
        class Schedule:
            def state_dict(self): return {"n": self.table.n}
            def load_state_dict(self, state): self.table = Table(state["n"])
        shared = [schedule := Schedule()]
        schedule.table = Table(0)
    """
    Process(script, "schedule.table = Table(n)")


def test_plain_values_that_change_are_listed_once():
    said = Process(*SOUND["losses"], steps=25).said
    assert said == ["untracked, and so to start afresh in a new process: `losses`, `total`"]


def test_so_is_a_tensor_of_one_element_and_no_new_process_is_refused_for_it():
    script = "mean = torch.zeros(1)", "mean.lerp_(w[0, :1], 0.1)"
    first = Process(*script)
    assert first.said == ["untracked, and so to start afresh in a new process: `mean`"]
    Process(*script, course=first.saved())


def test_the_replica_that_has_kept_them_longest_leads():
    course, leads = Course(), []
    for members, joined in [((0, 1, 2), ()), ((0, 1, 2), (0,)), ((0, 1, 2), ()), ((0, 2), ())]:
        course.use(members, joined)
        course.step += 1
        leads.append(course.lead)
    assert leads == [0, 1, 1, 2]


def test_a_value_in_which_twins_have_differed_refuses_no_new_process():
    script = "seen = None", "if n > 6: seen = w.clone()"
    first = Process(*script)
    first.seal.compare(first.course, [first.seal.report, {"seen": b"another"}])
    Process(*script, course=first.saved())


def test_twins_are_asked_to_look_when_only_one_has():
    first = Process("seen = None", "if n > 6: seen = w.clone()\nprint(seen)")
    first.seal.compare(course := first.course, [first.seal.report, None])
    assert course.survey_at == course.step + 1 and not course.changed["seen"].is_apart


def test_a_survey_is_capped_and_still_sees_what_is_near(monkeypatch):
    visits, plain = [], survey._Walk._visit
    monkeypatch.setattr(survey._Walk, "_visit", lambda *a: visits.append(0) or plain(*a))
    before = "table = [[[n] * 99 for n in range(99)] for _ in range(99)]; ema = torch.zeros(8)"
    with pytest.raises(RefusalError) as refusal:
        Process(before, "ema += w[0]; table.append([[0]])")
    assert pasted(refusal.value) == ["ema"] and len(visits) < 4 * (survey.MAX_OBJECTS + 99)


def test_names_that_are_not_text_are_refused():
    with pytest.raises(RefusalError, match="takes names as text"):
        Process(ignore=[torch.ones(2)])


READERS = """
    sizes = {sizes} + [8] * 20
    own = [documents := Stream(torch.arange(sum(sizes)).split(sizes), None, 0)]
    def windows():
        held = []
        for document in documents:
            held += document.tolist()
            yield held[:4]
            del held[:4]
    def walked():
        for document in documents:
            at = 0
            while at < len(document):
                yield document[at : (at := at + 8)]
    def rests():
        for document in documents:
            yield document[:8]
            if len(document) > 8:
                yield document[8:]
    def ahead():
        document = next(documents)
        while True:
            document, before = next(documents), document
            yield before
    def moved():
        while True:
            document = next(documents)
            yield document.float()
    def saving():
        rest = None
        for document in documents:
            rest = document[8:] if len(document) > 8 else rest
            yield document[:8]
    class Packer:
        def __init__(self): self.held = []
        def __next__(self):
            self.held = self.held or next(documents).tolist()
            return self.held.pop()
    reader = {reader}
"""


def reading(reader, sizes="[]", **more):
    return Process(READERS.format(reader=reader, sizes=sizes), read="next(reader)", **more)


@pytest.mark.parametrize(
    "reader",
    [
        *("windows()", "walked()", "rests()", "ahead()", "Packer()"),
        "(part for each in documents for part in each.view(-1, 8).tolist())",
        "itertools.chain.from_iterable(map(torch.Tensor.tolist, documents))",
        "map(torch.tensor, windows())",
    ],
)
def test_a_reader_that_could_keep_a_part_of_an_item_is_refused_before_it_does(reader):
    with pytest.raises(RefusalError, match="keeps items between steps") as refusal:
        reading(reader)
    reading(reader, ignore=pasted(refusal.value))


@pytest.mark.parametrize(
    "reader",
    [
        *("documents", "moved()", "map(torch.sin, documents)", "enumerate(documents)"),
        *("(each + 1 for each in documents)", "zip(itertools.repeat(1), documents)"),
        "itertools.chain(itertools.islice(documents, 3), documents)",
    ],
)
def test_one_that_holds_only_the_latest_item_is_not(reader):
    reading(reader, course=reading(reader).saved())


def test_so_is_one_that_uses_up_the_latest_item_itself():
    before = """
        own = [documents := Stream([[1] * 99], None, 0)]
        def words(document=None):
            while True:
                yield (document := document or next(documents)).pop()
        reader = words()
    """
    with pytest.raises(RefusalError, match="keeps items between steps"):
        Process(before, read="next(reader)")


def test_no_new_process_goes_on_from_a_reader_that_has_come_to_keep_a_part():
    first = reading("saving()", sizes := "[8] * 9 + [16]", steps=10)
    with pytest.raises(RefusalError, match="lacks `reader`"):
        reading("saving()", sizes, course=first.saved())


CURRICULUM = """
    class Rows(torch.utils.data.Dataset):
        def __len__(self): return 99
        def __getitem__(self, at): return at + self.level + shift[0]
    (rows := Rows()).level, shift = 0, [0]
    own = [batches := Stream(torch.utils.data.DataLoader(rows), None, 0)]
"""
SETTINGS = [("rows.level", "source:dataset.level"), ("shift[0]", "source:<shift>")]


@pytest.mark.parametrize(("setting", "name"), SETTINGS)
def test_a_sources_setting_is_sealed(setting, name):
    with pytest.raises(RefusalError) as refusal:
        Process(CURRICULUM, f"{setting} += 1", "next(batches)")
    assert pasted(refusal.value) == [name]
    script = CURRICULUM, f"if n == 7: {setting} = 1", "next(batches)"
    with pytest.raises(RefusalError, match=f"lacks `{name}`"):
        Process(*script, course=Process(*script).saved())


@pytest.mark.parametrize(("setting", "name"), SETTINGS)
def test_a_new_process_that_sets_it_before_it_reads_does_not_lack_it(setting, name):
    script = CURRICULUM, "", f"{setting} = n // 6; next(batches)"
    Process(*script, course=Process(*script).saved())
