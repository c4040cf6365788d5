"""Saves, prunes, restarts, reruns and zombies on one checkpoint folder, in every order.

The ranks run the real `Folder` on a disk in memory. A rank is stopped before each change that it
makes to the disk, for as long as the search likes, and goes on with what it had read before. With
`every_read` it is stopped before each read too, which is too much to exhaust, so `wander` samples.

Job 0 starts on an empty folder. Job 1, with a ledger of its own, may start at any time. A ledger
may record its latest complete checkpoint at any time, or restart its job from that one or from the
one that it holds. The ranks of a restarted lineage never hear of it, and train on.

What must hold:

1. All ranks of a lineage load one checkpoint: the plan's, or else the one that the job began from.
2. A job changes nothing in another job's lineages.
3. A checkpoint that a ledger holds is whole on the disk.
4. A rerun starts no earlier than what the first job's ledger held, and so would any further one.
5. Nothing fails a job, except that a later job which has trained fails an earlier one.
"""

import io
import random
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from firstfault.job.view import Checkpoint, View
from firstfault.rank.disk import Disk, Unreadable
from firstfault.rank.folder import Fenced, Folder
from firstfault.rank.lineages import Lineages, Shape, Unusable


class Broken(AssertionError):
    pass


class World(NamedTuple):
    shards: int
    saves: tuple[tuple[int, ...], ...]  # by job, and then by lineage: how many its ranks make
    keep: int = 1
    misfit: bool = False  # the last shard of job 1 does not fit the checkpoint
    every_read: bool = False


class Rank(NamedTuple):
    job: int
    epoch: int
    shard: int
    act: int = 0  # its place in `Model.acts`
    seen: tuple = ()  # what the disk has answered in that act so far
    recorded: Checkpoint | None = None  # in its view, when that act began
    loaded: tuple | None = None  # the job, epoch and step that wrote what it has read
    ended: bool = False

    @property
    def start(self):
        return self.loaded[2] if self.loaded else 0


class Ledger(NamedTuple):
    plans: tuple = (None,)  # what each lineage restores
    recorded: Checkpoint | None = None
    complete: Checkpoint | None = None  # the latest that the live lineage has reported
    at_least: int = 0  # the step that the other ledger held when this job began


class State(NamedTuple):
    files: frozenset = frozenset()
    ranks: tuple[Rank, ...] = ()
    ledgers: tuple[Ledger, ...] = ()


class Stopped(BaseException):
    pass


class MemoryDisk(Disk):
    """Replays what an act has seen, lets it make one move, and stops it before the next."""

    def __init__(self, files, seen=(), every_read=False, is_alone=False):
        super().__init__(Path("/folder"))
        self._is_alone = is_alone  # in its lineage, whose choice no other rank then reads
        self.files, self.seen, self.changed = dict(files), list(seen), []
        self._at, self._replayed, self._every_read = 0, len(seen), every_read

    def _do(self, changes, action, *arguments):
        self._at += 1
        if self._at > len(self.seen):
            if (changes or self._every_read) and len(self.seen) > self._replayed:
                raise Stopped
            self.seen.append(action(*arguments))
        return self.seen[self._at - 1]

    def _under(self, folder):
        prefix = f"{folder}/" if folder else ""
        return tuple(sorted(p[len(prefix) :] for p in self.files if p.startswith(prefix)))

    def _set(self, path, data):
        if data is not None and path not in self.files:
            self.files[path] = data
            self.changed.append(path)
        return data is not None

    def _unlink(self, path):
        if self.files.pop(path, None) is not None:
            self.changed.append(path)

    def names(self, folder):
        def listing():
            return tuple(sorted({path.partition("/")[0] for path in self._under(folder)}))

        return list(self._do(False, listing))

    def has(self, path):
        return self._do(False, self.files.__contains__, path)

    def create(self, path, write):
        write(data := io.BytesIO())
        is_private = self._is_alone and path.endswith("/choice")
        self._do(path not in self.files and not is_private, self._set, path, data.getvalue())

    def link(self, existing, path):
        changes = existing in self.files and path not in self.files
        if not self._do(changes, lambda: self._set(path, self.files.get(existing))):
            raise FileNotFoundError(existing)

    @contextmanager
    def opened(self, path):
        if (data := self._do(False, self.files.get, path)) is None:
            raise Unreadable(path)
        yield io.BytesIO(data)

    def remove(self, path):
        for inner in [f"{path}/{name}" for name in self._do(False, self._under, path)] or [path]:
            self._do(inner in self.files, self._unlink, inner)


