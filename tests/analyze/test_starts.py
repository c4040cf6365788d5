"""No rule takes a line of an earlier start for the last one's. All of it is model-labelled."""

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.additions import ECC, an_earlier_preemption, with_addition
from tests.analyze.collected import HOSTS
from tests.analyze.outright import LAYOUTS, score
from tests.analyze.test_innocents import BROKEN, at_hour, judged
from tests.analyze.wrapped import dies, waited


@pytest.mark.parametrize("seed", range(len(LAYOUTS)))
@pytest.mark.parametrize("kind", ["one_fabric_manager_is_down", "a_rank_is_killed_at_once"])
def test_an_earlier_order_to_stop_makes_no_teardown_of_the_last_failure(tmp_path, kind, seed):
    job = with_addition(kind, an_earlier_preemption, seed)
    assert score(job, analyze(job.write(tmp_path)).verdict) == "right"


@pytest.mark.parametrize("old", ["IndexError: 4", ECC])
def test_a_host_that_shows_only_the_first_of_two_runs_is_not_convicted(tmp_path, old):
    files = {
        f"{host}/train.log": at_hour(7, waited(at)) + waited(at) for at, host in enumerate(HOSTS)
    }
    files[f"{HOSTS[1]}/train.log"] = at_hour(7, dies(old, 1))
    files[f"{BROKEN}/train.log"] = at_hour(7, waited(2)) + dies("KeyError: 1")
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


@pytest.mark.parametrize("error", ["IndexError: 4", ECC])
def test_a_replacement_that_shows_only_the_second_is(tmp_path, error):
    files = {f"{x}/train.log": at_hour(7, waited(at)) + waited(at) for at, x in enumerate(HOSTS)}
    files[f"{BROKEN}/train.log"] = dies(error)
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))
