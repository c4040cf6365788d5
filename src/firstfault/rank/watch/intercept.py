"""Hooks into torch.distributed, on any backend, without changing what it does.

Each operation passes through a `c10d::` operator in PyTorch's dispatcher, also when C++ issues
it, as DistributedDataParallel does. A kernel of ours hands it to the observer. What passes
through no operator is wrapped in Python: waits, stores, callbacks, new groups, time-outs,
coalescing, aborts and CUDA graphs.
"""

import inspect
import os
import threading
import time
from collections.abc import Callable, Mapping
from functools import cache, partial, wraps
from importlib import import_module
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist

from firstfault.evidence.positions import RankState
from firstfault.job.channels import group_channel
from firstfault.rank.run_folder import ADDRESSES, STORE_VARIABLE, VARIABLE, Assignment
from firstfault.rank.watch import groups, shortcut
from firstfault.rank.watch.observer import has_communicated, hide_from_compiler, observer
from firstfault.rank.watch.publisher import publisher
from firstfault.rank.watch.tracker import Call, Part
from firstfault.wire.addresses import AddressBook

# In a rendezvous, a rank's own error, such as a port in use, comes at once. A time-out does not.
OWN_ERROR_S = 2.0
MAX_KEYS, MAX_KEY_CHARS = 4, 300  # that are told of a wait on a store

_Key = torch._C.DispatchKey
_BACKEND_SELECT, _CUDA, _META = _Key.BackendSelect, _Key.CUDA, _Key.Meta
_unbox_group = dist.ProcessGroup.unbox


@cache
def install() -> Any:
    """Returns the library that holds the kernels. They last as long as it does."""
    if VARIABLE not in os.environ:
        return None
    library = torch.library.Library("c10d", "IMPL")
    for qualified in torch._C._dispatch_get_all_op_names():
        space, _, name = qualified.partition("::")
        if space == "c10d" and "." not in name:
            operator = getattr(torch.ops.c10d, name).default
            names = [argument.name for argument in operator._schema.arguments]
            if "process_group" in names:
                kernel = _kernel(operator, name.strip("_"), names)
                library.impl(name, hide_from_compiler(kernel), "BackendSelect", with_keyset=True)
    for owner, name, around in (
        (import_module("torch.distributed.rendezvous"), "_create_c10d_store", _create_store),
        (dist.Store, "get", _await_key),
        (dist.Store, "wait", _await_key),
        (dist.Work, "wait", _wait),
        (dist.Work, "get_future", _get_future),
        (torch._C.Future, "then", _add_callback),
        (torch._C.Future, "add_done_callback", _add_callback),
        (dist.distributed_c10d, "_new_process_group_helper", _new_group),
        (dist.ProcessGroup, "split_group", _split_group),
        (dist.distributed_c10d, "_set_pg_timeout", _set_timeout),
        (dist.ProcessGroup, "set_timeout", _set_own_timeout),
        (dist.ProcessGroup, "_start_coalescing", _start_coalescing),
        (dist.ProcessGroup, "_end_coalescing", _end_coalescing),
        (dist.ProcessGroup, "abort", _abort),
        (torch.cuda.CUDAGraph, "capture_begin", _capture_begin),
        (torch.cuda.CUDAGraph, "capture_end", _capture_end),
        (torch.cuda.CUDAGraph, "replay", _replay),
    ):
        if hasattr(owner, name):  # some of these differ between releases
            _wrap(owner, name, around)
    for backend in groups.NCCL:
        _wrap(backend, "abort", _abort_backend)
    for name in shortcut.METHODS if groups.NCCL else ():
        if plain := getattr(dist.ProcessGroup, name, None):
            method = wraps(plain)(shortcut.around(name, plain))
            setattr(dist.ProcessGroup, name, hide_from_compiler(method))
    _wrap(dist, "init_process_group", _init)
    for module in (dist.distributed_c10d, dist.device_mesh):  # each has its own name for it
        module.init_process_group = dist.init_process_group
    os.register_at_fork(after_in_child=observer.cache_clear)  # a child has no sweeping thread
    return library


