"""The batch script, with stand-ins for Slurm's programs and for the cluster."""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from firstfault.config.job import load_job
from firstfault.coordinator.api.client import Client
from tests.operator.staged import run, until

SCRIPT = Path(__file__).parents[2] / "deploy/slurm/train.sbatch"
PROGRAMS = {
    "scontrol": """case $* in
        *hostnames*) seq -f gpu%02g 34 ;;
        *config*) echo "PrivateData = ${PRIVATE:-none}" ;;
        *) echo "$SHOWN"; [ "${SHOWN#*error}" = "$SHOWN" ] ;;
    esac""",
    "squeue": "true",  # as when it hides every job
    "srun": "exec /bin/sleep 60",
    "sleep": "echo >>waiting; exec /bin/sleep 0.1",
    "firstfault": """case $1 in
        status | history) if [ -s "$1.stale" ]; then
                sed -i 1d "$1.stale"; cat "old-$1.json"; echo; cat warning >&2
            else cat "$1.json"; fi ;;
        start) echo "$@" >>calls
            if rm refusal 2>/dev/null; then exit 1; fi
            cp started.json status.json
            if [ -e outage ]; then seq 9 >status.stale; seq 2 >history.stale; fi ;;
        *) echo "$@" >>calls ;;
    esac""",
}
UNKNOWN = "slurm_load_jobs error: Invalid job id specified"


def stage(folder, before=None, end="", **started):
    """The status before job 7's start, and after. Returns the script's environment."""
    for name, body in PROGRAMS.items():
        (folder / name).write_text(f"#!/bin/sh\n{body}\n")
        (folder / name).chmod(0o755)
    usual = json.loads(run("status", "--json").stdout) | {"job": "slurm-7"}
    for name, status in (("status", before or {"condition": "ended"}), ("started", started)):
        (folder / f"{name}.json").write_text(json.dumps(usual | status, separators=(",", ":")))
    rows = ("begin", "slurm-7 begins: 8 ranks"), ("end", end), ("begin", "slurm-9 begins: 8 ranks")
    (folder / "history.json").write_text(json.dumps([{"kind": k, "text": t} for k, t in rows]))
    (folder / "calls").touch()
    path = f"{folder}:{Path(sys.executable).parent}:{os.defpath}"
    return {"PATH": path, "SLURM_JOB_ID": "7", "SLURM_JOB_NODELIST": "any"}


def submit(env):
    return subprocess.run(["bash", SCRIPT], env=env, capture_output=True, text=True, timeout=60)


FAILED, FINISHED = "the job ended (failed): no disk", "the job ended (finished)"
STOPPED = "the job ended (stopped)"


@pytest.mark.parametrize(
    ("status", "code", "reason"),
    [
        ({"condition": "held", "held": 'no spare for "gpu07"'}, 1, 'no spare for "gpu07"'),
        ({"condition": "ended", "end": FAILED}, 1, "no disk"),
        ({"condition": "ended", "end": FINISHED}, 0, ""),
        ({"condition": "ended", "end": STOPPED}, 0, ""),
        ({"condition": "ended", "end": f"{STOPPED}: step 54 was trained"}, 1, "was trained"),
        ({"job": "slurm-9", "end": FAILED}, 1, "no disk"),
        ({"job": "slurm-9", "end": FINISHED}, 0, ""),
    ],
)
def test_a_job_that_cannot_go_on_gives_up_its_allocation(url, tmp_path, status, code, reason):
    ended = submit(stage(tmp_path, **status))
    assert ended.returncode == code and ended.stderr.strip().endswith(reason)
    assert ("stop --now" in (tmp_path / "calls").read_text()) == ("held" in status)
    assert (f"--failed={reason}" in (tmp_path / "calls").read_text()) == ("held" in status)


