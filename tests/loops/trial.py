"""Runs one recipe on real processes, with its faults, and judges what they noted."""

import json
import math
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress
from itertools import count, pairwise
from pathlib import Path

import msgspec
import psutil

from tests.loops import journal
from tests.loops.parts import DATASET_ROWS, ROWS, overflows
from tests.loops.replay import Replay, Wrong, difference
from tests.run.conftest import shared_memory

HERE = Path(__file__).parent
FIRSTFAULT = [sys.executable, "-m", "firstfault"]
FALSE_ALARMS = 3  # in one job, whose batches are tiny and so differ much
PATIENCE_S = 150  # for one run, which takes about 15 s


class Trial:
    def __init__(self, recipe, folder):
        self.recipe, self.folder = recipe, folder
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "recipe").write_bytes(msgspec.json.encode(recipe))
        self.output = ""
        self._last_run_s = 0.0
        self._wake_at_s = {}  # by process

    def under_ddp(self):
        """Real DDP must pass the same judge, or the replay is wrong."""
        ranks = self.recipe.replicas * self.recipe.shards
        torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone"]
        command = [*torchrun, f"--nproc-per-node={ranks}", HERE / "under_ddp.py", self.folder]
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        self.output = done.stdout + done.stderr
        if done.returncode:
            raise Wrong(f"torchrun exited with {done.returncode}: {_first_error(self.output)}")
        notes = journal.read(self.folder)
        return Counter(steps=self._check_ends(notes, Replay(self.recipe, notes)).number)

    def under_firstfault(self):
        """Raises `Wrong`, or returns counts of what happened."""
        for index in range(len(self.recipe.faults)):
            (self.folder / f"due-{index}").touch()
        replicas = self.recipe.replicas
        while replicas:
            replicas = self._run(replicas)
        notes = journal.read(self.folder)
        last = self._check_ends(notes, Replay(self.recipe, notes))
        self._check_data(notes, last)
        self._check_exports(last, notes)
        self._check_nothing_redone(notes)
        self._check_no_innocent_restarted(notes)
        return _what_happened(notes, last)

    # Running

    def _run(self, replicas):
        """Returns how many replicas to run it again with, if it was stopped or lost power."""
        recipe, folder = self.recipe, self.folder
        (folder / "replicas").write_text(str(replicas))
        for request in (folder / "stopping", *folder.glob("asked-*")):  # of the last run
            request.unlink(missing_ok=True)
        logs = folder / f"run-{len(list(folder.glob('run-*')))}"
        logs.mkdir()
        shape = {"tensor": ["--tp=2", "--nproc-per-node=2"], "pipeline": ["--pp=2"]}
        shape[""] = [f"--nproc-per-node={recipe.replicas_per_host}"]
        hosts = replicas * (2 if recipe.split == "pipeline" else 1) // recipe.replicas_per_host
        command = [
            *(*FIRSTFAULT, "run", "--elastic", "--log-dir", logs, "--max-restarts=4"),
            *(f"--local-hosts={hosts}", f"--spares={recipe.spares}", *shape.get(recipe.split, ())),
            *(HERE / "script.py", folder),
        ]
        self._last_run_s = time.monotonic()
        with (logs / "output").open("wb") as output:
            launcher = psutil.Popen(command, stdout=output, stderr=output)
        try:
            return self._follow(launcher, logs)
        finally:
            _kill_all(launcher)
            self.output += (logs / "output").read_text(errors="replace")

    def _follow(self, launcher, logs):
        rerun_with, operators = 0, []
        try:
            while launcher.poll() is None:
                if time.monotonic() > self._last_run_s + PATIENCE_S:
                    raise Wrong(f"the job had not ended after {PATIENCE_S} s")
                for fault, pid in self._asked():
                    if fault.kind == "power loss":
                        return fault.replicas_after
                    if fault.kind == "stop":
                        rerun_with = fault.replicas_after
                        config = next(logs.glob("*/firstfault.toml"))
                        stop = [*FIRSTFAULT, "stop", "--yes", "--wait=0", "-c", config]
                        # A second stop would end it with no checkpoint.
                        operators = operators or [subprocess.Popen(stop, stdout=subprocess.DEVNULL)]
                    elif fault.kind == "kill all":
                        _signal(_ranks(launcher), signal.SIGKILL)
                    elif fault.kind == "freeze":
                        self._wake_at_s[pid] = time.monotonic() + fault.for_s
                self._wake(launcher)
                time.sleep(0.02)
        finally:
            for operator in operators:
                operator.kill()
                operator.wait()
        if launcher.returncode:
            said = (logs / "output").read_text(errors="replace")
            raise Wrong(f"`run` exited with {launcher.returncode}: {_last_word(said)}")
        return rerun_with

    def _asked(self):
        for path in sorted(self.folder.glob("asked-*")):
            path.unlink()
            _, index, pid = path.name.split("-")
            yield self.recipe.faults[int(index)], int(pid)

    def _wake(self, launcher):
        for pid in [pid for pid, at_s in self._wake_at_s.items() if at_s < time.monotonic()]:
            ranks = [rank for rank in _ranks(launcher) if rank.pid == pid]
            with suppress(psutil.NoSuchProcess):
                if any(rank.status() != psutil.STATUS_STOPPED for rank in ranks):
                    continue  # it asks before it stops itself
            del self._wake_at_s[pid]
            _signal(ranks, signal.SIGCONT)

    # Judging

    def _check_ends(self, notes, replay):
        """Every process that got past the loop holds the one final state. Returns its node."""
        latest = [note for note in notes if note.at_s > self._last_run_s]
        ends = [note for note in latest if note.kind == "end"]
        if {note.shard for note in ends} != set(range(self.recipe.shards)):
            raise Wrong("the job exited with 0, but no whole replica reached the script's end")
        for note in (note for note in latest if note.kind in ("end", "exit")):
            if not replay.find(note, note.state).is_last:
                raise Wrong(f"replica {note.replica} ended too soon, after {note.number} steps")
        nodes = [replay.find(note, note.state) for note in ends]
        if any(node.states != nodes[-1].states for node in nodes):
            raise Wrong("replicas ended in different states")
        self._replay = replay
        return nodes[-1]

    def _check_data(self, notes, last):
        used = Counter(batch for step in last.path for batch in step[0].batches.values())
        if twice := [batch for batch, times in used.items() if times > 1]:
            raise Wrong(f"batch {twice[0]} was used twice")
        last_offered = max(max(last.path[-1][0].batches.values()), len(used))
        if left_out := [b for b in range(last_offered - 2 * self.recipe.replicas) if b not in used]:
            raise Wrong(f"batch {left_out[0]} was left out")
        read = {(n.batch, tuple(n.rows)) for n in notes if n.kind == "forward" and n.rows}
        rounds = defaultdict(list)
        for batch, rows in read:
            rounds[batch // (DATASET_ROWS // ROWS)] += rows
        if any(len(set(rows)) < len(rows) for rows in rounds.values()):
            raise Wrong("the sampler gave a row twice in one pass over the data")

    def _check_exports(self, last, notes):
        recipe = self.recipe
        if not recipe.exports:
            return
        wanted = {"last": last}
        for epoch in range(recipe.epochs) if recipe.skips_by == "phases" else ():
            end = recipe.epoch_end(epoch)
            if end < last.number:
                ours = (n for n in self._replay.nodes if n.number == end and _leads_to(n, last))
                wanted[f"epoch-{epoch}"] = next(ours)
        for name, node in wanted.items():
            for shard, state in enumerate(node.states):
                path = self.folder / f"export-{name}-{shard}"
                if not path.exists():
                    raise Wrong(f"{path.name} was not written")
                if (found := json.loads(path.read_text())) != state:
                    raise Wrong(f"{path.name} holds {difference(found, state)}")
        for note in (note for note in notes if note.kind == "export" and note.name != "last"):
            if note.number != recipe.epoch_end(int(note.name.removeprefix("epoch-"))):
                raise Wrong(f"{note.name} was exported after {note.number} steps")

    def _check_nothing_redone(self, notes):
        """Only a replica that has itself sat out may run a step's passes again, but once for each check."""
        recipe, forwards = self.recipe, [note for note in notes if note.kind == "forward"]
        overflown = {note.number for note in forwards if overflows(recipe, note.batch)}
        self.check_few_repeats(forwards, overflown)
        passes, survivors = Counter(), set()
        checks = Counter(note.number for note in forwards if note.is_a_check and not note.shard)
        for note in (note for note in notes if note.number not in overflown):
            if note.kind == "decided":
                survivors.add(note.process)
            elif note.kind == "forward" and note.process in survivors and not note.is_a_check:
                passes[note.process, note.replica, note.number] += 1
        for (_, replica, number), times in passes.items():
            has_sat_out = f"replica {replica} sits out" in self.output
            if times > 1 + checks[number] and not has_sat_out:
                raise Wrong(f"replica {replica} ran step {number}'s forward pass {times} times")

    def check_few_repeats(self, forwards, overflown):
        """Each twin repeats one batch as a loop begins, and one twin does after a checkpoint.

        It repeats that first batch once more with its own `Counts`, if it has one and no loader.
        From five replicas on, two may run one batch there instead, as a control.
        Any more takes a fault, or a false alarm that the log names.
        """
        recipe, checks = self.recipe, [note for note in forwards if note.is_a_check]
        firsts = [0, *(recipe.epoch_end(epoch) for epoch in range(recipe.epochs - 1))]
        saved = *range(0, recipe.steps, recipe.checkpoint_steps), *(n + 1 for n in firsts[1:])
        calibrated = [next(n for n in count(first) if n not in overflown) for first in firsts]
        due = dict.fromkeys(saved, 1) | dict.fromkeys(calibrated, math.inf)
        passes = Counter((note.number, note.process) for note in checks)
        twins = Counter(number for number, _ in {(note.number, note.replica) for note in checks})
        for number in saved if recipe.replicas >= 5 else ():
            if len({note.batch for note in checks if note.number == number}) == 1:
                due[number] = max(due[number], 2)
        recounted = calibrated if recipe.opens_files and recipe.data == "own generator" else ()
        more = {
            number for (number, _), times in passes.items() if times > 1 + (number in recounted)
        }
        more = (
            more | {number for number in twins if twins[number] > due.get(number, 0)}
        ) - overflown
        named = set(map(int, re.findall(r"of step (\d+) gives an unusual gradient", self.output)))
        if len(more) > 2 * len(recipe.faults) + min(len(more & named), FALSE_ALARMS):
            raise Wrong(f"twins repeated more batches than were due at the steps {sorted(more)}")

    def _check_no_innocent_restarted(self, notes):
        faults = [note for note in notes if note.kind == "fault" and note.fault != "stop"]
        struck = {str(note.replica) for note in faults}
        for plan in re.findall(r"^\[firstfault\] Plan: (.*)", self.output, re.MULTILINE):
            alone = re.search(r"restart replica (\d+)", plan)
            is_sound = alone and alone[1] not in struck
            if not faults or (is_sound and "kill all" not in {note.fault for note in faults}):
                raise Wrong(f"no fault explains the plan for {plan}")


def _leads_to(node, last):
    return all(ours is theirs for ours, theirs in zip(node.path, last.path, strict=False))


def _what_happened(notes, last):
    happened = Counter(note.fault for note in notes if note.kind == "fault")
    members = [set(step[0].batches) for step in last.path]
    happened["steps"] = len(members)
    happened["rejoins"] = sum(bool(now - before) for before, now in pairwise(members))
    return happened


def _ranks(launcher):
    found = []
    for process in launcher.children(recursive=True):
        with suppress(psutil.Error):
            others = [each for each in process.children() if each.cmdline() != process.cmdline()]
            if shared_memory(process) and not others:  # a loader's workers are forks
                found.append(process)
    return found


def _signal(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _kill_all(launcher):
    if launcher.poll() is not None:
        return
    processes = []
    with suppress(psutil.NoSuchProcess):
        while new := [p for p in (launcher, *launcher.children(True)) if p not in processes]:
            _signal(new, signal.SIGSTOP)  # so that none starts another
            processes += new
    shared = set(map(shared_memory, processes)) - {None}
    _signal(processes, signal.SIGKILL)
    launcher.wait()
    for folder in shared:
        shutil.rmtree(folder, ignore_errors=True)


def _last_word(output):
    told = re.findall(r"^\[firstfault\] (.*)", output, re.MULTILINE)
    return f"{told[-1] if told else ''} ({_first_error(output)})"


def _first_error(output):
    errors = re.findall(r"\b\w*Error: (?!fault \d).*", output)
    return errors[0][:300] if errors else "no error"