def _wrap(owner: Any, name: str, around: Callable[..., Any]) -> None:
    """`around` is given the plain function, and then the caller's arguments."""
    plain = getattr(owner, name)

    @wraps(plain)
    def wrapped(*arguments: Any, **options: Any) -> Any:
        return around(plain, *arguments, **options)

    setattr(owner, name, hide_from_compiler(wrapped))


def _kernel(operator: Any, name: str, names: list[str]) -> Callable[..., Any]:
    group_at = names.index("process_group")
    # The dispatcher leaves out trailing arguments that have their default values.
    timeout_at = names.index("timeout") if "timeout" in names else len(names)
    has_peer = name in ("send", "recv")

    def kernel(keys: Any, *arguments: Any, **options: Any) -> Any:
        run = partial(operator.redispatch, keys.remove(_BACKEND_SELECT), *arguments, **options)
        if keys.has(_META):  # tracing calls the operator without communicating
            return run()
        return observer().operate(
            _unbox_group(arguments[group_at]),
            name,
            arguments[group_at + 1] if has_peer else -1,
            arguments[timeout_at] if timeout_at < len(arguments) else -1,
            _device_of(arguments[0]) if keys.has(_CUDA) else -1,
            run,
            arguments[0],
        )

    return kernel


def _device_of(tensors: Any) -> int:
    """An operator's first argument is a tensor, a list of them, or a list of such lists."""
    while isinstance(tensors, list) and tensors:
        tensors = tensors[0]
    return int(tensors.get_device() if torch.is_tensor(tensors) else torch.cuda.current_device())


def _create_store(plain: Any, hostname: str, port: int, *arguments: Any, **options: Any) -> Any:
    """Nobody would serve a port that the script has chosen, so rank 0 does."""
    name = "TORCHELASTIC_USE_AGENT_STORE"
    if os.environ.get(name) != "True" or os.environ.get(STORE_VARIABLE, str(port)) == str(port):
        return plain(hostname, port, *arguments, **options)
    os.environ[name] = "False"
    try:
        return plain(hostname, port, *arguments, **options)
    finally:
        os.environ[name] = "True"


def _await_key(plain: Any, store: Any, *arguments: Any, **options: Any) -> Any:
    """The kernel shows only a socket or a sleep. The first argument is a key, or a list of them."""
    if not arguments or threading.current_thread() is not threading.main_thread():
        return plain(store, *arguments, **options)
    keys = arguments[0] if isinstance(arguments[0], list) else arguments[:1]
    name = ", ".join(map(str, keys[:MAX_KEYS]))[:MAX_KEY_CHARS].encode(errors="replace").decode()
    with publisher().tracker.awaiting_key(name):
        return plain(store, *arguments, **options)


def _wait(plain: Any, work: Any, *arguments: Any, **options: Any) -> Any:
    wait = observer().works.wait if has_communicated() else plain
    return wait(work, *arguments, **options)


def _get_future(plain: Any, work: Any) -> Any:
    future = plain(work)
    if has_communicated():
        observer().works.note_future(work, future)
    return future


def _add_callback(plain: Any, future: Any, callback: Any) -> Any:
    if not has_communicated():
        return plain(future, callback)
    return observer().works.add_callback(future, callback, partial(plain, future))


def _init(plain: Any, *arguments: Any, **options: Any) -> Any:
    if STORE_VARIABLE in os.environ and (name := os.environ.get("MASTER_ADDR")):
        book = AddressBook(Path(Assignment.from_environment().run_dir, ADDRESSES))
        os.environ["MASTER_ADDR"] = book.stand_in_for(name)
    result = _watch_init(plain, *arguments, **options)
    if STORE_VARIABLE in os.environ:
        groups.learn_world()
    return result


