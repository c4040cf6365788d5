"""Follows each operation of one process from its start to its end, for the tracker."""

import _thread
import atexit
import os
import sys
import threading
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cache, partial
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import torch
import torch.distributed as dist

from firstfault.rank.run_folder import STORE_VARIABLE
from firstfault.rank.watch import cuda
from firstfault.rank.watch.batch import Batch
from firstfault.rank.watch.cpu import Works, has_future, work_in
from firstfault.rank.watch.groups import PAIRED, Group, known
from firstfault.rank.watch.publisher import publisher
from firstfault.rank.watch.threads import Threads
from firstfault.rank.watch.tracker import Call

SWEEP_S = 0.05


@dataclass
class Gathered:
    """The operations that have been issued into a coalesced call or a graph, and not yet run."""

    batch: Batch
    device: int = -1
    groups: WeakSet[Group] = field(default_factory=WeakSet)


class Observer:
    """Made at the first operation, so only a process that communicates has one."""

    def __init__(self) -> None:
        publisher().claim()
        self.tracker, self._rank = publisher().tracker, publisher().rank
        self.works, self._queues = Works(self.tracker), cuda.Queues(self.tracker)
        self._threads = Threads()
        if STORE_VARIABLE in os.environ:  # an elastic script's library has threads of its own
            self.tracker.is_aside = self._threads.is_aside
            self.tracker.in_thread = self._threads.is_started_in_python
        self._coalescing: dict[Group, Gathered] = {}
        self._captured: Gathered | None = None  # PyTorch captures one graph at a time
        self._graphs: WeakKeyDictionary[Any, Gathered] = WeakKeyDictionary()
        self._pid = os.getpid()
        self.rejoining = threading.Lock()  # held while the script makes its next world
        self._exiting = threading.Event()
        # `threading` does not list it, so a script that joins all its threads does not wait for it.
        self._sweeping = threading.Lock()
        self._sweeping.acquire()
        _thread.start_new_thread(self._run_sweeper, ())
        atexit.register(self._exit)

    def operate(
        self,
        group: Any,
        name: str,
        peer: int,
        timeout_ms: int,
        device: int,
        run: Callable[[], Any],
        outputs: Any = None,
    ) -> Any:
        """`device` is -1 for the CPU. `run` returns the operator's result, which ends in a Work."""
        facts = known(group)
        if device >= 0 and facts.nccl:
            return self.launch(group, facts, name, peer, timeout_ms, device, run, ())
        self.works.release()
        parts, lazy = facts.parts(group, name, peer, self._rank), name in PAIRED and device < 0
        call = self.tracker.begin(parts, facts.timeout_of(timeout_ms), lazy)
        returned = self._run(call, run)
        if (work := work_in(returned)) is None:
            self.tracker.complete(call)
            return returned
        if name not in PAIRED:
            if (name, device) not in facts.is_lazy:
                facts.is_lazy[name, device] = not has_future(work)
            if lazy := facts.is_lazy[name, device]:
                _watch_functional_waits()
                self.tracker.put_off(call)
                self.works.note_outputs(call, outputs)
        elif name == "recv_any_source":
            self.works.tell_source(work, partial(self._count_received, weakref.ref(group)))
        self.works.follow(call, work, group, lazy)
        return returned

    def _count_received(self, group_of: Callable[[], Any], source: int) -> None:
        """The sender has counted it in their pair's channel, so the receiver must too."""
        if (group := group_of()) is not None:
            parts = known(group).parts(group, "recv", source, self._rank)
            self.tracker.complete(self.tracker.begin(parts, lazy=True))

    def launch(
        self,
        group: Any,
        facts: Group,
        name: str,
        peer: int,
        timeout_ms: int,
        device: int,
        run: Callable[..., Any],
        given: tuple[Any, ...],
    ) -> Any:
        """For an operation on NCCL."""
        if is_first := (found := facts.queues.get((name, peer, device))) is None:
            parts = facts.parts(group, name, peer, self._rank)
            found = self._queues.find(parts[0].channel, device, [facts]), parts
            facts.queues[name, peer, device] = found
        (queue, parts), timeout_s = found, facts.timeout_of(timeout_ms)
        gathered = self._coalescing.get(facts)
        if torch._C._cuda_isCurrentStreamCapturing():
            gathered = self._captured = self._captured or Gathered(Batch("graph_replay"))
        elif gathered is None:
            return queue.launch(parts, timeout_s, run, *given)
        if is_first:  # it may wait here for its peers to connect
            call = self.tracker.begin(parts, timeout_s)
            returned = self._run(call, partial(run, *given))
            self.tracker.withdraw(call)
        else:
            returned = run(*given)
        gathered.batch.add(parts[0], timeout_s)
        gathered.device = device
        gathered.groups.add(facts)
        return returned

    def start_coalescing(self, group: Any) -> None:
        self._coalescing[known(group)] = Gathered(Batch("batch"))

    def end_coalescing(self, group: Any, run: Callable[[], Any]) -> Any:
        gathered = self._coalescing.pop(known(group), None)
        return self._launch_all(gathered, run) if gathered and gathered.batch else run()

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
            self._launch_all(gathered, run)

    def _launch_all(self, gathered: Gathered, run: Callable[[], Any]) -> Any:
        parts = gathered.batch.parts(self._rank, publisher().ranks)
        queue = self._queues.find(parts[0].channel, gathered.device, gathered.groups)
        return queue.launch(parts, gathered.batch.timeout_s, run)

    def _run(self, call: Call, run: Callable[[], Any]) -> Any:
        try:
            return run()
        except BaseException as error:
            # Some backends wait inside the call, and Gloo's barrier fails with a plain error.
            waits = call.ops[0].name == "monitored_barrier" and isinstance(error, RuntimeError)
            self.tracker.give_up(call, by_a_peer=waits or isinstance(error, dist.DistError))
            raise

    def _run_sweeper(self) -> None:
        try:
            self._sweep()
        finally:
            self._sweeping.release()

    def _sweep(self) -> None:
        while not self._exiting.wait(SWEEP_S):
            self._sweep_once()
        self._sweep_once()

    def _sweep_once(self) -> None:
        self._queues.sweep()
        self.tracker.sweep(self.tracker.pending())
        self.tracker.find_queued()
        self.tracker.find_awaited(self._threads.main_awaits_a_thread)
        if self.rejoining.acquire(blocking=False):
            try:
                if not dist.is_initialized():
                    self._queues.clear()
                    self.tracker.leave()
            finally:
                self.rejoining.release()

    def _exit(self) -> None:
        if os.getpid() != self._pid:
            return
        self._exiting.set()
        self._sweeping.acquire()  # a thread inside torch would abort the interpreter's exit
        if hasattr(sys, "last_value"):  # set by an uncaught exception
            self.tracker.crash()
        else:
            self.tracker.leave("finished")


