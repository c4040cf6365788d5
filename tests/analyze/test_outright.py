"""Each kind of incident in `outright`, in each layout."""

import json

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.outright import KINDS, LAST_STEP, LAYOUTS, Job, score
from tests.analyze.test_collected import shown

EXACT, HONEST = {"right"}, {"right", "holds the truth", "leaves it open"}
# The files do not always single out a host. Any other kind must be exactly right.
IN_DOUBT = {
    "a_container_would_fail_on_every_host",
    "one_host_has_another_nccl",
    "ras_shows_a_rank_behind",
    "ras_lists_a_victim_that_has_exited",
    "a_rerun_gives_the_same_result",
    "another_gpu_refutes_a_result",
    "a_monitor_kills_a_waiter",
    "a_rank_waits_on_a_shared_file_system",
    "a_bystander_logs_what_may_be_harmless",
    "a_restart_moves_ranks_and_appends",
}
# These once named a sound host, or missed a culprit.
SEEDS = {
    "a_container_fails_on_a_few_hosts": (740078, 740092),
    "a_monitor_kills_a_waiter": (8, 28),
    "a_fatal_record_is_of_the_boot_before": range(5, 30),
    "a_restart_moves_ranks_and_appends": (40, 218, 245, 274, 289, 316, 330, 731),
}


def verdict_of(kind, seed, folder):
    KINDS[kind](job := Job(seed))
    return job, analyze(job.write(folder / str(seed))).verdict


@pytest.mark.parametrize("kind", KINDS)
def test_the_answer_holds_the_truth_and_claims_no_more(tmp_path, kind):
    for seed in (*range(len(LAYOUTS)), *SEEDS.get(kind, ())):
        job, verdict = verdict_of(kind, seed, tmp_path)
        assert score(job, verdict) in (HONEST if kind in IN_DOUBT else EXACT), (seed, verdict)


@pytest.mark.parametrize(
    ("kind", "outcome"),
    [("ras_shows_a_rank_behind", "ambiguous"), ("a_rerun_gives_the_same_result", "lead")],
)
def test_the_only_lead_is_the_host_that_was_spoken_of(tmp_path, kind, outcome):
    job, verdict = verdict_of(kind, 2, tmp_path)
    assert (shown(verdict), len(verdict.leads)) == ((outcome, (job.one,)), 1)


def test_a_version_that_most_hosts_do_not_have_is_named(tmp_path):
    job, verdict = verdict_of("one_host_has_another_nccl", 1, tmp_path)
    assert job.can_be_told
    assert (verdict.outcome, verdict.hosts) == ("attributed", (job.one,))


def test_a_record_that_never_convicts_is_a_lead_and_a_note(tmp_path):
    job = Job(0)
    job.train()
    for host in job.hosts:
        job.kernel(host, "NVRM: Xid (PCI:0000:1b:00): 201, new" if host == job.one else "perf: a")
    job.time_out(job.hosts)
    report = analyze(job.write(tmp_path))
    assert shown(report.verdict) == ("lead", (job.one,))
    assert any("201, new" in note for note in report.notes)


def test_a_changed_result_may_come_from_any_stage_of_its_pipeline(tmp_path):
    job = Job(2)
    job.hosts, job.gpus, job.is_described = ["n11", "n12", "n13", "n14"], 2, False
    job.train()
    job.megatron("n14", "Possible transient error!")
    job.all_exit(17)
    shape = {"hosts": job.hosts, "ranks_per_host": 2, "tp": 2, "pp": 2, "dp": 2}
    job.files["job.json"] = [json.dumps(shape | {"order": "tp-pp-dp"})]
    verdict = analyze(job.write(tmp_path)).verdict
    assert (verdict.outcome, set(verdict.hosts)) == ("ambiguous", {"n13", "n14"})


def test_a_changed_result_that_the_job_trained_on_from_is_past(tmp_path):
    job = Job(0)
    job.all_log_steps = False
    job.train()
    job.megatron(job.hosts[1], "Possible transient error!")
    job.say(job.hosts[0], f"{job.now} | step: {LAST_STEP + 50}  loss: 2.1")
    job.cancelled()
    assert analyze(job.write(tmp_path)).verdict.hosts == ()


def test_a_host_that_vanished_is_not_broken_for_a_record_of_some_earlier_boot(tmp_path):
    job = Job(0)
    job.train()
    job.time_out(job.but(job.one))
    job.files[f"{job.one}/dmesg.old"] = ["[90000.100000] [Hardware Error]: event severity: fatal"]
    verdict = analyze(job.write(tmp_path)).verdict
    assert (shown(verdict), verdict.claim) == (("lead", (job.one,)), None)


@pytest.mark.parametrize(
    ("where", "said", "outcome"),
    [
        ("before", "guard: no output for 300 s", "lead"),
        ("after", "guard: no output for 300 s", "attributed"),
        ("apart", "guard: missed 3 heartbeats, so killing rank 0", "lead"),
        ("apart", "an upload timed out", "attributed"),
    ],
)
def test_a_monitors_words_need_no_host_and_no_date(tmp_path, where, said, outcome):
    job = Job(LAYOUTS.index("one file"))
    job.start()
    job.srun(*[said] * (where == "before"))
    job.exits(job.one, -9)
    job.srun(*[said] * (where == "after"))
    job.lose_a_peer(job.but(job.one))
    job.files["guard.log"] = [said if where == "apart" else "started"]
    verdict = analyze(job.write(tmp_path)).verdict
    assert shown(verdict) == (outcome, (job.one,))
