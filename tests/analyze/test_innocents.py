"""What looks like a host's fault, and is not shown to be one. All of it is model-labelled."""

import lzma
import pickle

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.arrangements import no_rank_logs_steps, one_rank_logs_steps
from tests.analyze.collected import (
    HOSTS,
    nccl,
    raised,
    reset,
    started,
    steps,
    timed_out,
    torchrun,
    under,
    xid,
)
from tests.analyze.incidents import Incident
from tests.analyze.test_collected import saved, shown
from tests.analyze.wrapped import dies, waited

NOBODY = ("unattributed", ())
SOUND, BROKEN = HOSTS[1:3]


def logs(endings, others=waited, stepping=range(4)):
    """One file for each host. `endings` is by place."""
    return {
        f"{host}/train.log": started(places=[at])
        + steps() * (at in stepping)
        + endings.get(at, others(at))
        for at, host in enumerate(HOSTS)
    }


def judged(folder, files=None):
    verdict = analyze(saved(folder, files or {})).verdict
    return verdict.outcome, verdict.hosts


def pointed(folder, files=None):
    return shown(analyze(saved(folder, files or {})).verdict)


def at_hour(hour, lines):
    return [line.replace(" 09:", f" {hour:02}:").replace("_09:", f"_{hour:02}:") for line in lines]


# ---- errors that hosts share


@pytest.mark.parametrize(
    "printed",
    [
        "ImportErrorImportError: : no fused kernelsno fused kernels",
        "ImportError: no fused kernelsImportError",
        "\x1b[31mImportError: no fused kernels\x1b(B\x1b[m",
        '  File "fit.py", line 9, in <module>ImportError: no fused kernels',
    ],
)
@pytest.mark.parametrize("others", [waited, lambda place: []])
def test_an_error_that_is_mixed_with_other_output_is_still_shared(tmp_path, printed, others):
    endings = {1: raised(printed) + torchrun(1, 1, 1), 2: dies("ImportError: no fused kernels")}
    assert judged(tmp_path, logs(endings, others)) == NOBODY


def test_a_file_systems_failure_is_one_error_in_any_words(tmp_path):
    short = "RuntimeError: [enforce fail at inline_container.cc:664] . unexpected pos 704 vs 598"
    endings = {1: dies("OSError: [Errno 122] Disk quota exceeded", 1), 2: dies(short)}
    assert judged(tmp_path, logs(endings)) == NOBODY


def test_two_hosts_that_raise_different_errors_are_only_candidates(tmp_path):
    endings = {1: dies("KeyError: 'a'", 1), 2: dies("EOFError: Ran out of input")}
    outcome, hosts = judged(tmp_path, logs(endings))
    assert (outcome, set(hosts)) == ("ambiguous", {SOUND, BROKEN})


def test_a_shared_error_is_not_said_to_clear_the_hosts(tmp_path):
    files = logs({}, lambda place: dies("KeyError: 'a'", place))
    assert analyze(saved(tmp_path, files)).verdict.findings[0].check.startswith("Nothing singles")


def test_hosts_that_are_stopped_before_they_raise_have_logged_the_same_error(tmp_path):
    said = "Duplicate GPU detected : rank 4 and rank 5 both on CUDA device 19000"
    warned = [nccl(place, 0, f"init.cc:943 NCCL WARN {said}") for place in range(4)]
    files = {"job.out": started() + warned + raised(said, 5) + torchrun(2, 1, 1)}
    assert judged(tmp_path, files) == NOBODY


def ray(rank, lines):
    return under(f"(Worker pid={3100 + rank}, ip=10.8.4.{rank // 2}) ", lines)


PLACED = [
    f"(Trainer pid=9) - (ip=10.8.4.{rank // 2}, pid={3100 + rank}) "
    f"world_rank={rank}, local_rank={rank % 2}"
    for rank in range(4)
]


@pytest.mark.parametrize("last", [1, 3])
def test_an_error_that_ray_folds_is_shared(tmp_path, last):
    error = raised("KeyError: 'a'")
    folded = [f"{line} [repeated 3x across cluster]" for line in error]
    assert judged(tmp_path, {"driver.log": PLACED + ray(0, error) + ray(last, folded)}) == NOBODY


def test_a_rank_whose_time_out_ray_folds_is_not_silent(tmp_path):
    first, last = timed_out(0, 1)
    lines = ray(0, [first]) + ray(1, [f"{last} [repeated 3x across cluster]"])
    assert judged(tmp_path, {"driver.log": PLACED + lines}) == NOBODY