@pytest.mark.parametrize(
    ("ending", "state", "restarts", "starts"),
    [
        (signal.SIGKILL, "RUNNING", 0, 1),
        (signal.SIGKILL, "RUNNING", 3, 2),
        (signal.SIGTERM, "RUNNING", 0, 1),
        (signal.SIGTERM, "COMPLETING", 0, 1),
        (signal.SIGTERM, "COMPLETING", 3, 2),
    ],
)
def test_a_script_runs_again_after_a_reboot_or_a_preemption_only_if_it_may(
    url, tmp_path, ending, state, restarts, starts
):
    env, copy = stage(tmp_path, end=FINISHED), tmp_path / "train.sbatch"
    copy.write_text(SCRIPT.read_text().replace("restarts=0", f"restarts={restarts}"))
    with subprocess.Popen(
        ["bash", copy], env=env | {"SHOWN": f"JobState={state}"}, start_new_session=True
    ) as script:
        until((tmp_path / "waiting").exists)
        (os.killpg if ending == signal.SIGKILL else os.kill)(script.pid, ending)
    env = stage(tmp_path, end=FINISHED, condition="ended") | {"SLURM_RESTART_COUNT": "1"}
    assert subprocess.run(["bash", copy], env=env, timeout=60).returncode == 2 - starts
    assert (tmp_path / "calls").read_text().count("start job") == starts


def test_a_script_that_outlived_its_requeue_leaves_the_new_run_alone(url, tmp_path):
    env = stage(tmp_path) | {"SHOWN": "JobState=RUNNING Reason=None\n   Requeue=1 Restarts=1"}
    (tmp_path / "srun").write_text("#!/bin/sh\n")
    assert "srun has ended" in submit(env).stderr
    assert "stop" not in (tmp_path / "calls").read_text()
    assert (tmp_path / "job-7.running").exists()


def test_a_job_that_may_not_run_again_ends_as_failed(url, tmp_path):
    env = stage(tmp_path, {"job": "slurm-7"}) | {"SLURM_RESTART_COUNT": "1"}
    (tmp_path / "job-7.running").touch()
    assert submit(env).returncode == 1
    assert "--failed=Slurm requeued" in (tmp_path / "calls").read_text().splitlines()[0]


@pytest.mark.parametrize("how", ["terminated", "stopped"])
def test_a_job_in_its_grace_time_waits_for_slurm_to_requeue_it(url, tmp_path, how):
    env = stage(tmp_path, condition="ended", end=f"the job ended ({how})")
    env["SHOWN"] = "StartTime=100 EndTime=260\n   PreemptEligibleTime=100 PreemptTime=200"
    with subprocess.Popen(["bash", SCRIPT], env=env, stderr=subprocess.PIPE, text=True) as script:
        try:
            assert "is preempted" in script.stderr.readline()
            until((tmp_path / "waiting").exists)
            assert script.poll() is None
        finally:
            script.terminate()


def test_a_job_with_a_long_history_has_still_finished(url, tmp_path):
    env = stage(tmp_path, condition="ended")
    rows = [{"kind": "checkpointed", "text": ""}] * 9999 + [{"kind": "end", "text": FINISHED}]
    (tmp_path / "history.json").write_text(json.dumps(rows))
    assert submit(env).returncode == 0


def test_an_answer_that_no_majority_confirmed_ends_no_job(url, tmp_path, monkeypatch):
    """After the start, only a coordinator that has yet to learn of it answers for a while."""
    env = stage(tmp_path, {"job": "slurm-6", "condition": "ended"}, FINISHED, condition="ended")
    shutil.copy(tmp_path / "status.json", tmp_path / "old-status.json")
    (tmp_path / "old-history.json").write_text("[]")
    monkeypatch.setattr(Client, "stale", property(lambda _: True, lambda *_: None), raising=False)
    (tmp_path / "warning").write_text(run("status", "--json").stderr)
    (tmp_path / "outage").touch()
    assert submit(env).returncode == 0
    assert (tmp_path / "status.stale").read_text() == ""


def test_the_checkpoint_is_asked_for_once_a_coordinator_answers(url, tmp_path):
    env, copy = stage(tmp_path), tmp_path / "train.sbatch"
    copy.write_text(SCRIPT.read_text().replace("elastic=false", "elastic=true"))
    with subprocess.Popen(["bash", copy], env=env) as script:
        try:
            until((tmp_path / "waiting").exists)
            (tmp_path / "status.json").rename(tmp_path / "away")
            script.send_signal(signal.SIGUSR1)
            looks = (tmp_path / "waiting").stat().st_size
            until(lambda: (tmp_path / "waiting").stat().st_size > looks + 2)
            (tmp_path / "away").rename(tmp_path / "status.json")
            until(lambda: "stop --yes" in (tmp_path / "calls").read_text())
        finally:
            script.terminate()


