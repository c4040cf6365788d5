"""A generated loop as a user of firstfault would write it: script.py FOLDER.

FOLDER holds the recipe, and gets the checkpoints and each process's journal. A fault is due if
FOLDER has its file `due-N`, and whoever renames that file to `done-N` acts it out.
"""

import atexit
import itertools
import json
import os
import signal
import sys
import time
import warnings
from contextlib import contextmanager
from pathlib import Path

import msgspec
import torch
import torch.distributed as dist

import firstfault.torch

sys.path.insert(0, str(Path(__file__).parents[2]))
from tests.loops.flat import Flat
from tests.loops.journal import Journal
from tests.loops.parts import DATASET_ROWS, ROWS, Parts, Sum, draw_from, open_file, own_source
from tests.loops.recipe import Recipe

SLOW_STEP_S = 0.35  # while a replica is away or a stop is coming, so that the job outlasts that


class Loop:
    def __init__(self, folder):
        self.folder = folder
        recipe = self.recipe = msgspec.json.decode((folder / "recipe").read_bytes(), type=Recipe)
        if recipe.small_parts:
            (
                firstfault.torch.transport.buckets.BUCKET_BYTES,
                firstfault.torch.state.tracked.SMALL_BYTES,
            ) = 512, 16
        self.exited_with = None
        atexit.register(self.note_exit)  # before the job's own handler, so that it runs after it
        job = self.job = firstfault.torch.join(folder / "checkpoints", recipe.checkpoint_steps)
        self.shard = dist.get_rank()
        self.replicas = int((folder / "replicas").read_text())
        named = job.tensor_group if recipe.split == "tensor" else job.pipeline_group
        self.group = named if recipe.named_groups else None
        self.parts = Parts(recipe, self.shard, job.replica, firstfault.torch.Counts)
        self.flat = Flat(recipe, self.parts.model)
        self.source = own_source(recipe, job.replica, job)
        self.sampler = job.sampler(DATASET_ROWS, ROWS) if recipe.data == "sampler" else None
        self.journal = Journal(folder, job.replica, self.shard)
        self.members, self.number, self.is_looking = range(self.replicas), -1, False
        self.has_left = False
        self.opened = firstfault.torch.Counts(epoch=None)
        own = [self.source, *[self.opened] * recipe.opens_files] if self.source is not None else []
        job.track(*self.parts.tracked(), own=own)
        self.parts.model.register_state_dict_pre_hook(lambda *_: self.suffer("in a copy"))
        self.parts.model.register_load_state_dict_post_hook(lambda *_: self.suffer("in a load"))
        if not recipe.reduces_by_hand:
            self.parts.optimizers[0].register_step_pre_hook(lambda *_: self.decided())

    def run(self):
        recipe, job = self.recipe, self.job
        if recipe.rounds_by == "while":
            phases = job.phases(itertools.count())
            while (epoch := next(phases, recipe.epochs)) < recipe.epochs and self.run_epoch(epoch):
                pass
            return
        rounds = {
            "range": range(recipe.epochs),
            "own names": [f"{job.replica}/{epoch}" for epoch in range(recipe.epochs)],
            "dicts": [{"epoch": epoch} for epoch in range(recipe.epochs)],
        }[recipe.rounds_by]
        for each in job.phases(rounds) if recipe.epochs > 1 else rounds:
            if not self.run_epoch(each["epoch"] if type(each) is dict else int(str(each)[-1])):
                return

    def run_epoch(self, epoch):
        """Returns whether to go on."""
        recipe, job, parts = self.recipe, self.job, self.parts
        end, self.epoch = recipe.epoch_end(epoch), epoch
        if recipe.skips_by == "step" and job.step >= end and end < recipe.steps:
            return True
        parts.begin_epoch(epoch)
        train = self.call_until if recipe.plain_calls else self.train_until
        self.end_of_epoch, self.committed = end, 0
        length = end - recipe.epoch_end(epoch - 1)
        total = {"": end, "counted": job.step + length}[recipe.totals]
        if not train(total) or parts.is_done(job.step):
            return False
        if recipe.prints_mean:
            print(f"epoch {epoch} has the mean {1 / self.committed}")
        self.suffer("between epochs")
        parts.end_epoch()
        if recipe.exports and recipe.skips_by == "phases":
            self.export(f"epoch-{epoch}")
        return True

    def train_until(self, end):
        recipe, parts = self.recipe, self.parts
        steps = self.job.steps(recipe.steps if recipe.one_total else end, manual=recipe.manual)
        steps = iter(each for each in steps) if recipe.names_steps else steps
        for step in (each for each in steps) if recipe.wraps_steps else steps:
            is_past = recipe.one_total and step.number >= end
            if parts.is_done(step.number) or is_past:  # as after a rerun
                break
            seed = None if recipe.reads_in_block or self.source is not None else self.read(step)
            with self.noting(step), step:
                self.step, self.number, self.before = step, step.number, self.fingerprint()
                self.block(step, seed)
                if recipe.leaves_by == "break in block" and step.number + 1 == recipe.leaves_at:
                    break
            if step.committed:
                self.after_block(step)
                if recipe.stops and self.is_last(step):
                    continue
                if parts.is_done(step.number + 1):
                    if recipe.leaves_by == "exit":
                        self.end(is_in_loop=True)
                        sys.exit(0)
                    if recipe.leaves_by == "return":
                        return False
                    break
                if recipe.one_total and step.number + 1 == end:
                    break
        return True

    def call_until(self, end):
        """As a framework's adapter would. A rerun may find that its loop had been stopped."""
        recipe, job = self.recipe, self.job
        total = recipe.steps if recipe.one_total and job.step < end else end
        while step := job.begin(job.step if self.parts.is_done(job.step) else total):
            with self.noting(step):
                self.step, self.number, self.before = step, step.number, self.fingerprint()
                self.block(step, None)
                job.end(step)
            if step.committed:
                self.after_block(step)
        return True

    def is_last(self, step):
        return step.number + 1 in (self.recipe.leaves_at, self.recipe.one_total * self.end_of_epoch)

    def after_block(self, step):
        self.committed += 1
        if set(step.batches) - set(self.members):
            self.suffer("at a rejoin")
        self.members = list(step.batches)
        self.suffer("after block")
        self.communicate(self.parts.after_block(step.number, self.shared_loss))

    def block(self, step, seed):
        recipe, parts = self.recipe, self.parts
        self.suffer("before forward")
        is_calm = len(self.members) == self.replicas and not (self.folder / "stopping").exists()
        time.sleep(recipe.step_s if is_calm else SLOW_STEP_S)
        parts.begin_step()
        seed = self.read(step) if seed is None else seed
        self.flat.before_backward(step.number)
        loss = self.communicate(parts.backward(step.batch, seed))
        self.flat.after_backward()
        if recipe.score == "shared":
            self.job.share(loss=loss)
        self.suffer("before reduce")
        if recipe.stops and self.is_last(step) and self.shard == recipe.shards - 1:
            self.job.stop()
        buffers = self.flat.buffers
        if recipe.reduces_by_hand and (not recipe.plain_calls or self.job.reduce(step, buffers)):
            step.reduce(buffers)
            self.flat.take_out()
            self.decided()
            self.communicate(parts.after_reduce(step.number))
            self.flat.after_update(step.number)

    def read(self, step):
        """Returns a seed that stands for the data."""
        rows = [int(row) for row in self.sampler[step.batch]] if self.sampler is not None else None
        seed = hash(tuple(rows)) % 10**6 if rows else step.batch
        if self.source is not None:
            if self.recipe.opens_files and self.opened.epoch != self.epoch:
                open_file(self.source, self.job.replica, self.epoch)
                self.opened.epoch = self.epoch
            seed = draw_from(self.source)
        repeat = self.job._passage.loop._repeat
        self.journal.note(
            "forward", number=step.number, batch=step.batch, seed=seed, rows=rows,
            is_a_check=bool(repeat and not repeat.is_witness),
        )  # fmt: skip
        return seed

    def decided(self):
        step = self.step
        self.shared_loss = float(step.shared["loss"]) if self.recipe.score == "shared" else None
        self.gradients = {name: each.clone() for name, each in self.parts.gradients().items()}
        self.suffer("after reduce")

    @contextmanager
    def noting(self, step):
        """Only once it has committed, since a new process's first attempt may be a warm-up."""
        yield
        if step.committed:
            view = self.job._runtime.driver.view
            self.journal.note(
                "decided", number=step.number, batches=dict(step.batches), before=self.before,
                gradients=self.gradients, shared_loss=self.shared_loss,
                lineage=(view.ledger, view.lineage), epoch=self.epoch,
            )  # fmt: skip

    def communicate(self, requests):
        try:
            request = next(requests)
            while True:
                if isinstance(request, Sum):
                    dist.all_reduce(request.tensor, group=self.group)
                elif request.source == self.shard:
                    dist.send(request.tensor, group=self.group, group_dst=1 - self.shard)
                else:
                    dist.recv(request.tensor, group=self.group, group_src=request.source)
                request = requests.send(request.tensor)
        except StopIteration as stop:
            return stop.value

    def export(self, name):
        data = json.dumps(self.fingerprint()).encode()
        path = self.folder / f"export-{name}-{self.shard}"
        if self.job.write(path, lambda file: (self.suffer("in an export"), file.write(data))):
            self.journal.note("export", name=name, number=self.job.step)

    def note_exit(self):
        """A rank that exits within its loop is past it only now. Until then it can be rolled back."""
        if self.exited_with:
            self.journal.note("end", **self.exited_with)

    def end(self, is_in_loop=False):
        self.has_left = True
        facts = {"number": self.job.step, "state": self.fingerprint()}
        self.exited_with = facts if is_in_loop else None
        self.journal.note("exit" if is_in_loop else "end", **facts)
        if self.recipe.exports:
            self.export("last")

    def fingerprint(self):
        self.is_looking = True
        found, self.is_looking = self.parts.fingerprint(), False
        return found

    def suffer(self, place):
        # An error after the last loop is the script's own, and rightly fails the job.
        is_over = self.has_left or (
            place == "between epochs" and self.job.step >= self.recipe.steps
        )
        if self.is_looking or is_over:
            return
        for index, fault in enumerate(self.recipe.faults):
            if fault.place == place and (self.number >= fault.step or place == "in a load"):
                is_for_all = fault.kind in ("kill all", "stop", "power loss")
                if is_for_all or (fault.replica, fault.shard) == (self.job.replica, self.shard):
                    self.act_out(index, fault.kind, fault.for_s)

    def act_out(self, index, kind, for_s):
        try:
            (self.folder / f"due-{index}").rename(self.folder / f"done-{index}")
        except FileNotFoundError:
            return
        self.journal.note("fault", fault=kind, number=self.number)
        if kind == "raise":
            raise RuntimeError(f"fault {index}")
        if kind == "pause":
            time.sleep(for_s)
            return
        if kind == "stop":
            (self.folder / "stopping").touch()
        (self.folder / f"asked-{index}-{os.getpid()}").touch()  # the trial does the rest
        if kind != "stop":
            os.kill(os.getpid(), signal.SIGKILL if kind == "kill" else signal.SIGSTOP)


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    loop = Loop(Path(sys.argv[1]))
    loop.run()
    loop.suffer("after the loops")
    loop.end()