@pytest.mark.parametrize(("listed", "hosts"), [("5", (BROKEN,)), ("3, 5", ())])
def test_a_checkpoints_error_is_of_the_ranks_that_it_lists(tmp_path, listed, hosts):
    said = f"torch.distributed.checkpoint.api.CheckpointException: CheckpointException ranks:dict_keys([{listed}])"

    def all_raise(place):
        return raised(said, 2 * place + 1) + dies("PermissionError: [Errno 13] denied", place)

    assert judged(tmp_path, logs({}, all_raise))[1] == hosts


# ---- errors that came of another host


def test_a_gpu_that_faults_on_a_dead_peers_memory_is_a_victim(tmp_path):
    faulted = dies("RuntimeError: CUDA error: an illegal memory access was encountered", 1)
    killed = torchrun(2, 0, -9, at="09:00:50")
    assert judged(tmp_path / "both", logs({1: faulted, 2: killed}))[1] == (BROKEN,)
    assert judged(tmp_path / "alone", logs({1: faulted})) == ("attributed", (SOUND,))


def test_one_link_fails_every_rank_of_its_nvlink_domain(tmp_path):
    error = "RuntimeError: CUDA error: uncorrectable NVLink error detected during the execution"
    files = logs({}, lambda place: dies(error, place))
    assert judged(tmp_path, files) == NOBODY
    kernel = {f"{BROKEN}/dmesg": [xid(text="149, NETIR_LINK_DOWN Fatal XC0 i0 Link 09")]}
    assert judged(tmp_path, kernel) == ("attributed", (BROKEN,))


@pytest.mark.parametrize(
    "error",
    ["DeepEP error: timeout (dispatch CPU)", "exchange timed out", "shmem: peer 4 is unreachable"],
)
def test_a_wait_that_fails_in_any_library_is_no_fault(tmp_path, error):
    got = pointed(tmp_path, logs({1: dies(f"RuntimeError: {error}", 1), 2: []}))
    assert got == (("lead", (BROKEN,)) if "DeepEP" in error else ("ambiguous", (BROKEN, SOUND)))


def test_a_monitors_kill_of_a_waiting_rank_is_no_fault(tmp_path):
    said = ["[WARNING] [RankMonitorServer:2] Did not get subsequent heartbeat. Waited 300 seconds."]
    assert judged(tmp_path, logs({1: said + torchrun(1, 0, -9)}, lambda place: [])) == NOBODY


def test_a_rank_that_went_on_to_wait_had_survived_its_error(tmp_path):
    assert judged(tmp_path, logs({1: raised("OSError: busy", 3) + waited(1)})) == NOBODY


def test_a_rank_that_finishes_early_is_not_taken_to_have_been_stopped(tmp_path):
    """Its launcher reports only its sibling, which lost a peer as the rest did."""

    def lost(place, peer, gpus=(0, 1)):
        said = (
            x.replace("10.200.0.9", f"10.9.0.{peer + 1}")
            for g in gpus
            for x in reset(2 * place + g)
        )
        return [*said, *torchrun(place, 0, 1)[1:]]

    files = logs({2: lost(2, 1, gpus=[0])}, lambda place: lost(place, (place - 1) % 4))
    assert judged(tmp_path, files) in (NOBODY, ("attributed", (BROKEN,)))


@pytest.mark.parametrize("noise", [[], raised("OSError: metrics were not sent")])
def test_a_peers_error_that_the_script_catches_and_logs_is_still_a_wait(tmp_path, noise):
    def caught(place):
        return noise * (place == 1) + reset()[-1:] + torchrun(place, 0, 1)

    outcome, hosts = judged(tmp_path, logs({2: []}, caught))
    assert outcome != "attributed" or hosts == (BROKEN,)
    outcome, hosts = judged(tmp_path / "alone", logs({1: caught(1)}, lambda place: []))
    assert outcome != "attributed"


def lost_a_peer(place):
    return reset(2 * place) + reset(2 * place + 1) + torchrun(place, 0, 1)


GLOO = "[enforce fail at gloo/transport/tcp/pair.cc:456] op.preamble.length <= op.nbytes."
STORE = "torch.distributed.DistStoreError: wait timeout after 2000ms, keys: /a"
FIRST_TO_GIVE_UP = {
    "the store": raised(STORE, 2) + dies(STORE, 1),
    "a file": reset(2) + dies("TimeoutError: timed out waiting for a shard", 1),
    "another size": [*reset(2), f"  what():  {GLOO}", *torchrun(1, 1, -6)],
}


