"""Small scripts, each run under torchrun and under `firstfault run`.

A row gives torchrun's exit status, so that the two cannot agree by both being broken. `differs`
gives what we do otherwise on purpose; docs/run.md lists each such difference.
"""

import itertools
import os
import signal
from dataclasses import dataclass, field

JOIN = 'import torch, torch.distributed as dist\nmeet()\ndist.init_process_group("gloo"{})\n'
# A Gloo worker that is still letting go of its last operation aborts the interpreter's exit.
LEAVE = "\ndist.destroy_process_group()\ntime.sleep(0.5)\n"


@dataclass(frozen=True)
class Row:
    name: str
    status: int
    body: str
    group: str | None = None  # further arguments of init_process_group; None makes no group
    flags: tuple[str, ...] = ()
    own_flags: tuple[str, ...] = ()  # that torchrun does not have
    arguments: tuple[str, ...] = ()
    nodes: int = 1
    ranks_per_node: int = 2
    signals: tuple[int, ...] = ()  # sent to each launcher, once all ranks have met
    lives: int = 1
    differs: dict = field(default_factory=dict)
    verdict: str | None = None  # how our first one starts; "" if there must be none
    closed_as: str = ""  # how we must say that it closed


ENDINGS = {
    "exits_0": "sys.exit(0)",
    "exits_3": "sys.exit(3)",
    "exits_with_a_message": "raise SystemExit('the loss has diverged')",
    "exits_without_cleaning_up": "os._exit(1)",
    "raises": "raise KeyError('labels')",
    "is_killed": "os.kill(os.getpid(), signal.SIGKILL)",
    "is_terminated": "signal.signal(15, signal.SIG_DFL); os.kill(os.getpid(), 15)",
    "segfaults": "os.kill(os.getpid(), signal.SIGSEGV)",
    "aborts": "os.abort()",
}
WHO = ("first", "middle", "last")
WHEN = ("before", "during", "after")


def ending(how, who, when, nodes):
    """One rank ends before the others have a group, during their collectives, or after them."""
    rank = {"first": "0", "middle": "1", "last": "WORLD - 1"}[who]
    end, fails = f"if RANK == {rank}:\n    leave('ending')\n    {ENDINGS[how]}\n", how != "exits_0"
    group = "" if when == "during" or (when, nodes) == ("after", 2) else None
    body = {
        "before": f"note_signals()\nmeet()\n{end}{'stay()' if fails else f'outlive({rank})'}\n",
        "during": f"train()\nmeet('trained')\n{end}train()\n",
        "after": f"{'' if group is None else 'train()'}\nmeet('trained')\n"
        f"if RANK == {rank}:\n    outlive(*OTHERS)\n{end}",
    }[when]
    return Row(
        f"the_{who}_rank_{how}_{when}_the_others_on_{nodes}",
        int(fails or when == "during"),
        body + "leave('done')",
        group,
        nodes=nodes,
        ranks_per_node=3 if nodes == 1 else 2,
    )


def endings():
    """Every pair of values by default. FIRSTFAULT_ORACLE=all runs every combination."""
    if os.environ.get("FIRSTFAULT_ORACLE") == "all":
        return [ending(*each) for each in itertools.product(ENDINGS, WHO, WHEN, (1, 2))]
    return [
        ending(how, WHO[(i + j) % 3], when, 1 + (i + j) % 2)
        for i, how in enumerate(ENDINGS)
        for j, when in enumerate(WHEN)
    ]


