"""Saves, prunes, restarts, reruns and zombies on one checkpoint folder, in every order.

The ranks run the real `Folder` on a disk in memory. A rank is stopped before each change that it
makes to the disk, for as long as the search likes, and goes on with what it had read before. With
`every_read` it is stopped before each read too, which is too much to exhaust, so `wander` samples.

Job 0 starts on an empty folder. Job 1, with a ledger of its own, may start at any time. A ledger
may record its latest complete checkpoint at any time, or restart its job from that one or from the
one that it holds. The ranks of a restarted lineage never hear of it, and train on.

A `World` may add twins that save slices, a former writer, a writer that hears no coordinator and
so thins, or rollbacks. Its jobs may also run in turn, each killed at any moment. Then an operator
may delete the earlier jobs' steps, as the manual allows, and the disk may fill and get room again.

What must hold:

1. All ranks of a lineage load one checkpoint: the plan's, or else the one that the job began from.
2. A job changes nothing in another job's lineages.
3. A checkpoint that a ledger holds is whole on the disk. If its writer thins, one that a plan names.
4. A rerun starts no earlier than what the first job's ledger held, and so would any further one.
5. Nothing fails a job, except that a later job which has trained fails an earlier one.
6. No index lacks its slices.
7. Once a rank has loaded what a rollback named, no run begins in the history that it left behind.
"""

import errno
import io
import random
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from firstfault.job.view import Checkpoint, View
from firstfault.rank.disk import Disk, Unreadable
from firstfault.rank.folder import Folder
from firstfault.rank.lineages import Lineages, Shape, Unusable
from firstfault.rank.origins import Fenced

SLICE = "slice"  # the name of each
INTERVAL_S = 1000.0  # between checkpoints, which is more than any margin of thinning


class Broken(AssertionError):
    pass


class World(NamedTuple):
    shards: int
    saves: tuple[tuple[int, ...], ...]  # by job, and then by lineage: how many its ranks make
    keep: int = 1
    misfit: bool = False  # the last shard of job 1 does not fit the checkpoint
    every_read: bool = False
    slices: bool = (
        False  # a twin saves each shard's slice, and its writer an index if that is there
    )
    former: bool = False  # a lineage's first save of shard 0 is a former writer's, however late
    is_deaf: bool = False  # writers are heard, and hear of no record
    rolls_back: bool = False  # each restart is a rollback, to a step that its writer has listed
    in_turn: bool = False  # a job's start ends the one before
    deletes: bool = False  # once a job has loaded, the earlier jobs' steps may go
    fills: bool = False  # the disk may fill once, so that it takes names but no data or folders

    @property
    def saves_may_fail(self):
        return self.slices or self.former


class Rank(NamedTuple):
    job: int
    epoch: int
    shard: int
    role: str = ""  # "twin" or "former", if it is not the shard's writer
    act: int = 0  # its place in `Model.acts`
    seen: tuple = ()  # what the disk has answered in that act so far
    recorded: Checkpoint | None = None  # in its view, when that act began
    loaded: tuple | None = None  # the job, epoch and step that wrote what it has read
    has_read: bool = False  # so it has logged what it resumes from, even if it is then refused
    ended: bool = False
    told: tuple = ()  # the fields of its `Ledger` that this act has set

    @property
    def start(self):
        return self.loaded[2] if self.loaded else 0


class Ledger(NamedTuple):
    plans: tuple = (None,)  # what each lineage restores
    recorded: Checkpoint | None = None
    complete: Checkpoint | None = None  # the latest that the live lineage has reported
    at_least: int = 0  # the step that the other ledger held when this job began
    lists: tuple = ()  # of kept steps. A coordinator may have heard any of them last
    rolled_back_from: Checkpoint | None = None
    may_thin: tuple = (False, False)  # as its writer said at its last two saves
    marked: Checkpoint | None = None  # by the latest look
    left_behind: frozenset = frozenset()  # the data of what its job saved past a marked rollback


class State(NamedTuple):
    files: frozenset = frozenset()
    ranks: tuple[Rank, ...] = ()
    ledgers: tuple[Ledger, ...] = ()
    room: str = "some"  # then "none", and then "again"


class Stopped(BaseException):
    pass


