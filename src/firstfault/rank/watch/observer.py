"""Follows each operation of one process from its start to its end, for the tracker."""

import atexit
import os
import sys
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import torch
import torch.distributed as dist

from firstfault.job.channels import label
from firstfault.rank.watch import cuda
from firstfault.rank.watch.batch import Batch
from firstfault.rank.watch.cpu import Works
from firstfault.rank.watch.groups import PAIRED, known
from firstfault.rank.watch.publisher import publisher
from firstfault.rank.watch.tracker import Call

SWEEP_S = 0.05


@dataclass
class Gathered:
    """The operations that have been issued into a coalesced call or a graph, and not yet run."""

    batch: Batch
    device: int = -1
    groups: WeakSet[Any] = field(default_factory=WeakSet)


class Observer:
    """Made at the first operation, so only a process that communicates has one."""

    def __init__(self) -> None:
        publisher().claim()
        self.tracker, self._rank = publisher().tracker, publisher().rank
        self.works, self._streams = Works(self.tracker), cuda.Streams(self.tracker)
        self._coalescing: dict[Any, Gathered] = {}  # by group
        self._captured: Gathered | None = None  # PyTorch captures one graph at a time
        self._graphs: WeakKeyDictionary[Any, Gathered] = WeakKeyDictionary()
        self._pid = os.getpid()
        self._exiting = threading.Event()
        self._sweeper = threading.Thread(target=self._sweep, name="firstfault", daemon=True)
        self._sweeper.start()
        atexit.register(self._exit)

    def operate(
        self, group: Any, name: str, peer: int, timeout_ms: int, device: int, run: Callable[[], Any]
    ) -> Any:
        """`device` is -1 for the CPU. `run` returns the operator's result, which ends in a Work."""
        facts = known(group)
        part, timeout_s = facts.part(group, name, peer, self._rank), facts.timeout_of(timeout_ms)
        on_device = device >= 0
        if on_device and torch._C._cuda_isCurrentStreamCapturing():
            result = run()
            gathered = self._captured = self._captured or Gathered(Batch("graph_replay"))
        else:
            self.works.release()
            lazy = name in PAIRED and not on_device
            call = self.tracker.begin((part,), timeout_s, lazy)
            result = self._launch(call, device, run)
            if not (on_device and group in self._coalescing):
                boxed = result[-1] if isinstance(result, tuple) else result
                work = None if boxed is None else dist.Work.unbox(boxed)
                self._follow(call, work, group, device, lazy)
                return result
            # It was pending while it ran, since a first operation waits for its peers to connect.
            self.tracker.withdraw(call)
            gathered = self._coalescing[group]
        gathered.batch.add(part, timeout_s)
        gathered.device = device
        gathered.groups.add(group)
        return result

    def start_coalescing(self, group: Any) -> None:
        self._coalescing[group] = Gathered(Batch("batch"))

    def end_coalescing(self, group: Any, run: Callable[[], Any]) -> Any:
        gathered = self._coalescing.pop(group, None)
        if gathered is None or not gathered.batch:
            return run()
        call = self._begin(gathered.batch)
        work = self._launch(call, gathered.device, run)
        self._follow(call, work, group, gathered.device, lazy=False)
        return work

    def start_capture(self) -> None:
        self._captured = None

    def end_capture(self, graph: Any) -> None:
        self._graphs.pop(graph, None)
        if self._captured:
            self._graphs[graph], self._captured = self._captured, None

    def replay(self, graph: Any, run: Callable[[], Any]) -> None:
        if (gathered := self._graphs.get(graph)) is None:
            self.tracker.move()
            run()
        else:
            call = self._begin(gathered.batch)
            self._launch(call, gathered.device, run)
            self._streams.follow_stream(call, gathered.device, gathered.groups)

    def abort(self, group: Any) -> None:
        own = f"pg{group.group_name}"
        self._streams.abandon(lambda call: any(label(op.channel) == own for op in call.ops))

    def _begin(self, batch: Batch) -> Call:
        return self.tracker.begin(batch.parts(self._rank, publisher().ranks), batch.timeout_s)

    def _launch(self, call: Call, device: int, run: Callable[[], Any]) -> Any:
        try:
            if device >= 0:
                self._streams.mark_start(call, device)
            return run()
        except BaseException as error:
            # Some backends wait inside the call, and Gloo's barrier fails with a plain error.
            waits = call.ops[0].name == "monitored_barrier" and isinstance(error, RuntimeError)
            by_a_peer = waits or isinstance(error, dist.DistError)
            (self.tracker.fail if by_a_peer else self.tracker.withdraw)(call)
            raise

    def _follow(self, call: Call, work: Any, group: Any, device: int, lazy: bool) -> None:
        if work is None and device >= 0:
            self._streams.follow_stream(call, device, (group,))
        elif work is None:
            self.tracker.complete(call)
        elif device >= 0 and self._streams.is_nccl(group):
            self._streams.follow_work(call, work)
        else:
            self.works.follow(call, work, group, lazy)

    def _sweep(self) -> None:
        while not self._exiting.wait(SWEEP_S):
            self._sweep_once()
        self._sweep_once()

    def _sweep_once(self) -> None:
        self.tracker.sweep(self.tracker.pending())
        self.tracker.find_queued()
        if not dist.is_initialized():
            self.tracker.leave()

    def _exit(self) -> None:
        if os.getpid() != self._pid:
            return
        self._exiting.set()
        self._sweeper.join()  # a thread inside torch would abort the interpreter's exit
        if hasattr(sys, "last_value"):  # set by an uncaught exception
            self.tracker.crash()
        else:
            self.tracker.leave("finished")