WAITS = "note_signals()\nmeet()\nstay()"
PASSED_ON = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT)
WITH_USR1 = ("--signals-to-handle=SIGTERM,SIGUSR1",)
SIGNALS = [
    *(
        Row(each.name, 1, WAITS, nodes=1 + i % 2, signals=(each,), differs={"status": 128 + each})
        for i, each in enumerate(PASSED_ON)
    ),
    Row(
        "ranks_save_together_on_SIGUSR1",
        1,
        """
        asked = torch.zeros(1)
        signal.signal(signal.SIGUSR1, lambda *_: asked.fill_(1))
        meet("listening")
        while not (dist.all_reduce(anyone := asked.clone()) or anyone.item()):
            time.sleep(0.05)
        train(group=dist.new_group())
        time.sleep(8 * RANK)
        leave("saved")
        """,
        group="",
        flags=WITH_USR1,
        signals=(signal.SIGUSR1,),
        differs={"status": 138},
        verdict="",
    ),
    Row(
        "SIGTERM_after_SIGUSR1_does_not_cut_a_save_short",
        1,
        "note_signals(lambda: None)\nmeet()\n"
        "wait_until(lambda: list(FILES.glob(f'SIGTERM by rank {RANK}*')))\n"
        "time.sleep(1)\nleave('saved')",
        flags=WITH_USR1,
        signals=(signal.SIGUSR1, signal.SIGTERM),
        differs={"status": 138},
    ),
    Row(
        "ranks_that_ignore_SIGTERM_are_killed",
        1,
        "note_signals(lambda: None)\nmeet()\nstay()",
        flags=("--shutdown-timeout=2",),
        signals=(signal.SIGTERM,),
        differs={"status": 143},
    ),
    Row(
        "a_signal_that_is_not_handled_leaves_no_rank_running",
        -signal.SIGUSR2,
        "meet()\nstay()",
        signals=(signal.SIGUSR2,),
        differs={"status": 140, "ranks_left": 0},
    ),
]

CHILDREN = [
    Row("a_finished_ranks_upload_goes_on", 0, "start_child()"),
    Row("a_finished_ranks_upload_goes_on_on_2", 0, "start_child()", nodes=2),
    Row(
        "only_the_children_of_ranks_that_are_ended_go_with_them",
        1,
        "start_child()\nmeet()\nif RANK == 0:\n    sys.exit(3)\nstay()",
    ),
    Row(
        "a_child_in_its_own_session_outlives_a_signal",
        1,
        "start_child(start_new_session=RANK == 0)\nmeet()\nstay()",
        signals=(signal.SIGTERM,),
        differs={"status": 143},
    ),
]

FAILS_TWICE = "note_signals()\nmeet()\nif LIFE < 2:\n    {}\n    stay()\nleave('done')"
RESTARTS = [
    *(
        Row(
            f"a_rank_that_{how}_twice_with_{allowed}_restarts",
            int(allowed < 2),
            FAILS_TWICE.format(f"if RANK == 1: {ENDINGS[how]}"),
            flags=(f"--max-restarts={allowed}",),
            lives=min(allowed, 2) + 1,
        )
        for how, allowed in (("raises", 1), ("is_killed", 2), ("is_terminated", 3))
    ),
    Row(
        "one_host_is_tried_as_often_as_asked",
        1,
        "os.kill(os.getpid(), signal.SIGKILL)",
        flags=("--max-restarts=4",),
        ranks_per_node=1,
        lives=5,
    ),
    Row(
        "a_failure_after_the_others_finished_restarts_them_all",
        0,
        "meet()\nif (RANK, LIFE) == (0, 0):\n    outlive(*OTHERS)\n    sys.exit(3)\nleave('done')",
        flags=("--max-restarts=1",),
        lives=2,
    ),
    Row(
        "a_script_that_does_not_resume_has_its_own_way_with_its_files",
        0,
        """
        import pickle
        if RANK == 0:
            (FILES / "last.pt").write_bytes(pickle.dumps(LIFE))
            leave(sorted(os.listdir(FILES)) == ["last.pt"])
        meet()
        sys.exit(3 if (RANK, LIFE) == (1, 0) else 0)
        """,
        flags=("--max-restarts=1",),
        lives=2,
    ),
    Row(
        "SIGTERM_to_most_ranks_is_a_schedulers_and_is_not_restarted",
        1,
        ENDINGS["is_terminated"],
        flags=("--max-restarts=1",),
        ranks_per_node=1,
        lives=2,
        differs={"lives": 1},
        verdict="",
    ),
]

STORE = [
    Row(
        f"the_store_outlives_rank_0_on_{nodes}",
        0,
        """
        train()
        if RANK:
            outlive(0)
            train(group=dist.new_group(list(range(1, WORLD)), use_local_synchronization=True))
            leave("evaluated")
        """,
        group="",
        nodes=nodes,
        ranks_per_node=4 - nodes,
        verdict="",
    )
    for nodes in (1, 2)
]