@pytest.mark.parametrize("elastic", [True, False])
def test_a_warning_of_the_time_limit_before_the_start_is_kept(url, tmp_path, elastic):
    env, copy = stage(tmp_path), tmp_path / "train.sbatch"
    copy.write_text(SCRIPT.read_text().replace("elastic=false", f"elastic={elastic}".lower()))
    (tmp_path / "status.json").rename(tmp_path / "away")
    with subprocess.Popen(["bash", copy], env=env) as script:
        try:
            until((tmp_path / "waiting").exists)
            script.send_signal(signal.SIGUSR1)
            (tmp_path / "away").rename(tmp_path / "status.json")
            until(lambda: "start" in (tmp_path / "calls").read_text() or script.poll() is not None)
            looks = (waiting := tmp_path / "waiting").stat().st_size
            until(lambda: waiting.stat().st_size > looks + 2 or script.poll() is not None)
            assert script.poll() is None
            assert ("stop --yes" in (tmp_path / "calls").read_text()) == elastic
        finally:
            script.terminate()


def test_a_cancelled_allocation_stops_its_own_job(url, tmp_path):
    with subprocess.Popen(["bash", SCRIPT], env=stage(tmp_path)) as script:
        until((tmp_path / "waiting").exists)
        script.terminate()
    assert "stop --now" in (tmp_path / "calls").read_text()
    job = load_job(tmp_path / "job-7.toml")
    assert (job.dp, job.spares) == (8, ("gpu33", "gpu34"))


@pytest.mark.parametrize(
    ("last", "shown", "private", "stops"),
    [
        ("slurm-6", "JobState=RUNNING", "none", False),
        ("slurm-6", "JobState=SUSPENDED", "none", False),
        ("slurm-6", "JobId=6 JobState=RUNNING\nJobId=8 JobState=COMPLETED", "none", False),
        ("slurm-6", "JobId=8 JobState=COMPLETED\nJobId=6 JobState=RUNNING", "none", False),
        ("slurm-6", "JobId=8 JobState=COMPLETED\nJobId=6 JobState=FAILED", "none", True),
        ("slurm-6", UNKNOWN, "accounts,jobs", False),
        ("slurm-6", "slurm_load_jobs error: Unable to contact slurm controller", "none", False),
        ("by-hand", UNKNOWN, "none", False),
        ("slurm-6", UNKNOWN, "none", True),
        ("slurm-6", "JobState=NODE_FAIL", "jobs", True),
        ("slurm-6", "JobState=REQUEUED", "none", True),
        ("slurm-6", "JobState=REQUEUE_HOLD", "none", True),
        ("slurm-6", "JobState=SPECIAL_EXIT", "none", True),
        ("slurm-7", "JobState=RUNNING", "none", True),
    ],
)
def test_only_a_job_that_is_known_to_be_over_is_stopped(url, tmp_path, last, shown, private, stops):
    env = stage(tmp_path, {"job": last}, FINISHED, condition="ended")
    ended = submit(env | {"SHOWN": shown, "PRIVATE": private})
    assert ("stop" in (tmp_path / "calls").read_text()) == stops
    assert ended.returncode == (0 if stops else 1)


def test_a_start_that_is_refused_before_the_agents_are_heard_is_tried_again(url, tmp_path):
    (tmp_path / "refusal").touch()
    assert submit(stage(tmp_path, end=FINISHED, condition="ended")).returncode == 0
    assert (tmp_path / "calls").read_text().count("start") == 2


def calls_once_the_script_is_killed(tmp_path, shown, restarts, end="", firsts=(), **variables):
    """`srun` kills the script, and runs the second node's task, whose agent gives it SIGTERM."""
    env = stage(tmp_path, **({"condition": "ended", "headline": end} if end else {}))
    (copy := tmp_path / "train.sbatch").write_text(
        SCRIPT.read_text().replace("elastic=false", f"elastic={restarts}".lower())
    )
    for name, first in {
        "srun": """until grep -q start calls; do /bin/sleep 0.05; done
            kill -9 $PPID; cp started.json status.json; : >calls
            while [ "$1" != bash ]; do shift; done; SLURM_NODEID=1 "$@"; touch over; exit""",
        "sleep": "exec /bin/sleep 60",
        "firstfault": """[ $1 = agent ] && kill $PPID && exit
            [ $1 = start ] && echo start >>calls && exec /bin/sleep 60""",
        "scontrol": '[ $1 = requeue ] && echo "$@" >>calls',
        **dict(firsts),
    }.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{first}\n{PROGRAMS.get(name, '')}\n")
        (tmp_path / name).chmod(0o755)
    env["SHOWN"] = f"Requeue=1 ExitCode={shown} BatchHost=gpu01"
    env |= variables
    with subprocess.Popen(["bash", copy], env=env, start_new_session=True) as script:
        try:
            until((tmp_path / "over").exists)
        finally:
            os.killpg(script.pid, signal.SIGKILL)
    return (tmp_path / "calls").read_text().splitlines()