@pytest.mark.parametrize("wait", FIRST_TO_GIVE_UP)
def test_the_first_to_give_up_is_not_convicted_when_the_rest_then_lose_it(tmp_path, wait):
    assert judged(tmp_path, logs({1: FIRST_TO_GIVE_UP[wait]}, lost_a_peer))[0] != "attributed"


@pytest.mark.parametrize(("said", "code"), [(["Timeout (0:00:04)!"], 1), ([], -14), ([], 1)])
def test_a_waiter_that_its_own_watchdog_ends_is_not_convicted(tmp_path, said, code):
    files = logs({1: ["ready", *said, *torchrun(1, 0, code)], 2: []}, lost_a_peer)
    outcome, hosts = judged(tmp_path, files)
    assert outcome != "attributed" or hosts == (BROKEN,)


ENDS_OF_A_WAITER = {
    "faulthandler": ["Timeout (0:00:04)!", *torchrun(1, 0, 1)],
    "an alarm": torchrun(1, 0, -14),
    "a handler": ["ERROR entrenamiento fallido", *torchrun(1, 0, 1)],
    "an abort": torchrun(1, 0, -6),
    "its own SIGTERM": torchrun(1, 0, -15),
    "its own SIGKILL": ["guard: no progress for 300 s", *torchrun(1, 0, -9)],
    "a clean exit": ["WARNING step timed out, so stopping here"],
    "its own words": dies("RuntimeError: the step took too long", 1),
    "a path with a loader's word": dies("TimeoutError: timed out on /ckpt/hourly/queue/2", 1),
    "a hint with one": ["watchdog: timed out (NCCL or dataloader hang)", *torchrun(1, 0, -9)],
    "another rank's name": dies("RuntimeError: no shard from rank 4", 1),
    "a length of time": dies("RuntimeError: the shards were not written within 3 s", 1),
    "an error after them": ["step 505 seems stuck", *dies("Halt: by the guard", 1)],
}


@pytest.mark.parametrize("end", ENDS_OF_A_WAITER)
@pytest.mark.parametrize("stepping", [range(4), [0]])
@pytest.mark.parametrize("rest", ["lose a peer", "lose that host", "time out"])
def test_an_end_that_shows_no_fault_convicts_nobody(tmp_path, end, stepping, rest):
    """The host that it waited for was only late, and so ends as the rest do."""

    def others(place):
        address = "10.9.0.2" if rest == "lose that host" else "10.200.0.9"
        lost = [line.replace("10.200.0.9", address) for line in lost_a_peer(place)]
        return waited(place) if rest == "time out" else lost

    assert judged(tmp_path, logs({1: ENDS_OF_A_WAITER[end]}, others, stepping))[0] != "attributed"


@pytest.mark.parametrize(
    "error",
    [
        "RuntimeError: DataLoader timed out after 5 seconds",
        "requests.exceptions.ReadTimeout: read timed out",
        "ValueError: rank 5 has a bad record",
    ],
)
def test_an_error_that_is_of_no_other_rank_still_convicts(tmp_path, error):
    assert judged(tmp_path, logs({2: dies(error)})) == ("attributed", (BROKEN,))


def ends_at(at, place, *errors, code=1):
    return [*errors, *torchrun(place, 0, code, at=at)]


@pytest.mark.parametrize("hour", [9, 4])
@pytest.mark.parametrize(
    ("words", "code"),
    [("RuntimeError: cannot go on", 1), ("FileNotFoundError: [Errno 2] No such file", 1), ("", -9)],
)
@pytest.mark.parametrize("other", ["is late", "hangs", "had arrived"])
def test_a_waiter_is_known_by_its_times_whatever_its_words(tmp_path, other, words, code, hour):
    """Steps are 10 s apart, and it ends two minutes after the last."""

    def loses_it(place, at="09:02:41"):
        return ends_at(at, place, *reset(2 * place), *reset(2 * place + 1))

    endings = {1: ends_at("09:02:40", 1, *raised(words, 2) * bool(words), code=code)}
    endings |= {"is late": {2: loses_it(2, "09:03:30")}, "hangs": {2: []}, "had arrived": {}}[other]
    files = logs(endings, waited if other == "hangs" else loses_it)
    files[f"{BROKEN}/train.log"] = at_hour(hour, files[f"{BROKEN}/train.log"])
    outcome, hosts = judged(tmp_path, files)
    # A monitor kills a rank that has stood still even when all of them have.
    is_named = other == "had arrived" and code != -9
    assert (outcome == "attributed" and SOUND in hosts) == is_named