class Model:
    """Planted bugs replace its methods, or its `folder`."""

    folder = Folder

    def __init__(self, world):
        self.world, self.shape = world, Shape(1, world.shards)
        self.reached, self._listings = set(), {}

    def acts(self, rank):
        """As `firstfault.torch.checkpoints.saving` orders them. A rank waits for its peers before a save."""
        saves = self.world.saves[rank.job][rank.epoch]
        each = ["save", "prune"]
        return ["load", *each * saves]

    def restorable(self, ledger):
        return {ledger.recorded, ledger.complete or ledger.recorded}

    def load(self, folder, view, rank):
        origin, data = folder.origin(view), []
        if origin:
            folder.read(view, origin, lambda file: data.append(file.read()))
        if self.world.misfit and (rank.job, rank.shard) == (1, self.world.shards - 1):
            folder.give_up(view)
            return rank._replace(ended=True)
        return rank._replace(loaded=tuple(data[0]) if data else None)

    def save(self, folder, view, rank):
        step = rank.start + (rank.act + 1) // 2
        if rank.shard == 0:
            folder.clear_failed(view, step)
        folder.save(view, 0, rank.epoch, step, lambda f: f.write(bytes([*rank[:2], step])))
        return rank

    def prune(self, folder, view, rank):
        folder.prune(view, self.world.keep)
        return rank

    # The moves

    def moves(self, state):
        if len(state.ledgers) < len(self.world.saves):
            held = state.ledgers[0].recorded if state.ledgers else None
            ledger = Ledger(at_least=held.step if held else 0)
            yield "a job starts", self._start(state, len(state.ledgers), ledger)
        for job, ledger in enumerate(state.ledgers):
            if ledger.complete and ledger.complete != ledger.recorded:
                recorded = ledger._replace(recorded=ledger.complete)
                yield f"ledger {job} records {ledger.complete}", _with_ledger(state, job, recorded)
            if len(ledger.plans) < len(self.world.saves[job]):
                for restore in sorted(self.restorable(ledger), key=str):
                    plans = (*ledger.plans, restore)
                    planned = ledger._replace(plans=plans, recorded=restore, complete=None)
                    yield f"ledger {job} restores {restore}", self._start(state, job, planned)
        for index, rank in enumerate(state.ranks):
            if self._may_move(state, rank):
                yield f"rank {rank[:3]} moves in act {rank.act}", self._move(state, index)

    def _start(self, state, job, ledger):
        ranks = (Rank(job, len(ledger.plans) - 1, shard) for shard in range(self.world.shards))
        return _with_ledger(state, job, ledger)._replace(
            ranks=tuple(sorted((*state.ranks, *ranks)))
        )

    def _may_move(self, state, rank):
        acts = self.acts(rank)
        if rank.ended or rank.act == len(acts):
            return False
        waits = acts[rank.act] == "save"
        return not waits or all(peer.act >= rank.act for peer in _peers(state, rank))

    def _move(self, state, index):
        rank = before = state.ranks[index]
        ledger, act = state.ledgers[rank.job], self.acts(rank)[rank.act]
        is_live = rank.epoch == len(ledger.plans) - 1
        if act == "prune" and not rank.seen:
            last_heard = ledger.recorded if is_live else ledger.plans[rank.epoch + 1]
            rank = rank._replace(recorded=last_heard)
        view = View(
            number=rank.epoch, lineage=rank.epoch, ledger=1 + rank.job,
            restore=ledger.plans[rank.epoch], recorded=rank.recorded,
        )  # fmt: skip
        disk = MemoryDisk(state.files, rank.seen, self.world.every_read, self.world.shards == 1)
        try:
            rank = getattr(self, act)(self.folder(disk, self.shape, rank.shard), view, rank)
            skips = act == "save" and rank.shard > 0  # only shard 0 prunes
            rank = rank._replace(act=rank.act + (not rank.ended) + skips, seen=(), recorded=None)
        except Stopped:
            rank = rank._replace(seen=tuple(disk.seen))
        except (Fenced, Unusable) as error:
            self._judge_failure(state, rank, is_live, error)
            rank = rank._replace(ended=True, seen=(), recorded=None)
        ranks = (*state.ranks[:index], rank, *state.ranks[index + 1 :])
        state = state._replace(files=frozenset(disk.files.items()), ranks=ranks)
        self._check_changes(state, rank, disk.changed)
        if rank.act > before.act:
            state = self._done(state, rank, act, is_live)
        if disk.changed:
            self._check_disk(state)
        return state

    def _done(self, state, rank, act, is_live):
        ledger, peers = state.ledgers[rank.job], _peers(state, rank)
        if act == "load":
            self._check_loaded(ledger, rank, peers, is_live)
        elif act == "save":
            self.reached.add("a zombie saves" if not is_live else "a save")
            if is_live and all(peer.act // 2 >= rank.act // 2 for peer in peers):
                complete = Checkpoint(rank.epoch, rank.start + rank.act // 2)
                ledger = ledger._replace(complete=complete)
        return _with_ledger(state, rank.job, ledger)

    # The checks

    def _check_loaded(self, ledger, rank, peers, is_live):
        planned = ledger.plans[rank.epoch]
        if any(peer.act and peer.loaded != rank.loaded for peer in peers):
            raise Broken("the ranks of one lineage loaded different checkpoints")
        if planned and rank.loaded != (rank.job, planned.lineage, planned.step):
            raise Broken(f"the plan names {planned}, and the rank loaded {rank.loaded}")
        if is_live and not planned and rank.loaded and rank.loaded[0] == rank.job:
            raise Broken(f"the plan names nothing, and the rank loaded {rank.loaded}")
        if is_live and rank.start < ledger.at_least:
            raise Broken(f"a rerun began at step {rank.start}, before step {ledger.at_least}")
        if rank.loaded:
            self.reached.add("a restart loads" if planned else "a rerun loads")

    def _judge_failure(self, state, rank, is_live, error):
        self.reached.add(type(error).__name__)
        order = self._jobs_in_order(state)
        later = order[order.index(rank.job) + 1 :] if rank.job in order else []
        has_trained = any(
            other.job in later and all(peer.act for peer in _peers(state, other))
            for other in state.ranks
        )
        is_refused = self.world.misfit and rank.job == 1
        if is_live and not (has_trained or is_refused):
            raise Broken(f"job {rank.job} failed: {error}")

    def _check_changes(self, state, rank, paths):
        found = self._look(state)
        for path in paths:
            if path.endswith("/void"):
                self.reached.add("a second choice")
            lineage = found.by_number.get(int(path.partition("/")[0].removeprefix("lineage-")))
            if lineage is None or lineage.intent is None or lineage.intent.ledger != 1 + rank.job:
                raise Broken(f"job {rank.job} changed {path}, which is not its own")
            if "/step-" in path and path not in dict(state.files):
                self.reached.add("a prune")

    def _check_disk(self, state):
        shards = [(data, path[-1]) for path, data in state.files if "/shard-" in path]
        for job, ledger in enumerate(state.ledgers):
            if held := ledger.recorded:
                data = bytes([job, held.lineage, held.step])
                if len({shard for each, shard in shards if each == data}) < self.world.shards:
                    raise Broken(f"ledger {job} holds {held}, which is not on the disk")
        found = self._look(state)
        if head := found.head():
            ledger, latest = state.ledgers[head.intent.ledger - 1], found.latest()
            at_least = max(ledger.at_least, ledger.recorded.step if ledger.recorded else 0)
            if (latest.step if latest else 0) < at_least:
                raise Broken(f"a further run would begin at {latest}, before step {at_least}")

    def _look(self, state):
        if state.files not in self._listings:
            self._listings[state.files] = Lineages(MemoryDisk(state.files), self.shape, {})
        return self._listings[state.files]

    def _jobs_in_order(self, state):
        lineages = sorted(self._look(state).by_number.items())
        return list(dict.fromkeys(lineage.intent.ledger - 1 for _, lineage in lineages))

    # The searches

    def exhaust(self):
        """Returns the number of states."""
        ways = {State(): None}
        stack = [State()]
        while stack:
            state = stack.pop()
            try:
                for move, after in self.moves(state):
                    if after not in ways:
                        ways[after] = state, move
                        stack.append(after)
            except Broken as broken:
                story = []
                while ways[state]:
                    state, move = ways[state]
                    story.append(move)
                broken.add_note("\n".join(reversed(story)))
                raise
        return len(ways)

    def wander(self, seed):
        """One order, in which one rank or ledger tends to keep moving while the others stand."""
        rng, state, last = random.Random(seed), State(), ""
        while moves := list(self.moves(state)):
            same = [move for move in moves if move[0][:15] == last]
            move, state = rng.choice(same if same and rng.random() < 0.97 else moves)
            last = move[:15]


def _peers(state, rank):
    return [other for other in state.ranks if other[:2] == rank[:2]]


def _with_ledger(state, job, ledger):
    return state._replace(ledgers=(*state.ledgers[:job], ledger, *state.ledgers[job + 1 :]))