@pytest.mark.parametrize(
    ("shown", "restarts", "end", "calls"),
    [
        ("0:9 State=DOWN", True, "", ["stop", "requeue"]),
        ("0:9 State=DOWN", False, "", ["stop"]),
        ("0:9 State=DOWN", True, "(terminated)", ["requeue"]),
        ("0:9 State=DOWN", True, "(finished)", []),
        ("0:9 State=IDLE", True, "", []),
        ("0:0 State=DOWN", True, "", []),
    ],
)
def test_another_node_requeues_a_job_whose_first_was_set_down(
    url, tmp_path, shown, restarts, end, calls
):
    made = calls_once_the_script_is_killed(tmp_path, shown, restarts, end)
    assert [line.split()[0] for line in made] == calls


@pytest.mark.parametrize(
    ("job", "node", "calls"),
    [("COMPLETING", "DOWN", ["stop"]), ("RUNNING", "DOWN", []), ("COMPLETING", "IDLE", [])],
)
def test_another_node_ends_a_cancelled_job_whose_first_was_lost(url, tmp_path, job, node, calls):
    made = calls_once_the_script_is_killed(tmp_path, f"0:0 JobState={job} State={node}", True)
    assert [line.split()[0] for line in made] == calls


@pytest.mark.parametrize(("by_then", "calls"), [("held", ["scancel"]), ("training", [])])
def test_another_node_cancels_no_job_whose_hold_has_ended(url, tmp_path, by_then, calls):
    firsts = {
        "firstfault": """[ $1 = agent ] && exec /bin/sleep 60
            [ $1 = start ] && echo start >>calls && exec /bin/sleep 60
            [ -e waited ] && now=$BY_THEN || now=held
            [ "$SLURM_NODEID" ] && echo '{"job":"slurm-7","condition":"'$now'"}' && exit""",
        "sleep": """[ -e waited ] && touch over && exec /bin/sleep 60
            [ $1 = 30 ] && touch waited; exit 0""",
        "scancel": "echo scancel >>calls; touch over",
    }
    assert (
        calls_once_the_script_is_killed(tmp_path, "", False, "", firsts, BY_THEN=by_then) == calls
    )


def test_a_slow_majority_is_waited_for(url, tmp_path):
    env = stage(tmp_path, end=FINISHED, condition="ended")
    slow = """case $* in
        'status --json') echo 'Warning: no majority confirmed this answer; it may be old.' ;;
    esac"""
    (tmp_path / "firstfault").write_text(f"#!/bin/sh\n{slow}\n{PROGRAMS['firstfault']}\n")
    assert submit(env).returncode == 0


def test_a_save_that_fails_there_ends_the_job_as_failed_before_the_requeue(url, tmp_path):
    agent = "[ $1 = agent ] && kill $PPID && exit"
    start = "[ $1 = start ] && echo start >>calls && exec /bin/sleep 60"
    firsts = {"firstfault": f'{agent}\n{start}\n[ "$4" = 20 ] && exit 1'}
    stop, requeue = calls_once_the_script_is_killed(tmp_path, "0:9 State=DOWN", True, "", firsts)
    assert "--failed=Slurm ended the allocation" in stop and requeue == "requeue 7"


def test_a_job_whose_first_node_was_set_down_is_asked_to_save(url, tmp_path):
    assert "stop --yes --wait 20" in calls_once_the_script_is_killed(
        tmp_path, "0:9 State=DOWN", True
    )


@pytest.mark.parametrize(("array", "requeued"), [("7", "7_2"), ("3", "7")])
def test_it_requeues_neither_its_whole_array_nor_its_submitters(url, tmp_path, array, requeued):
    inherited = {"SLURM_ARRAY_JOB_ID": array, "SLURM_ARRAY_TASK_ID": "2"}
    made = calls_once_the_script_is_killed(tmp_path, "0:9 State=DOWN", True, **inherited)
    assert made[-1] == f"requeue {requeued}"