@pytest.mark.parametrize(("words", "named"), [("Halt: 3 of 4", False), ("KeyError: 'a'", True)])
def test_the_only_host_that_logs_steps_stands_still_and_raises(tmp_path, words, named):
    files = logs({1: ends_at("09:02:40", 1, *raised(words, 2))}, lost_a_peer, stepping=[1])
    assert pointed(tmp_path, files) == ("attributed" if named else "lead", (SOUND,))


@pytest.mark.parametrize("by", [0, None])
def test_an_error_that_a_third_host_caught_does_not_hide_the_waiters_times(tmp_path, by):
    endings = {
        0: raised("KeyError: 'lr'", by) + lost_a_peer(0),
        1: ends_at("09:02:40", 1, *raised("RuntimeError: cannot go on", 2)),
    }
    assert judged(tmp_path, logs(endings, lost_a_peer))[0] != "attributed"


@pytest.mark.parametrize(
    ("error", "hosts"),
    [("EOFError", {BROKEN}), ("zmq.ZMQError: no", {BROKEN}), ("KeyError: 1", {SOUND, BROKEN})],
)
def test_an_error_that_a_dead_peer_can_cause_convicts_nobody_beside_one(tmp_path, error, hosts):
    files = logs({1: dies(error, 1), 2: torchrun(2, 0, -9, at="09:00:50")})
    assert set(judged(tmp_path, files)[1]) == hosts


def test_a_word_of_a_wait_that_the_job_stepped_on_from_excuses_nothing(tmp_path):
    files, name = logs({2: dies("KeyError: 1")}), f"{BROKEN}/train.log"
    files[name] = ["metrics upload timed out", *files[name]]
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


def test_the_verdict_quotes_the_end_that_it_cannot_explain(tmp_path):
    verdict = analyze(saved(tmp_path, logs({1: torchrun(1, 0, 1)}, lost_a_peer))).verdict
    assert shown(verdict) == ("lead", (SOUND,))
    assert any("may have given up a wait" in link.text for link in verdict.findings[0].chain)


# ---- clocks


@pytest.mark.parametrize("hour", [4, 8, 14])
@pytest.mark.parametrize("stepping", [range(4), [0]])
@pytest.mark.parametrize("off", [1, 2])
@pytest.mark.parametrize("ending", [[], dies("KeyError: 1")])
def test_no_hosts_clock_changes_the_verdict(tmp_path, hour, stepping, off, ending):
    files, name = logs({2: ending}, stepping=stepping), f"{HOSTS[off]}/train.log"
    files[name] = at_hour(hour, files[name])
    assert pointed(tmp_path, files) == ("attributed" if ending else "lead", (BROKEN,))


@pytest.mark.parametrize("stepping", [range(4), [0]])
def test_a_record_is_dated_by_its_own_hosts_clock(tmp_path, stepping):
    """The sound host is an hour ahead, so its old record bears the time of the stall."""
    files, name = logs({}, stepping=stepping), f"{SOUND}/train.log"
    files |= {name: at_hour(10, files[name]), f"{SOUND}/dmesg": [xid()]}
    old = analyze(saved(tmp_path, files)).verdict
    assert (old.outcome, old.hosts, old.findings[0].rule) == (*NOBODY, "no_root")
    timely = analyze(saved(tmp_path, {f"{SOUND}/dmesg": [xid("10:00:44")]})).verdict
    assert (shown(timely), timely.findings[0].rule) == (("lead", (SOUND,)), "unproven_record")


@pytest.mark.parametrize("arrange", [one_rank_logs_steps, no_rank_logs_steps])
@pytest.mark.parametrize("ahead_s", [600, 20_000, -3600])
@pytest.mark.parametrize("seed", [14, 48, 303])
def test_no_clock_settles_a_dead_path_on_a_host_that_dates_no_step(
    tmp_path, seed, ahead_s, arrange
):
    """The end that tells of it had caught an error of its own some steps before."""

    class Skewed(Incident):
        def _time(self, rank, at_s):
            return super()._time(rank, at_s + ahead_s * (self.host(rank) == near))

    plain = Incident(seed, ("dead_path",))
    near = next(plain.host(r) for r, lines in plain.text.items() if "status=12" in "".join(lines))
    incident = Skewed(seed, ("dead_path",))
    arrange(incident, incident.write(tmp_path))
    outcome, hosts = judged(tmp_path)
    assert outcome != "attributed"
    assert ahead_s == 600 or set(hosts) == incident.culprits


