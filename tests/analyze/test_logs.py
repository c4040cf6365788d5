import gzip
import json
import os
import random
import shutil
from pathlib import Path

import pytest
from click.testing import CliRunner

from firstfault.analyze.report import analyze
from firstfault.attribution import bundle
from firstfault.attribution.rules import attribute
from firstfault.cli.main import main
from tests.analyze.arrangements import (
    ARRANGEMENTS,
    COLLECTED,
    after_an_earlier_run,
    kernel_logs_in_another_zone,
    no_rank_logs_steps,
    no_steps_after_an_earlier_run,
    one_rank_logs_steps,
)
from tests.analyze.incidents import FAULT_AT_S, KINDS, TIMEOUT_S, Incident
from tests.analyze.test_collected import shown

FIELD = Path(__file__).parents[3] / "shared" / "field" / "incidents"


def named(folder):
    verdict = analyze(folder).verdict
    if verdict.outcome == "unattributed" and verdict.summary.endswith("there were lost"):
        return "lead", {verdict.leads[0].host, *verdict.findings[0].leads}
    return verdict.outcome, set(verdict.hosts)


def truth(incident):
    return incident.outcome, incident.culprits


def truth_of_few_steps(incident, folder):
    """With under two files that stop at one step, a silence is named only after an error."""
    ranks = (rank for host in incident.culprits for rank in incident.ranks_on(host))
    erred = (rank for rank in ranks if "retried" in "".join(incident.text[rank]))
    texts = (incident.path(folder, rank).read_text() for rank in erred)
    if incident.kinds != ("silent",) or any(" done" not in text for text in texts):
        return truth(incident)
    return "lead", incident.culprits


def bystander(incident):
    return next(rank for rank in incident.text if incident.host(rank) not in incident.culprits)


@pytest.mark.skipif(not FIELD.exists(), reason="../shared/field is absent")
@pytest.mark.parametrize("with_job_file", [True, False])
def test_the_field_incidents(tmp_path, with_job_file):
    for folder in sorted(FIELD.iterdir()):
        expected = json.loads((folder / "expect.json").read_text())
        source = folder if with_job_file else folder / "logs"
        verdict = json.loads(CliRunner().invoke(main, ["analyze", str(source), "--json"]).stdout)
        answer = {"outcome": verdict["outcome"], "hosts": verdict["hosts"]}
        assert answer in expected["acceptable"], folder.name


@pytest.mark.skipif(not FIELD.exists(), reason="../shared/field is absent")
def test_bootstrap_lines_tie_a_peers_address_to_its_host():
    events = analyze(FIELD / "link-both-ends").bundle.events
    paths = {(event.host, event.peer) for event in events if event.role == "link"}
    assert paths == {("quarry-067", "quarry-309"), ("quarry-309", "quarry-067")}


@pytest.mark.parametrize("kind", KINDS)
def test_each_fault_is_found_through_the_noise(tmp_path, kind):
    for seed in range(8):
        incident = Incident(seed, (kind,))
        folder = incident.write(tmp_path / str(seed), job_file=seed % 4 > 0)
        assert named(folder) == truth(incident), seed


@pytest.mark.parametrize(
    "kinds",
    [("xid_crash", "silent"), ("port_down", "cuda_oom"), ("hang", "segfault"), ("xid_hang",) * 2],
)
def test_two_faults_are_both_named(tmp_path, kinds):
    for seed in range(4):
        incident = Incident(seed, kinds)
        assert named(incident.write(tmp_path / str(seed))) == truth(incident), seed


@pytest.mark.parametrize("kind", ["xid_crash", "silent", "hang", "dead_path", "same_exception"])
@pytest.mark.parametrize("loss", ["missing", "empty", "cut", "cut gzip", "whole host"])
def test_a_bystander_that_lost_its_log_is_not_blamed(tmp_path, kind, loss):
    incident = Incident(3, (kind,))
    path = incident.path(incident.write(tmp_path), bystander(incident))
    text = path.read_bytes()
    path.write_bytes({"cut": text[:900], "cut gzip": gzip.compress(text)[:300]}.get(loss, b""))
    if loss == "missing":
        path.unlink()
    elif loss == "whole host":
        shutil.rmtree(path.parent)
    report = analyze(tmp_path)
    assert (report.verdict.outcome, set(report.verdict.hosts)) == truth(incident)
    if loss in ("empty", "cut gzip"):
        assert [tmp_path / each.path for each in report.skipped] == [path]
    if loss != "cut" and loss != "cut gzip":
        assert bystander(incident) in report.ranks_without_files


