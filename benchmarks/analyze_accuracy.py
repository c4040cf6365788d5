"""How often `analyze` is right on generated incidents.

    python -m benchmarks.analyze_accuracy [--runs 1020] [--first-seed 150000]

An answer is exact, has the culprits as its first leads, has them further down, or lacks one. It is
false if it names an innocent, claims a fault on a sound host, or is ambiguous and lacks a culprit.
"""

import os
import random
import shutil
import tempfile
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import click

from firstfault.analyze.report import analyze
from firstfault.attribution.verdict import HostLead
from tests.analyze import outright
from tests.analyze.arrangements import ARRANGEMENTS, COLLECTED, OBSCURING
from tests.analyze.incidents import KINDS, ONE_HOST, Incident
from tests.analyze.traces import STEPS, Run, Shape, program

ARRANGED = {
    arrange.__name__.replace("_", " "): arrange for arrange in COLLECTED + ARRANGEMENTS + OBSCURING
}
LOGS = ("one fault", "no job file", "a bystander's log lost or cut", "two faults", *ARRANGED)
DUMPS = ("a hung rank", "a GPU dead in a collective", "a GPU dead in a send or receive")


def judge(case: str, seed: int) -> str:
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        if case in outright.KINDS:
            outright.KINDS[case](job := outright.Job(seed))
            verdict = analyze(job.write(folder)).verdict
            result = outright.score(job, verdict)
            if result in ("right", "innocent", "overclaimed"):
                return "exact" if result == "right" else result
            return inexact(verdict.outcome, verdict.hosts, verdict.leads, job.culprits)
        write = write_logs if case in LOGS else write_dumps
        outcome, culprits = write(case, seed, folder)
        verdict = analyze(folder).verdict
    named = set(verdict.hosts if case in LOGS else map(str, verdict.ranks))
    if (verdict.outcome, named) == (outcome, culprits):
        return "exact"
    if verdict.outcome == "attributed" and named - culprits:
        return "innocent"
    listed = verdict.hosts if case in LOGS else tuple(map(str, verdict.ranks))
    return inexact(verdict.outcome, listed, verdict.leads, culprits)


def inexact(
    outcome: str, named: Sequence[str], leads: Sequence[HostLead], culprits: set[str]
) -> str:
    if outcome == "ambiguous" and not culprits <= set(named):
        return "false list"
    in_order = list(dict.fromkeys((*named, *(lead.host for lead in leads))))
    if not culprits:
        return "no culprit, and ambiguous"
    if set(in_order[: len(culprits)]) == culprits:
        return "first lead"
    return "later lead" if culprits <= set(in_order) else "missed"


def write_logs(case: str, seed: int, folder: Path) -> tuple[str, set[str]]:
    rng = random.Random(seed)
    kinds = (KINDS[seed % len(KINDS)],)
    if case == "two faults":
        kinds = tuple(rng.sample([kind for kind in ONE_HOST if kind != "unreachable"], 2))
    incident = Incident(seed, kinds)
    incident.write(folder, job_file=case != "no job file")
    if case in ARRANGED:
        ARRANGED[case](incident, folder)
    if "lost" in case:
        bystanders = [r for r in incident.text if incident.host(r) not in incident.culprits]
        path, loss = incident.path(folder, rng.choice(bystanders)), rng.randrange(4)
        text = path.read_bytes()
        path.write_bytes(text[: rng.randrange(len(text)) if loss == 0 else 0])
        if loss == 2:
            path.unlink()
        elif loss == 3:
            shutil.rmtree(path.parent)
    return incident.outcome, incident.culprits


def write_dumps(case: str, seed: int, folder: Path) -> tuple[str, set[str]]:
    rng = random.Random(seed)
    sizes = rng.choice((1, 2, 4)), rng.choice((2, 4)), rng.choice((2, 3, 4))
    shape = Shape(*sizes, rng.choice(("tp-pp-dp", "tp-dp-pp")))
    rank = rng.randrange(shape.ranks)
    calls = program(shape, shape.group(rank, "pp").index(rank))
    fourth_step = range(3 * len(calls) // STEPS, 4 * len(calls) // STEPS)
    if "dead" in case:
        fitting = [at for at in fourth_step if (calls[at][0] == "pp") == ("send" in case)]
        run = Run(shape, dead={rank: rng.choice(fitting)})
    else:
        run = Run(shape, hung={rank: rng.choice(fourth_step)})
    run.write(folder, seed=seed, max_ahead=12, keep=rng.choice((0, 20)), as_json=seed % 2 == 0)
    return "attributed", {str(rank)}


@click.command()
@click.option("--runs", default=1020)
@click.option("--first-seed", default=150_000, help="Lower seeds were used in development.")
def main(runs: int, first_seed: int) -> None:
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for case in (*LOGS, *DUMPS, *outright.KINDS):
            seeds = range(first_seed, first_seed + runs)
            results = list(pool.map(partial(judge, case), seeds, chunksize=20))
            innocent = [s for s, result in zip(seeds, results, strict=True) if result == "innocent"]
            print(f"{case:<42}{dict(Counter(results))} {innocent or ''}", flush=True)


if __name__ == "__main__":
    main()