@pytest.mark.parametrize(
    ("error", "outcome"),
    [("RuntimeError: training failed at step 6", "lead"), ("KeyError: 'ids'", "attributed")],
)
def test_an_error_that_a_vanished_peer_may_have_caused_convicts_nobody(tmp_path, error, outcome):
    files = {
        f"{host}/train.log": started(HOSTS[:2], [at]) + steps() + dies(error, 0) * (at == 0)
        for at, host in enumerate(HOSTS[:2])
    }
    assert pointed(tmp_path, files)[0] == outcome


def test_nor_does_it_if_that_peer_had_logged_nothing_that_is_known(tmp_path):
    own = steps() + dies("RuntimeError: training failed at step 6", 0)
    files = {f"{HOSTS[0]}/train.log": own, f"{HOSTS[1]}/train.log": ["warming up"]}
    assert pointed(tmp_path, files)[0] == "lead"


def test_closed_connections_show_no_order_of_operations(tmp_path):
    """Only each host's first rank is shown, and it is the second one of a host that has raised."""
    files = logs({}, lambda place: reset(2 * place) + torchrun(place, int(place == 1), 1))
    verdict = analyze(saved(tmp_path, files)).verdict
    assert "wait_cycle" not in [finding.rule for finding in verdict.findings]
    assert verdict.outcome != "attributed" or verdict.hosts == (HOSTS[1],)


def test_a_host_whose_date_is_days_ahead_makes_no_earlier_run_of_the_rest(tmp_path):
    files, name = logs({}, lambda place: dies("KeyError: 1", place)), f"{SOUND}/train.log"
    files[name] = [x.replace("05-04", "05-09").replace("0504", "0509") for x in files[name]]
    assert judged(tmp_path, files) == NOBODY


def test_an_earlier_run_in_a_file_with_no_steps_is_not_judged(tmp_path):
    def first(place):
        ended = dies("KeyError: 1", 1) if place == 1 else reset(2 * place) + torchrun(place, 0, 1)
        return [x.replace("pid: 7", "pid: 5").replace("process 7", "process 5") for x in ended]

    second = {at: timed_out(2 * at) + torchrun(at, 0, -6) for at in range(4)}
    second[2] = dies("EOFError: Ran out of input")
    files = {f"{host}.err": at_hour(7, first(at)) + second[at] for at, host in enumerate(HOSTS)}
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


@pytest.mark.parametrize("stopped", [True, False], ids=["told to stop", "killed"])
@pytest.mark.parametrize("code", [-9, 1])
def test_nor_is_one_after_which_its_host_reported_no_second_failure(tmp_path, stopped, code):
    def first(place):
        own = raised("KeyError: 1", 2) * (code == 1) + torchrun(1, 0, code)
        ended = own if place == 1 else reset(2 * place) + torchrun(place, 0, 1)
        return [x.replace("pid: 7", "pid: 5").replace("process 7", "process 5") for x in ended]

    told = "W0504 09:10:55.100000 6 api.py:704] Received Signals.SIGTERM death signal"
    second = dict.fromkeys(range(4), [told] * stopped) | {2: torchrun(2, 0, -11)}
    files = {f"{host}.err": at_hour(7, first(at)) + second[at] for at, host in enumerate(HOSTS)}
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


def life_ends(place, at, failed=None):
    """What torchrun says as it restarts both of a host's ranks: one has failed, or it stops them."""
    pid = 100 * int(at[-2:]) + 10 * place
    lines = torchrun(place, 0, failed or 1, at=at, pid=pid)[:2]
    return lines if failed else [lines[0], lines[0].replace(f"process {pid + 1}", f"process {pid}")]


def first_life(place):
    if place == 1:
        return life_ends(place, "08:59:51", -9)
    return reset(2 * place) + reset(2 * place + 1) + life_ends(place, "08:59:52")


@pytest.mark.parametrize("stepping", [[0], []])
@pytest.mark.parametrize("ends", ["well", "by an error"])
def test_a_start_that_torchrun_restarted_is_over_on_hosts_that_log_no_step(
    tmp_path, ends, stepping
):
    def last_life(place):
        if ends == "well":
            return [] if stepping else life_ends(place, "09:00:45")
        ended = raised("KeyError: 1", 4) if place == 2 else reset(2 * place)
        return ended + torchrun(place, 0, 1, at="09:00:45")

    files = {
        f"{host}/train.log": first_life(at) + steps() * (at in stepping) + last_life(at)
        for at, host in enumerate(HOSTS)
    }
    job = {"job.json": [f'{{"hosts": "{" ".join(HOSTS)}", "ranks_per_host": 2}}']}
    assert judged(tmp_path, files | job) == (
        NOBODY if ends == "well" else ("attributed", (BROKEN,))
    )