def test_a_fatal_record_after_the_time_outs_is_a_root_that_explains_nothing(tmp_path):
    incident = Incident(0, ("silent",))
    host, incident.dmesg = incident.host(bystander(incident)), "syslog"
    xid = f"NVRM: Xid (PCI:0000:19:00): 79, pid={1000 + bystander(incident)}, name=python, gone"
    incident.kernel[host] = [(FAULT_AT_S + TIMEOUT_S + 20, xid)]
    findings = analyze(incident.write(tmp_path)).verdict.findings
    waiting = {finding.hosts[0]: finding.waiting_ranks > 0 for finding in findings}
    assert waiting == {host: False, min(incident.culprits): True}


def test_a_dead_host_whose_logs_could_not_be_collected_is_the_first_lead(tmp_path):
    incident = Incident(1, ("silent",))
    shutil.rmtree(incident.write(tmp_path) / "logs" / min(incident.culprits))
    assert named(tmp_path) == ("lead", incident.culprits)


@pytest.mark.parametrize(
    "save",
    [
        gzip.compress,
        lambda text: b"\xef\xbb\xbf" + text.replace(b"\n", b"\r\n"),
        lambda text: b"".join(b"\x1b[1;31m" + x + b"\x1b[0m\n" for x in text.splitlines()),
        lambda text: text.replace(b"\n", b"\n\xff\xfe\x00\x80\n") + b"\x00" * 4096,
    ],
)
@pytest.mark.parametrize("kind", ["port_down", "exception", "silent", "dead_path"])
def test_files_as_they_are_really_saved(tmp_path, save, kind):
    incident = Incident(2, (kind,))
    for path in incident.write(tmp_path).glob("logs/*/*.log"):
        path.write_bytes(save(path.read_bytes()))
    assert named(tmp_path) == truth(incident)


@pytest.mark.parametrize("kind", ["xid_crash", "exception", "hang", "silent", "dead_path"])
def test_one_file_for_each_host(tmp_path, kind):
    incident = Incident(5, (kind,))
    incident.write(tmp_path)
    for host in incident.hosts:
        folder = tmp_path / "logs" / host
        ranks = enumerate(incident.ranks_on(host))
        merged = [f"[default{at}]:{line}" for at, rank in ranks for line in incident.text[rank]]
        (tmp_path / f"train-{host}.out").write_text("\n".join(merged))
        (folder / "kernel.log").rename(tmp_path / f"{host}.dmesg")
        shutil.rmtree(folder)
    outcome = "lead" if kind == "silent" else incident.outcome  # one file may have been cut
    assert named(tmp_path) == (outcome, incident.culprits)


@pytest.mark.parametrize("arrange", ARRANGEMENTS)
@pytest.mark.parametrize(
    "kind", ["xid_hang", "exception", "silent", "unreachable", "dead_path", "time_limit"]
)
def test_what_the_job_rode_out_is_not_blamed(tmp_path, arrange, kind):
    for seed in range(4):
        incident = Incident(seed, (kind,))
        arrange(incident, incident.write(tmp_path / str(seed)))
        has_few = arrange in (one_rank_logs_steps, after_an_earlier_run)
        expected = (
            truth_of_few_steps(incident, tmp_path / str(seed)) if has_few else truth(incident)
        )
        assert named(tmp_path / str(seed)) == expected, seed


@pytest.mark.parametrize("arrange", [no_rank_logs_steps, no_steps_after_an_earlier_run])
@pytest.mark.parametrize("kind", KINDS)
def test_each_fault_is_found_with_no_step_logged(tmp_path, arrange, kind):
    for seed in range(3):
        incident = Incident(seed, (kind,))
        arrange(incident, incident.write(tmp_path / str(seed)))
        assert named(tmp_path / str(seed)) == truth_of_few_steps(incident, tmp_path / str(seed)), (
            seed
        )


@pytest.mark.parametrize("kind", KINDS)
def test_a_kernel_log_in_another_zone_convicts_no_bystander(tmp_path, kind):
    for seed in range(4):
        incident = Incident(seed, (kind,))
        kernel_logs_in_another_zone(incident, incident.write(tmp_path / str(seed)))
        outcome, hosts = named(tmp_path / str(seed))
        if kind in ("nic_fatal", "port_down", "time_limit"):  # only a kernel log tells these apart
            assert outcome != "attributed", seed
            assert hosts >= incident.culprits, seed
        else:
            assert (outcome, hosts) == truth(incident), seed