def _watch_init(plain: Any, *arguments: Any, **options: Any) -> Any:
    """Unless this wait shows, a rank that hangs at the start looks like those that it holds up."""
    given = inspect.signature(plain).bind(*arguments, **options).arguments
    rank = publisher()
    if dist.is_initialized() or given.get("world_size", -1) not in (-1, rank.ranks):
        return plain(*arguments, **options)
    if has_communicated():  # the script has destroyed its first world
        if STORE_VARIABLE not in os.environ:
            return plain(*arguments, **options)
        with observer().rejoining:
            return _meet("running", given, partial(plain, *arguments, **options))
    return _meet("loading", given, partial(plain, *arguments, **options))


def _meet(state: RankState, given: Mapping[str, Any], init: Callable[[], Any]) -> Any:
    rank = publisher()
    rank.claim()
    part = Part(group_channel("join", range(rank.ranks)), "init_process_group")
    call = rank.tracker.begin((part,), groups.passed_s(given.get("timeout")), state=state)
    return _await_members(call, init, dist.DistError)


def _await_members(call: Call, meet: Callable[[], Any], gives_up_by: type[Exception]) -> Any:
    (tracker := publisher().tracker).block(call)
    try:
        result = meet()
    except BaseException as error:
        waited = time.monotonic() - call.began_s > OWN_ERROR_S
        tracker.give_up(call, by_a_peer=waited and isinstance(error, gives_up_by))
        raise
    tracker.complete(call)
    return result


def _new_group(plain: Any, *arguments: Any, **options: Any) -> Any:
    given = inspect.signature(plain).bind(*arguments, **options).arguments
    ranks, timeout = given.get("global_ranks_in_group", ()), given.get("timeout")
    made = _join(ranks, timeout, partial(plain, *arguments, **options))
    groups.note_timeout(made[0], timeout)
    return made


def _split_group(plain: Any, parent: Any, *arguments: Any, **options: Any) -> Any:
    group = plain(parent, *arguments, **options)
    groups.note_timeout(group, options.get("timeout"))
    return group


def _join(ranks: list[int], timeout: Any, join: Callable[[], Any]) -> Any:
    """A new group's members wait for each other outside any operator, which looks like a hang."""
    if not (has_communicated() or (STORE_VARIABLE in os.environ and dist.is_initialized())):
        return join()
    world = publisher().world
    ranks = [world[each] for each in ranks if 0 <= each < len(world)]
    if publisher().rank not in ranks:
        return join()
    tracker = publisher().tracker
    state = "running" if has_communicated() else tracker.state  # it does not end the start-up
    part = Part(group_channel("join", sorted(ranks)), "new_group")
    return _await_members(
        tracker.begin((part,), groups.passed_s(timeout), state=state), join, RuntimeError
    )


def _set_timeout(plain: Any, timeout: Any, group: Any = None) -> None:
    plain(timeout, group)
    groups.note_timeout(group or dist.group.WORLD, timeout)


def _set_own_timeout(plain: Any, group: Any, timeout: Any) -> None:
    plain(group, timeout)
    groups.note_timeout(group, timeout)


def _start_coalescing(plain: Any, group: Any, *arguments: Any, **options: Any) -> None:
    plain(group, *arguments, **options)
    observer().start_coalescing(group)


def _end_coalescing(plain: Any, group: Any, *arguments: Any, **options: Any) -> Any:
    return observer().end_coalescing(group, partial(plain, group, *arguments, **options))


def _abort(plain: Any, group: Any) -> None:
    """From now on, its operations will look successful."""
    groups.known(group).aborted_at_s = time.monotonic()
    plain(group)


def _abort_backend(plain: Any, backend: Any) -> None:
    for group in groups.all_known():
        if group.nccl is backend:
            group.aborted_at_s = time.monotonic()
    plain(backend)


def _capture_begin(plain: Any, graph: Any, *arguments: Any, **options: Any) -> None:
    if has_communicated():
        observer().start_capture()
    plain(graph, *arguments, **options)


def _capture_end(plain: Any, graph: Any) -> None:
    plain(graph)
    if has_communicated():
        observer().end_capture(graph)


def _replay(plain: Any, graph: Any) -> None:
    if has_communicated():
        observer().replay(graph, partial(plain, graph))
    else:
        plain(graph)