def test_nodes_count_their_attempts_apart(tmp_path):
    def name(place, attempt):
        return f"{HOSTS[place]}/7_abcdefg{place}/attempt_{attempt}/0/stderr.log"

    files = {name(0, 0): steps() + reset(0), name(1, 0): raised("OSError: past", 1)}
    files |= {name(1, 1): reset(1), name(2, 0): reset(2), name(2, 1): raised("KeyError: 1", 2)}
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


def test_the_nodes_that_share_a_log_dir_are_no_earlier_jobs(tmp_path):
    def began(day, at):
        name = f"{day}/7_abcdefg{at}/attempt_0/0/stderr.log"
        return name, [f"[W504 09:00:0{at}.1 socket.cpp:207] connecting"]

    files = dict(began("monday", at) for at in range(3))
    for at in range(3):
        name, lines = began("tuesday", at)
        files[name] = lines + (raised("KeyError: 1", at) if at == 1 else reset(at))
    report = analyze(saved(tmp_path, files))
    assert (report.verdict.ranks, report.skipped) == ((1,), [])


def test_an_earlier_jobs_error_goes_though_its_rank_is_silent_in_the_last(tmp_path):
    def job(name, hour, endings):
        began = [f"[W504 {hour}:00:00.1 socket.cpp:207] connecting"]
        return {f"7_{name}{at}/attempt_0/0/stderr.log": began + x for at, x in enumerate(endings)}

    files = job("zzzzzzz", "08", [reset(0), reset(1), raised("KeyError: 1", 2)])
    files |= job("aaaaaaa", "09", [reset(0), [], []])
    assert judged(tmp_path, files)[0] != "attributed"


@pytest.mark.parametrize("dated", [True, False])
def test_a_log_dir_that_two_jobs_used(tmp_path, dated):
    def logs_of(name, hour, culprit):
        began = [f"[W504 {hour}:00:00.1 socket.cpp:207] connecting"] * dated
        return {
            f"{HOSTS[at]}/7_{name}{at}/attempt_0/0/stderr.log": began
            + (raised("KeyError: 1", at) if at == culprit else reset(at))
            for at in range(4)
        }

    files = logs_of("zzzzzzz", "08", 1) | logs_of("aaaaaaa", "09", 2) | {"notes.log": steps()}
    assert judged(tmp_path, files) == (("attributed", (BROKEN,)) if dated else NOBODY)


# ---- kernel logs


@pytest.mark.parametrize("invoker", ["dcgm-exporter", "python"])
def test_another_programs_oom_kill(tmp_path, invoker):
    said = [
        f"{invoker} invoked oom-killer: gfp_mask=0xcc0(GFP_KERNEL), order=0",
        "Memory cgroup out of memory: Killed process 2201 (dcgm-exporter) total-vm:5724120kB",
    ]
    files = logs({}, lambda place: timed_out(2 * place) + torchrun(place, 0, -6))
    files[f"{SOUND}/dmesg"] = under("[Mon May  4 09:04:00 2026] ", said)
    assert judged(tmp_path, files) == NOBODY


@pytest.mark.parametrize(
    "said",
    ["mlx5_core 0000:1a:00.1 mlx5_1: Port: 1 Link DOWN", "[Hardware Error]: event severity: fatal"],
)
@pytest.mark.parametrize(("uptime_s", "verdict"), [(15, NOBODY), (90_000, ("lead", (SOUND,)))])
def test_an_undated_record_convicts_no_host_that_waited_like_the_rest(
    tmp_path, said, uptime_s, verdict
):
    files = logs({}) | {f"{SOUND}/dmesg": [f"[{uptime_s:12.6f}] {said}"]}
    assert pointed(tmp_path, files) == verdict


# ---- files that show nothing