@pytest.mark.parametrize(
    ("at_s", "steps", "is_timely"),
    [
        (FAULT_AT_S, True, True),
        (FAULT_AT_S, False, True),
        (FAULT_AT_S + 300, True, False),
        (FAULT_AT_S - 120, False, False),
    ],
)
def test_the_only_record_is_a_lead_if_its_date_has_no_zone(tmp_path, at_s, steps, is_timely):
    incident = Incident(0, ())
    host, incident.dmesg = incident.hosts[1], "syslog"
    incident.kernel = {each: [] for each in incident.hosts}
    for lines in incident.text.values():
        lines[:] = [line for line in lines if "retried" not in line]
    incident.kernel[host] = [(at_s, "NVRM: GPU has fallen off the bus.")]
    incident.write(tmp_path)
    if not steps:
        no_rank_logs_steps(incident, tmp_path)
    verdict = analyze(tmp_path).verdict
    assert shown(verdict) == ("lead", (host,))
    assert ("and not older" in verdict.leads[0].why) == is_timely


def test_a_last_exception_that_nothing_confirms_is_only_a_lead(tmp_path):
    for rank, last in enumerate(("ready", "OSError: [Errno 5] a read that it retried")):
        (tmp_path / f"h{rank}").mkdir()
        (tmp_path / f"h{rank}/rank{rank}.log").write_text(last)
    assert shown(analyze(tmp_path).verdict) == ("lead", ("h1",))


def test_two_broken_nics_do_not_convict_the_peer_that_they_share(tmp_path):
    incident = Incident(50579, ("nic_fatal", "port_down"))
    assert named(incident.write(tmp_path)) == truth(incident)


def test_a_log_cut_at_a_caught_exception_is_no_exception_to_a_shared_one(tmp_path):
    incident = Incident(50437, ("same_exception",))
    del incident.text[3][9:]
    assert "retried" in incident.text[3][-1]
    assert named(incident.write(tmp_path)) == truth(incident)


def test_a_shared_exception_that_is_cut_short_is_still_shared(tmp_path):
    incident = Incident(60229, ("same_exception",))
    path = incident.path(incident.write(tmp_path), 6)
    path.write_text(path.read_text().partition("_batch_size")[0])
    assert named(tmp_path) == truth(incident)


def test_a_swapped_drive_convicts_nobody(tmp_path):
    incident = Incident(0, ("time_limit",))
    pulled = "pcieport 0000:16:01.0: pciehp: Slot(3): Link Down"
    incident.dmesg, incident.kernel[incident.hosts[1]] = "syslog", [(FAULT_AT_S, pulled)]
    assert named(incident.write(tmp_path)) == truth(incident)


def test_a_rank_that_raises_and_then_has_to_be_stopped_is_named(tmp_path):
    incident = Incident(1, ("hang",))
    rank = min(incident.stopped)
    at = next(n for n, line in enumerate(incident.text[rank]) if "dump signal" in line)
    incident.text[rank][at] = f"[rank{rank}]: KeyError: 'labels'"
    verdict = analyze(incident.write(tmp_path)).verdict
    assert (verdict.ranks, verdict.findings[0].rule) == ((rank,), "own_exception")


def test_steps_that_are_stamped_in_another_zone_hide_no_error(tmp_path):
    incident = Incident(0, ("hang",))
    ahead = Incident(0, ("hang",), hours_earlier=-8)
    for rank, lines in incident.text.items():
        pairs = zip(lines, ahead.text[rank], strict=True)
        lines[:] = [later if " done" in line else line for line, later in pairs]
    assert named(incident.write(tmp_path)) == truth(incident)


def test_folders_that_cannot_be_hosts_name_none(tmp_path):
    for rank in range(2):
        for kind in ("out", "err"):
            (tmp_path / kind).mkdir(exist_ok=True)
            (tmp_path / kind / f"rank{rank}.log").write_text("ready")
    (tmp_path / "err/rank1.log").write_text("KeyError: 'labels'")
    verdict = analyze(tmp_path).verdict
    assert (verdict.hosts, verdict.ranks) == ((), (1,))


def test_what_is_not_read_is_listed_with_the_cure(tmp_path):
    incident = Incident(0, ("silent",))
    path = incident.path(incident.write(tmp_path), bystander(incident))
    path.write_text(path.read_text(), "utf-16")
    (tmp_path / ".cache").mkdir()
    reasons = [each.why for each in analyze(tmp_path).skipped]
    assert reasons == ["it is a hidden folder: rename it", "it is UTF-16 text: save it as UTF-8"]


