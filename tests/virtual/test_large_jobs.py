"""What only a job of many hosts shows."""

from tests.virtual.scenes import fault, outcome_of, scene


def test_nobody_gives_up_on_a_root_while_many_reports_are_on_their_way():
    scenario = scene(
        fault("telemetry_lag", "h0..h199", lag_s=30.0, at_s=0.5),
        fault("gpu_hang", "h5", at_s=2.0),
        job={"tp": 1, "pp": 2, "dp": 102, "ranks_per_host": 1, "spares": 2, "coordinators": 1},
        timing={"step_s": 1.0, "collective_timeout_s": 3.0},
        duration_s=60,
        expect={"plans": [1, 1], "full_restarts": [0, 0]},
    )
    outcome = outcome_of(scenario)
    assert outcome.violations == []
    assert [verdict.hosts for verdict in outcome.verdicts] == [["h5"]]


def test_a_rank_that_is_killed_as_all_others_raise_is_named_and_one_restart_answers_both():
    scenario = scene(
        fault("common_cause", "all", mode="raise", at_s=3.0),
        fault("rank_crash", "h99", at_s=3.98),
        job={"tp": 2, "pp": 2, "dp": 66, "ranks_per_host": 2, "spares": 2, "coordinators": 1},
        timing={"step_s": 2.0, "resync_s": 2.0, "collective_timeout_s": 60.0},
        duration_s=14,
        expect={"plans": [1, 1], "full_restarts": [1, 1], "final_replicas": 66},
    )
    outcome = outcome_of(scenario)
    assert outcome.violations == []
    assert [verdict.hosts for verdict in outcome.verdicts] == [[], ["h99"]]
