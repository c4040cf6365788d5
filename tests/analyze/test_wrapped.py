"""However a job's output was collected, it gives the same answer."""

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.collected import HOSTS
from tests.analyze.test_collected import saved, shown
from tests.analyze.wrapped import COLLECTORS, KERNELS, NAMES_HOSTS, STORIES, terse


def expected(place):
    return ("unattributed", ()) if place is None else ("attributed", (HOSTS[place],))


# These keep each host's output in a file of its own, which may have been cut if it just stops.
APART = ("cri", "submitit", "beside_other_output", "docker_json", "slurm_by_host")


@pytest.mark.parametrize("collector", COLLECTORS)
def test_every_story_names_its_host(tmp_path, collector):
    for name, story in STORIES.items():
        *parts, place = story()
        verdict = analyze(saved(tmp_path / name, COLLECTORS[collector](*parts))).verdict
        outcome, hosts = expected(place)
        is_silent = place is not None and not parts[1][place]
        if is_silent and collector in APART:
            assert shown(verdict) == ("lead", hosts), name
        else:
            assert (verdict.outcome, verdict.hosts) == (outcome, hosts), name


@pytest.mark.parametrize("collector", NAMES_HOSTS)
def test_the_collector_alone_can_name_the_host(tmp_path, collector):
    for name in ("an_ecc_error", "a_killed_rank", "peers_are_reset", "everybody_times_out"):
        *parts, place = STORIES[name]()
        verdict = analyze(saved(tmp_path / name, collector(*map(terse, parts)))).verdict
        assert (verdict.outcome, verdict.hosts) == expected(place), name


@pytest.mark.parametrize("collector", NAMES_HOSTS)
def test_kernel_logs_may_come_through_it_too(tmp_path, collector):
    for name, (output, *parts, place) in KERNELS.items():
        kernels = {f"dmesg/{path}": lines for path, lines in collector(*parts).items()}
        verdict = analyze(saved(tmp_path / name, output | kernels)).verdict
        if name in ("a_gpu_falls_off", "an_old_xid_elsewhere"):  # their dates name no zone
            assert shown(verdict) == ("lead", (HOSTS[place],))
            assert "and not older" in verdict.leads[0].why
        else:
            assert (verdict.outcome, verdict.hosts) == expected(place), name