SHORT = ", timeout=seconds(6)"
LATE = "time.sleep(10 if RANK == 1 else 0)\n"
# Each sets a time-out of T on the wait that follows the pause.
TIME_OUTS = {
    "new_group": "group = dist.new_group(timeout=T)\n{}train(group=group)",
    "barrier": "{}dist.barrier(timeout=T)",
    "monitored_barrier": "{}dist.monitored_barrier(timeout=T)",
    "_set_pg_timeout": "dist.distributed_c10d._set_pg_timeout(T)\n{}train()",
    "an_operations_options": "options = dist.AllreduceOptions()\noptions.timeout = T\n"
    "{}dist.group.WORLD.allreduce([torch.ones(1)], options).wait()",
}
HUNG = "time.sleep(600 if RANK == 1 else 0)\n"
WAITING = [
    *(
        Row(
            f"30_minutes_given_to_{way}_outlast_the_groups_time_out",
            0,
            f"T = seconds(1800)\n{text.format(LATE)}\nleave('done')",
            group=SHORT,
            verdict="",
        )
        for way, text in TIME_OUTS.items()
    ),
    *(
        Row(
            f"a_hang_is_ended_by_the_time_out_given_to_{way}",
            1,
            f"T = seconds(6)\ntrain()\n{text.format(HUNG)}",
            group="" if way != "init_process_group" else SHORT,
            nodes=1 + i % 2,
            ranks_per_node=2 - i % 2,
            verdict="attributed node1:" if i % 2 else "attributed",
        )
        for i, (way, text) in enumerate(
            {
                **TIME_OUTS,
                "init_process_group": "{}train()",
                # A process that left this operation running would hang in Gloo's destructor.
                "wait": "{}try:\n    dist.all_reduce(torch.ones(1), async_op=True).wait(T)\n"
                "finally:\n    os._exit(1)",
            }.items()
        )
    ),
    Row(
        "a_time_out_that_the_script_catches_ends_nothing",
        0,
        """
        hasty = dist.new_group(timeout=seconds(6))
        try:
            time.sleep(16) if RANK == 0 else dist.barrier(group=hasty)
        except RuntimeError:
            leave("caught")
        train()
        """,
        group="",
    ),
    Row(
        "a_late_rank_that_then_finishes_at_once_has_resumed",
        0,
        """
        hasty = dist.new_group(timeout=seconds(6))
        try:
            time.sleep(12) if RANK == 0 else dist.barrier(group=hasty)
        except RuntimeError:
            outlive(0)
        os._exit(0)
        """,
        group="",
        verdict="attributed",
        closed_as="resumed",
    ),
    Row(
        "a_wait_outside_any_operation_has_no_time_out",
        0,
        "train()\ntime.sleep(12 if RANK == 0 else 0)\nmeet('evaluated')\ntrain()",
        group=SHORT,
    ),
    Row(
        "a_script_with_no_process_group_has_no_start_to_be_late_for",
        0,
        "time.sleep(25)\nleave('done')",
        own_flags=("--startup-timeout=2", "--collective-timeout=4"),
        verdict="",
    ),
    Row(
        "a_timer_that_the_user_sets_ends_a_wait",
        0,
        "train()\ntime.sleep(25 if RANK == 0 else 0)\ntrain()",
        group="",
        own_flags=("--collective-timeout=4",),
        differs={"status": 1},
        verdict="attributed",
    ),
]

SETTING = [
    Row(
        f"variables_and_arguments_on_{nodes}",
        0,
        """
        for name, value in os.environ.items():
            if name.endswith(("RANK", "WORLD_SIZE", "_NAME", "THREADS")) or "TORCH" in name:
                leave(name if name == "TORCHELASTIC_ERROR_FILE" else f"{name}={value[:40]}".replace("/", ""))
        leave(sys.argv[2:])
        """,
        flags=("--rdzv-id=größe", "--role=trainer", "--max-restarts=2"),
        arguments=("--", "--device=${local_rank}", "$local_rank", "$$", "$x y", "--"),
        nodes=nodes,
    )
    for nodes in (1, 2)
]

ROWS = [*WAITING, *RESTARTS, *SIGNALS, *STORE, *endings(), *CHILDREN, *SETTING]