@pytest.mark.parametrize(
    ("suffix", "save", "outcome"),
    [
        ("", lambda text: text.encode("utf-16"), "unattributed"),
        (".xz", lambda text: lzma.compress(text.encode()), "unattributed"),
        ("", lambda text: text.encode("utf-16-le"), "unattributed"),
        ("", lambda text: b"", "lead"),
        ("", lambda text: text.partition("step: 502")[0].encode(), "lead"),
        ("", lambda text: text.partition("step: 500")[0].encode(), "lead"),
    ],
)
def test_a_log_that_is_not_whole_shows_nothing(tmp_path, suffix, save, outcome):
    log = saved(tmp_path, logs({})) / SOUND / "train.log"
    text = log.read_text()
    log.unlink()
    log.with_name(log.name + suffix).write_bytes(save(text))
    assert judged(tmp_path) == NOBODY
    assert outcome != "lead" or pointed(tmp_path) == ("lead", (SOUND,))


def test_a_time_out_is_not_lost_when_files_are_joined_end_to_end(tmp_path):
    lines = [line for rank in range(2) for line in steps() + timed_out(rank)]
    assert judged(tmp_path, {"all.log": lines})[0] != "attributed"


def test_a_number_in_every_hosts_file_name_makes_up_no_ranks(tmp_path):
    files = {f"lora_rank16-{name.partition('/')[0]}.log": x for name, x in logs({}).items()}
    assert judged(tmp_path, files) == NOBODY
    assert analyze(tmp_path).ranks_without_files == []


@pytest.mark.parametrize("kept", [6, 12])
def test_the_tail_of_a_log_does_not_show_that_its_rank_said_nothing(tmp_path, kept):
    files = logs({2: []}, lambda place: reset(2 * place) + torchrun(place, 0, 1), stepping=[0])
    files[f"{SOUND}/train.log"] = files[f"{SOUND}/train.log"][-kept:]
    outcome, hosts = judged(tmp_path, files)
    assert outcome != "attributed" or hosts == (BROKEN,)


def test_the_only_host_whose_ranks_are_known_is_not_named_for_waiting(tmp_path):
    files = {f"{HOSTS[0]}/train.log": reset(0) + reset(1) + torchrun(0, 0, 1)}
    assert judged(tmp_path, files | {f"{HOSTS[2]}/train.log": reset()})[0] != "attributed"


def test_a_host_is_silent_only_if_its_errors_were_collected(tmp_path):
    files = {f"{host}.out": started(places=[at]) + steps() for at, host in enumerate(HOSTS)}
    files |= {f"{HOSTS[at]}.err": waited(at) for at in (0, 2, 3)}
    assert "has no log of the kind" in analyze(saved(tmp_path, files)).verdict.leads[0].why
    assert pointed(tmp_path) == ("lead", (SOUND,))
    (tmp_path / f"{SOUND}.err").touch()
    assert "stop at the last step" in analyze(tmp_path).verdict.leads[0].why


def test_peers_lose_a_host_whose_log_cannot_be_read(tmp_path):
    lost = [x.replace("10.200.0.9", "10.9.0.2") for x in reset()]
    files = logs({}, lambda at: under(f"[rank{2 * at}]: ", lost) + torchrun(at, 0, 1))
    files[f"{SOUND}/start.log"] = started(places=[1])
    del files[f"{SOUND}/train.log"]
    (saved(tmp_path, files) / SOUND / "train.log.zst").write_bytes(b"\x28\xb5")
    assert judged(tmp_path) == NOBODY


@pytest.mark.parametrize("first", [0, 1])
def test_files_that_are_named_after_the_run_name_no_host(tmp_path, first):
    files = {f"llama3-{first + rank}.log": steps() + timed_out(rank) for rank in (0, 2)}
    files[f"llama3-{first + 1}.log"] = steps() + raised("KeyError: 1", 1)
    verdict = analyze(saved(tmp_path, files)).verdict
    assert (verdict.hosts, verdict.ranks) == ((), (1,))


# ---- dumps


def gloo_dump(folder, rank, retired, at_s=0):
    entries = [
        {
            "process_group": ("0", "default_pg"),
            "profiling_name": "gloo:all_reduce",
            "state": "scheduled",
            "record_id": seq,
            "collective_seq_id": seq,
            "retired": seq < 6 or retired,
            "time_created_ns": (10**9 + at_s) * 10**9,
        }
        for seq in (5, 6)
    ]
    (folder / f"trace_{rank}").write_bytes(pickle.dumps({"version": "2.9", "entries": entries}))


def test_a_collective_that_gloo_gave_up_was_not_completed(tmp_path):
    gloo_dump(tmp_path, 0, retired=True)
    gloo_dump(tmp_path, 2, retired=False)
    assert analyze(tmp_path).verdict.ranks == (1,)