@pytest.mark.parametrize(("up", "ended"), [("5e:00.0 mlx5_3", True), ("3c:00.0 mlx5_1", False)])
def test_a_port_that_a_rank_saw_go_down_is_back_if_the_kernel_says_so(tmp_path, up, ended):
    incident = Incident(0, ("exception",))
    rank = bystander(incident)
    incident.dmesg = "syslog"
    incident.text[rank].append("NCCL WARN NET/IB : mlx5_3:1 Got async event : port error")
    incident.kernel[incident.host(rank)] = [
        (FAULT_AT_S, "mlx5_core 0000:5e:00.0 mlx5_3: Port: 1 Link DOWN"),
        (FAULT_AT_S + 1, f"mlx5_core 0000:{up}: Port: 1 Link ACTIVE"),
    ]
    assert (incident.host(rank) not in named(incident.write(tmp_path))[1]) == ended


def test_kernel_logs_alone_name_the_host_and_no_rank(tmp_path):
    for host, xid in (("h1", 63), ("h2", 79)):
        (tmp_path / host).mkdir()
        (tmp_path / host / "dmesg").write_text(f"[5.000000] NVRM: Xid (PCI:0000:17:00): {xid}, x\n")
    verdict = analyze(tmp_path).verdict
    assert (verdict.hosts, verdict.ranks) == (("h2",), ())


def test_the_verdict_is_the_rules_own_and_cites_the_line(tmp_path):
    incident = Incident(0, ("xid_crash",))
    report = analyze(incident.write(tmp_path))
    assert attribute(bundle.decode(bundle.encode(report.bundle))) == report.verdict
    path, number, text = report.verdict.findings[0].chain[0].text.split(":", 2)
    assert (tmp_path / path).read_text().splitlines()[int(number) - 1] == text.strip()


def test_answer_keys_and_pipes_are_never_opened(tmp_path):
    incident = Incident(0, ("silent",))
    folder = incident.write(tmp_path) / "logs" / incident.host(bystander(incident))
    for name in ("expect.json", "fault_injection.log"):
        (folder / name).write_text("RuntimeError: CUDA error: uncorrectable ECC error encountered")
    os.mkfifo(folder / "pipe.log")
    (folder / "loop").symlink_to(tmp_path)
    report = analyze(tmp_path)
    assert set(report.verdict.hosts) == incident.culprits
    assert [Path(each.path).name for each in report.skipped] == ["loop", "pipe.log"]


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"dp": 99}, "do not hold"),
        ({"order": "tp-tp"}, "`order`"),
        ({"ranks_per_host": 0}, "ranks_per_host"),
        ({"hosts": ["a", "a"]}, "twice"),
    ],
)
def test_a_bad_job_file_is_refused_with_its_cause(tmp_path, change, cause):
    path = Incident(0, ("silent",)).write(tmp_path) / "job.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | change))
    result = CliRunner().invoke(main, ["analyze", str(tmp_path)])
    assert result.exit_code == 1
    assert "job.json" in result.stderr
    assert cause in result.stderr


def test_a_folder_with_nothing_readable_says_why(tmp_path):
    (tmp_path / "rank0.log").touch()
    result = CliRunner().invoke(main, ["analyze", str(tmp_path), "--json"])
    assert result.exit_code == 1
    assert "rank0.log: it is empty" in result.stderr


@pytest.mark.parametrize("seed", range(40))
def test_scrambled_logs_still_get_a_verdict(tmp_path, seed):
    rng = random.Random(seed)
    incident = Incident(seed, (rng.choice(KINDS),))
    paths = sorted(incident.write(tmp_path, job_file=seed % 2 == 0).glob("logs/*/*"))
    lines = [line for path in paths for line in path.read_bytes().splitlines(keepends=True)]
    for path in rng.sample(paths, len(paths) // 2):
        data = bytearray(b"".join(rng.sample(lines, 60)))
        for _ in range(60):
            at = rng.randrange(len(data))
            data[at : at + 1] = rng.choice((b"", b"0", b"-1", b"9" * 30, b"[", rng.randbytes(1)))
        path.write_bytes(data)
    result = CliRunner().invoke(main, ["analyze", str(tmp_path), "--json"], catch_exceptions=False)
    assert json.loads(result.stdout)["outcome"] in ("attributed", "ambiguous", "unattributed")


@pytest.mark.parametrize("collect", COLLECTED)
@pytest.mark.parametrize("kind", KINDS)
def test_logs_as_people_collect_them(tmp_path, collect, kind):
    incident = Incident(KINDS.index(kind), (kind,))
    collect(incident, incident.write(tmp_path))
    assert named(tmp_path) == truth(incident)


def test_an_old_record_gives_no_candidates_in_a_job_that_ran_out_of_time(tmp_path):
    incident = Incident(740026, ("time_limit",))
    kernel_logs_in_another_zone(incident, incident.write(tmp_path))
    assert named(tmp_path) == ("unattributed", set())