observer = cache(Observer)


@cache
def _watch_functional_waits() -> Any:
    """Only once it is needed, since NCCL would pay for it. The kernel lasts as the result does."""
    key, operator = torch._C.DispatchKey.BackendSelect, torch.ops._c10d_functional.wait_tensor

    def kernel(keys: Any, tensor: Any) -> Any:
        wait = partial(operator.default.redispatch, keys.remove(key), tensor)
        return observer().works.wait_for_output(tensor, wait) if has_communicated() else wait()

    library = torch.library.Library("_c10d_functional", "IMPL")
    library.impl("wait_tensor", hide_from_compiler(kernel), "BackendSelect", with_keyset=True)
    return library


def has_communicated() -> bool:
    return bool(observer.cache_info().currsize)


def hide_from_compiler(function: Any) -> Any:
    """`torch.compile` would compile this, and all that it calls, wherever its graph breaks.

    `torch.compiler.disable` does the same, but imports the compiler, which takes seconds.
    """
    frames = torch._C._dynamo.eval_frame
    if hasattr(frames, "set_code_exec_strategy"):  # since PyTorch 2.7
        skip = frames._FrameAction.SKIP
        frames.set_code_exec_strategy(function.__code__, frames._FrameExecStrategy(skip, skip))
    function._torchdynamo_disable = True
    return function