def test_a_rank_whose_dump_was_not_collected_is_not_convicted(tmp_path):
    for rank in (0, 2, 3):
        gloo_dump(tmp_path, rank, retired=False)
    verdict = analyze(tmp_path).verdict
    assert (verdict.outcome, verdict.ranks) == ("unattributed", (1,))


def test_a_dump_from_a_host_whose_clock_is_off_is_of_this_run(tmp_path):
    for rank in range(4):
        gloo_dump(tmp_path, rank, retired=False, at_s=-900 * (rank == 1))
    assert analyze(tmp_path).verdict.outcome != "attributed"


# ---- files that a sound host and a broken one leave alike


def claimed(folder, files):
    verdict = analyze(saved(folder, files)).verdict
    return verdict.hosts, verdict.claim


@pytest.mark.parametrize(
    ("record", "ending", "claim"),
    [
        (xid(), waited(1), None),
        (xid(), dies("RuntimeError: CUDA error: unspecified launch failure", 1), "fault"),
        (
            f"2026-05-04T09:00:44+00:00 {SOUND} kernel: {xid().partition('] ')[2]}",
            waited(1),
            "fault",
        ),
    ],
)
def test_a_date_with_no_zone_shows_no_fault_by_itself(tmp_path, record, ending, claim):
    """If `dmesg -T` was run five hours east of the ranks' zone, the record is five hours old."""
    verdict = analyze(saved(tmp_path, logs({1: ending}) | {f"{SOUND}/dmesg": [record]})).verdict
    assert (shown(verdict), verdict.claim) == (("attributed" if claim else "lead", (SOUND,)), claim)


def test_a_log_that_stops_at_the_last_step_shows_no_fault(tmp_path):
    """It may have been cut there."""
    assert claimed(tmp_path, logs({1: []})) == ((), None)


@pytest.mark.parametrize(("at", "outcome"), [("09:00:50", "attributed"), ("09:05:40", "lead")])
def test_a_host_that_dates_no_step_is_timed_by_the_jobs(tmp_path, at, outcome):
    ending = ends_at(at, 1, *raised("EOFError: Ran out of input", 2))
    files = logs({1: ending}, lost_a_peer, stepping=[0])
    assert pointed(tmp_path, files) == (outcome, (SOUND,))


def test_a_culprit_that_left_no_trace_is_missed_and_no_other_is_blamed(tmp_path):
    """The second host's GPU has hung too, with no record."""
    assert judged(tmp_path, logs({2: dies("KeyError: 1")})) == ("attributed", (BROKEN,))


def test_a_waiter_that_soon_gives_up_with_no_word_of_its_wait_is_not_named(tmp_path):
    gave_up = ends_at("09:00:50", 1, *raised("RuntimeError: cannot go on", 2))
    assert judged(tmp_path, logs({1: gave_up}, lost_a_peer))[0] != "attributed"


@pytest.mark.parametrize(("words", "code"), [("RuntimeError: cannot go on", 1), ("", -9)])
@pytest.mark.parametrize("other", ["is late", "hangs", "came within its step"])
def test_one_that_ends_within_two_steps_is_named_only_if_no_host_was_far_later(
    tmp_path, other, words, code
):
    def loses_it(place, at="09:00:55"):
        return ends_at(at, place, *reset(2 * place), *reset(2 * place + 1))

    endings = {1: ends_at("09:00:50", 1, *raised(words, 2) * bool(words), code=code)}
    endings |= {"is late": {2: loses_it(2, "09:03:30")}, "hangs": {2: []}}.get(other, {})
    files = logs(endings, waited if other == "hangs" else loses_it)
    verdict = analyze(saved(tmp_path, files)).verdict
    if other == "came within its step":
        assert (verdict.outcome, verdict.hosts) == ("attributed", (SOUND,))
    else:
        assert verdict.outcome == ("ambiguous" if other == "hangs" else "unattributed")
        assert {lead.host for lead in verdict.leads[:2]} == {SOUND, BROKEN}


def test_a_kill_that_may_be_a_monitors_is_a_lead_beside_the_host_that_is_named(tmp_path):
    record = "2026-05-04T09:00:44+00:00 " + xid().partition("] ")[2]
    files = logs({1: ends_at("09:00:50", 1, code=-9), 2: []}) | {f"{BROKEN}/dmesg": [record]}
    verdict = analyze(saved(tmp_path, files)).verdict
    assert (verdict.hosts, [lead.host for lead in verdict.leads]) == ((BROKEN,), [SOUND])
