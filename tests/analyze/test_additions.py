"""Other jobs' lines, earlier starts, stamps and names: no answer gains a host or loses one."""

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.additions import ADDITIONS, INCIDENTS, nothing, with_addition


@pytest.mark.parametrize("kind", INCIDENTS)
def test_no_addition_convicts_a_sound_host_or_loses_a_culprit(tmp_path, kind):
    first = list(INCIDENTS).index(kind)
    for seed in range(first, first + 3):
        plain = with_addition(kind, nothing, seed)
        before = analyze(plain.write(tmp_path / f"{seed}")).verdict
        for name, add in ADDITIONS.items():
            job = with_addition(kind, add, seed)
            verdict = analyze(job.write(tmp_path / f"{seed}-{name}")).verdict
            case = name, seed, verdict.summary
            assert verdict.outcome != "attributed" or set(verdict.hosts) <= job.culprits, case
            assert verdict.claim != "fault" or job.is_broken, case
            assert verdict.outcome != "ambiguous" or job.culprits <= set(verdict.hosts), case
            if plain.culprits <= {*before.hosts, *(each.host for each in before.leads)}:
                assert job.culprits <= {*verdict.hosts, *(x.host for x in verdict.leads)}, case