class MemoryDisk(Disk):
    """Replays what an act has seen, lets it make one move, and stops it before the next."""

    def __init__(self, files, seen=(), every_read=False, is_alone=False, has_drafts=False):
        super().__init__(Path("/folder"))
        self.has_room = None  # in a world whose disk never fills
        # As on a real disk, a folder goes at once, and a shard that was begun in it gets no name.
        self._has_drafts = has_drafts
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

    def refresh(self, folder):
        """No listing lags here."""

    def has(self, path):
        return self._do(False, self.files.__contains__, path)

    def sync(self, path):
        pass

    def is_full(self):
        return self.has_room is not None and self._do(False, lambda: not self.has_room)

    def _need_room(self, folder=None):
        """For data, or else for that folder if it is new."""
        if self.has_room is None:
            return
        if self._do(False, lambda: not (self.has_room or (folder and self._under(folder)))):
            raise OSError(errno.ENOSPC, "No space left on device")

    def add(self, folder, write):
        name = write(data := io.BytesIO())
        self._do(True, self._set, f"{folder}/{name}", data.getvalue())
        return name

    def open_added(self, path):
        if (data := self._do(False, self.files.get, path)) is None:
            raise FileNotFoundError(path)
        return io.BytesIO(data)

    def _create_by_a_draft(self, path, write):
        self._do(True, self._set, draft := path.replace("/shard-", "/.draft-"), b"")
        write(data := io.BytesIO())
        if not self._do(True, lambda: draft in self.files and self._set(path, data.getvalue())):
            raise FileNotFoundError(draft)

    def create(self, path, write):
        self._need_room()
        if self._has_drafts and "/shard-" in path:
            return self._create_by_a_draft(path, write)
        write(data := io.BytesIO())
        is_private = self._is_alone and path.endswith("/choice")
        self._do(path not in self.files and not is_private, self._set, path, data.getvalue())
        return None

    def link(self, existing, path, syncs=True):
        self._need_room(path.rpartition("/")[0])
        changes = existing in self.files and path not in self.files
        if not self._do(changes, lambda: self._set(path, self.files.get(existing))):
            raise FileNotFoundError(existing)

    @contextmanager
    def opened(self, path):
        if (data := self._do(False, self.files.get, path)) is None:
            raise Unreadable(path)
        yield io.BytesIO(data)

    def _unlink_all(self, path):
        for each in path, *(f"{path}/{name}" for name in self._under(path)):
            self._unlink(each)

    def remove(self, path):
        if self._has_drafts:
            self._do(True, self._unlink_all, path)
            return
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
        if rank.role:
            return ["slice"] * saves if rank.role == "twin" else ["save"] * bool(saves)
        each = ["save", "prune"]
        return ["load", *each * saves]

    def restorable(self, ledger):
        """As `firstfault.recovery.rollbacks` and `firstfault.recovery.writers` allow."""
        if self.world.rolls_back:
            held = ledger.recorded.step if ledger.recorded else 0
            return {
                Checkpoint(0, step) for each in ledger.lists if each[0] >= held for step in each
            }
        if ledger.may_thin[0]:  # its latest word may not have come yet
            is_fresh = ledger.marked and ledger.complete.step <= ledger.marked.step + 1
            return {ledger.marked, ledger.complete} if is_fresh else set()
        return {ledger.recorded, ledger.complete or ledger.recorded}

    def load(self, folder, view, rank):
        origin, data = folder.origin(view), []
        if origin:
            folder.read(view, origin, lambda file: data.append(file.read()))
            if self.world.slices and folder.open_slice(view, origin, SLICE).read() != data[0]:
                raise Broken("a slice is of another checkpoint than its index")
        if self.world.misfit and (rank.job, rank.shard) == (1, self.world.shards - 1):
            return rank._replace(ended=True, has_read=True)
        return rank._replace(loaded=tuple(data[0]) if data else None, has_read=True)

    def save(self, folder, view, rank):
        step = rank.start + (1 if rank.role else (rank.act + 1) // 2)

        def write(file):
            if self.world.slices:
                folder.hold_slices(view, step, [SLICE])
            file.write(bytes([*rank[:2], step]))

        if self.world.former and rank[2:5] == (0, "", 1):
            return rank
        if rank.shard == 0 and not rank.role:
            folder.clear_failed(view, step)
        told = {"may_thin": folder.may_thin(view)} if self.world.is_deaf else {}
        failures = [FileNotFoundError] * self.world.saves_may_fail + [OSError] * self.world.fills
        with suppress(*failures):
            if not self.world.slices or folder.slices(view, step):
                folder.save(view, 0, rank.epoch, step, write)
                told["is_saved"] = True
        if self.world.saves_may_fail or self.world.fills:
            told["complete"] = folder.latest_complete(view)
        if self.world.rolls_back:
            told["kept"] = folder.kept(view, self.world.keep)
        return rank._replace(told=tuple(told.items()))

    def slice(self, folder, view, rank):
        step = rank.start + rank.act + 1
        folder.save_slice(view, step, lambda file: file.write(bytes([*rank[:2], step])) and SLICE)
        return rank

    def prune(self, folder, view, rank):
        folder.prune(view, self.world.keep)
        return rank

    # The moves

    def moves(self, state):
        if len(state.ledgers) < len(self.world.saves):
            held = state.ledgers[0].recorded if state.ledgers else None
            ledger = Ledger(at_least=held.step if held else 0)
            before = state._replace(ranks=()) if self.world.in_turn else state
            yield "a job starts", self._start(before, len(state.ledgers), ledger)
        yield from self._operators_moves(state)
        for job, ledger in enumerate(state.ledgers):
            if self.world.in_turn and job < len(state.ledgers) - 1:
                continue
            if ledger.complete and ledger.complete != ledger.recorded:
                recorded = ledger._replace(recorded=ledger.complete)
                yield f"ledger {job} records {ledger.complete}", _with_ledger(state, job, recorded)
            if len(ledger.plans) < len(self.world.saves[job]):
                if ledger.may_thin[1] and ledger.marked != ledger.complete:
                    yield f"a host looks for ledger {job}", self._mark(state, job)
                for restore in sorted(self.restorable(ledger), key=str):
                    plans = (*ledger.plans, restore)
                    planned = ledger._replace(plans=plans, recorded=restore, complete=None)
                    if self.world.rolls_back:
                        planned = planned._replace(lists=(), rolled_back_from=ledger.recorded)
                    yield f"ledger {job} restores {restore}", self._start(state, job, planned)
        for index, rank in enumerate(state.ranks):
            if self._may_move(state, rank):
                yield f"rank {rank[:4]} moves in act {rank.act}", self._move(state, index)

    def _operators_moves(self, state):
        if self.world.fills and state.room != "again":
            room = "none" if state.room == "some" else "again"
            yield f"the disk has room: {room}", state._replace(room=room)
        job = len(state.ledgers) - 1
        if self.world.deletes and any(rank.job == job and rank.has_read for rank in state.ranks):
            found = self._look(state).by_number.values()
            steps = tuple(f"{each.folder}/step-" for each in found if each.intent.ledger <= job)
            left = frozenset(each for each in state.files if not each[0].startswith(steps))
            if left != state.files:
                self.reached.add("a deletion")
                self._check_disk(after := state._replace(files=left))
                yield "an operator deletes the earlier steps", after

    def _start(self, state, job, ledger):
        ranks = [Rank(job, len(ledger.plans) - 1, shard) for shard in range(self.world.shards)]
        twins = [rank._replace(role="twin") for rank in ranks if self.world.slices]
        ranks += twins + [ranks[0]._replace(role="former")] * self.world.former
        return _with_ledger(state, job, ledger)._replace(
            ranks=tuple(sorted((*state.ranks, *ranks)))
        )

    def _mark(self, state, job):
        ledger, disk = state.ledgers[job], MemoryDisk(state.files, [])
        disk._do = lambda _, action, *arguments: action(*arguments)  # in one move
        view = View(lineage=len(ledger.plans) - 1, ledger=1 + job)
        marked = self.folder(disk, self.shape, 0).latest_complete(view, marks=True)
        state = state._replace(files=frozenset(disk.files.items()))
        return _with_ledger(state, job, ledger._replace(marked=marked))

    def _may_move(self, state, rank):
        acts = self.acts(rank)
        if rank.ended or rank.act == len(acts):
            return False
        if rank.role:
            return all(peer.act for peer in _peers(state, rank))
        waits = acts[rank.act] == "save"
        return not waits or all(peer.act >= rank.act for peer in _peers(state, rank))

    def _move(self, state, index):
        rank = before = state.ranks[index]
        ledger, act = state.ledgers[rank.job], self.acts(rank)[rank.act]
        is_live = rank.epoch == len(ledger.plans) - 1
        if act == "prune" and not rank.seen:
            last_heard = ledger.recorded if is_live else ledger.plans[rank.epoch + 1]
            if self.world.rolls_back and not is_live:
                last_heard = ledger.rolled_back_from
            rank = rank._replace(recorded=None if self.world.is_deaf else last_heard)
        if rank.role:
            rank = rank._replace(loaded=_peers(state, rank)[0].loaded)
        view = View(
            number=rank.epoch, lineage=rank.epoch, ledger=1 + rank.job,
            restore=ledger.plans[rank.epoch], recorded=rank.recorded,
            rollback=rank.epoch * self.world.rolls_back,
        )  # fmt: skip
        world, told = self.world, {}
        disk = MemoryDisk(
            state.files, rank.seen, world.every_read, world.shards == 1, world.saves_may_fail
        )
        disk.has_room = state.room != "none" if world.fills else None
        try:
            rank = getattr(self, act)(self._folder_of(rank, disk), view, rank)
            rank, told = rank._replace(told=()), dict(rank.told)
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
            state = self._done(state, rank, act, is_live, told)
        if disk.changed:
            self._check_disk(state)
        return state

    def _folder_of(self, rank, disk):
        """Each move has a new one, so a writer that thins is reminded of when it saved."""
        folder = self.folder(disk, self.shape, rank.shard, lambda: INTERVAL_S * (rank.act + 1) / 2)
        if self.world.is_deaf:
            steps = range(1, rank.act // 2 + 1)
            folder._saved_s = {f"lineage-0/step-{step}": INTERVAL_S * step for step in steps}
        return folder

    def _done(self, state, rank, act, is_live, told):
        ledger, peers = state.ledgers[rank.job], _peers(state, rank)
        if act == "load":
            self._check_loaded(ledger, rank, peers, is_live)
            if any(bytes(rank.loaded or ()) in each.left_behind for each in state.ledgers):
                raise Broken(f"job {rank.job} loaded {rank.loaded}, which a rollback left behind")
            if self.world.rolls_back and rank.epoch:
                self.reached.add("a rollback")
                later = (bytes([rank.job, 0, step]) for step in range(rank.start + 1, 10))
                ledger = ledger._replace(left_behind=frozenset(later))
        elif act == "save":
            self.reached.add("a zombie saves" if not is_live else "a save")
            if not told.get("is_saved") and (rank.role or self.world.slices):
                self.reached.add("a failed save")
            if is_live and (self.world.saves_may_fail or self.world.fills):
                found = filter(None, (ledger.complete, told.get("complete")))
                ledger = ledger._replace(complete=max(found, default=None))
            elif is_live and all(peer.act // 2 >= rank.act // 2 for peer in peers):
                complete = Checkpoint(rank.epoch, rank.start + rank.act // 2)
                ledger = ledger._replace(complete=complete)
            if is_live and "may_thin" in told:
                ledger = ledger._replace(may_thin=(ledger.may_thin[1], told["may_thin"]))
            if is_live and told.get("kept"):
                ledger = ledger._replace(lists=(*ledger.lists, told["kept"]))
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
        if self.world.fills and "has no room" in str(error):
            self.reached.add("no room")
            is_refused = state.room != "some" and rank.job > 0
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
        files = dict(state.files)
        for path in (path for path in files if "/shard-" in path and self.world.slices):
            if files.get(f"{path.replace('/shard-', '/slices-')}/{SLICE}") != files[path]:
                raise Broken(f"{path} is an index that lacks its slice")
        for job, ledger in enumerate(state.ledgers):
            if self.world.in_turn and job < len(state.ledgers) - 1:
                continue  # the next check has what a further run needs of it
            if held := ledger.plans[-1] if self.world.is_deaf else ledger.recorded:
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
    return [other for other in state.ranks if other[:2] == rank[:2] and not other.role]


def _with_ledger(state, job, ledger):
    return state._replace(ledgers=(*state.ledgers[:job], ledger, *state.ledgers[job + 1 :]))
