"""A stop excuses a sit-out only until its replica has been let in again."""

from dataclasses import replace

from firstfault import records
from firstfault.sim.checker.run import Run
from firstfault.sim.checker.stops import needless_sit_outs
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, scene


def test_a_replica_that_sits_out_again_before_it_has_trained_is_seen():
    timing = {"step_s": 10.0, "collective_timeout_s": 600.0}
    scenario = scene(fault("host_freeze", "h3", at_s=4, for_s=20), timing=timing, duration_s=70)
    ran = Run(scenario, run(scenario))
    assert not needless_sit_outs(ran)
    out, back = (
        next(made for made in ran.decisions if isinstance(made.record, kind))
        for kind in (records.SitOut, records.Admit)
    )
    ran.decisions.append(again := replace(out, at_s=back.at_s + 1))
    assert needless_sit_outs(ran) == [(again, *out.record.replicas)]
