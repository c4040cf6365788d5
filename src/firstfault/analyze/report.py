"""The whole analysis: its verdict, and an account of what was read."""

import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from firstfault.analyze.judge import doubts, evidence, outright
from firstfault.analyze.place import listings, names, other_runs, relays, zones
from firstfault.analyze.place.identities import Identities
from firstfault.analyze.place.layout import UNNAMED
from firstfault.analyze.read import jobfile
from firstfault.analyze.read.collect import JOB_FILE, Collected, Skipped, collect
from firstfault.attribution import postmortem, rules
from firstfault.attribution.bundle import Bundle
from firstfault.attribution.case import name_hosts, name_ranks
from firstfault.attribution.verdict import Finding, Link, Verdict

MAX_REASONS_SHOWN = 5

_ON_UNNAMED = re.compile(rf" on (?:(?:, )?{UNNAMED}(?:rank|task) \d+)+(?: and [\d,]+ more hosts)?")
_BLOCK = re.compile(r" \(block \d+\)")
# Failures that only collected files can show, in words that fit them better than the rules' own.
_SUMMARIES = {
    "node_failure": "{host} was reported lost by the job's scheduler or launcher",
    "gid_changed": "{host} changed its RDMA address, and every failed path leads to or from it",
    "odd_network": "{host} fell back to sockets, while its peers chose a faster network",
    "launch_failed": "the launcher could not start the job on {host}",
    "ssh_failed": "the launcher could not reach {host} to start the job",
    "start_failed": "the job's container or command did not start on {host}",
    "evicted": "{host} was evicted from its node",
    "no_nvlink_fabric": "{ranks} on {host} could not use the NVLink fabric",
    "version_mismatch": "{host} runs another version of NCCL than most hosts",
    "ras_missing": "NCCL's RAS got no answer from a process on {host}",
    "roll_call": "{ranks} on {host} never arrived where the other ranks waited",
    "no_driver": "{ranks} on {host} could not use the GPU's driver",
    "result_changed": "{ranks} on {host} repeated a step on the same GPU, and got another result",
    "result_refuted": "another GPU did not confirm a result that {host} had got twice",
    "segfault": "{ranks} on {host} crashed with a segmentation fault",
}
_OF_A_CHECK = {
    "roll_call": "some ranks never arrived where the others waited",
    "result_repeated": "a result is in doubt, and resuming on other GPUs would check it",
    "result_refuted": "the GPU of an earlier run was wrong, and not the one that says so",
    "result_confirmed": "two GPUs agree on a result, so look at the data and the code",
}
_Named = TypeVar("_Named", Verdict, Finding)


class NoEvidence(ValueError):
    """Files or folders with nothing to analyze."""


@dataclass(frozen=True)
class Report:
    verdict: Verdict
    bundle: Bundle
    logs: int
    lines: int
    dumps: int
    skipped: list[Skipped]
    ranks_without_files: list[int]
    notes: list[str]  # what the reader should know of how the files were taken


def analyze(*sources: Path, job_file: Path | None = None, patterns: Sequence[str] = ()) -> Report:
    """Raises NoEvidence or jobfile.BadJobFile. `patterns` holds a site's pattern files' text."""
    job_file = job_file or _find_job_file(sources)
    described = jobfile.read(job_file) if job_file else None
    collected = collect(sources, patterns)
    if not collected.logs and not collected.dumps:
        reasons = [f"{each.path}: {each.why}" for each in collected.skipped[:MAX_REASONS_SHOWN]]
        where = ", ".join(map(str, sources[:MAX_REASONS_SHOWN]))
        raise NoEvidence("; ".join([f"{where} holds no log or dump that can be read", *reasons]))
    listed = described.hosts if described else ()
    relays.unlabel(collected.logs, listed)
    names.reread_paths(collected.logs, listed)
    zones.restamp(collected.logs)
    suspects = outright.rerun_suspects(collected.logs)
    other_runs.keep_one_run(collected)
    unplaced = listings.sift(collected, described)
    identities = Identities(collected, described)
    found = evidence.assemble(collected, identities, suspects, unplaced)
    bundle = found.bundle
    verdict, rejections = _judge(bundle)
    verdict = doubts.weakened(_reworded(verdict, bundle), found, identities)
    placed = {p.rank for event in bundle.events if event.snapshot for p in event.snapshot.positions}
    notes = (
        [f"{job_file} is not used: {identities.contradiction}"] if identities.contradiction else []
    )
    return Report(
        verdict=_only_what_is_known(verdict, identities.layout.ranks),
        bundle=bundle,
        logs=len(collected.logs),
        lines=sum(log.lines for log in collected.logs),
        dumps=len(collected.dumps),
        skipped=collected.skipped,
        ranks_without_files=[rank for rank in range(identities.layout.ranks) if rank not in placed],
        notes=notes + rejections + _notes(collected, found),
    )


def _judge(bundle: Bundle) -> tuple[Verdict, list[str]]:
    """The verdict, and a note for each claim that the verifier kept out of it."""
    case = rules.examine(bundle)
    earlier_leads = len(case.leads)
    verdict = rules.conclude(case)
    for weaker in (postmortem.unproven_record, postmortem.no_root):
        if verdict is None:
            case.drafts.clear()
            case.take(weaker(case))
            verdict = rules.conclude(case)
    if verdict is None:
        raise RuntimeError("the rules gave no verdict on final evidence")
    rejected = case.leads[earlier_leads:]
    return verdict, [f"{name_hosts(x.hosts)} is not named: {x.because}" for x in rejected]


def _find_job_file(sources: Sequence[Path]) -> Path | None:
    possible = (source / JOB_FILE if source.is_dir() else source for source in sources)
    return next((path for path in possible if path.name == JOB_FILE and path.exists()), None)


def _notes(collected: Collected, found: evidence.Evidence) -> list[str]:
    stories = found.stories
    notes = [
        f"{log.path} holds an earlier run, up to line {log.earlier_runs_end:,}, which is not judged"
        for log in collected.logs
        if log.earlier_runs_end
    ]
    notes += (f"{log.path} {log.remark}" for log in collected.logs if log.remark)
    stops = (x for lines in stories.launcher.values() for x in lines if x.text("reason"))
    if stop := next(stops, None):
        notes.append(f"the scheduler ended the job: {stop.quoted}")
    notes += (f"{r.host} logged this, which convicts nobody: {r.line.quoted}" for r in found.noted)
    checks = {x.kind: x for x in stories.statements if x.kind in _OF_A_CHECK}
    notes += (f"{_OF_A_CHECK[kind]}: {line.quoted}" for kind, line in checks.items())
    causes = {
        x.log.path: x for x in reversed(stories.unplaced) if x.role in ("hardware", "software")
    }
    return notes + [f"no file says which host wrote {x.quoted}" for _, x in sorted(causes.items())]


def _reworded(verdict: Verdict, bundle: Bundle) -> Verdict:
    kinds = {event.id: event.kind for event in bundle.events if event.fault}
    summary, findings = verdict.summary, []
    for finding in verdict.findings:
        cited = finding.proof.events[0] if finding.proof and finding.proof.events else ""
        if words := _SUMMARIES.get(kinds.get(cited, "")):
            ranks = name_ranks(finding.ranks) if finding.ranks else "a rank"
            words = words.format(host=finding.hosts[0], ranks=ranks)
            summary = summary.replace(finding.summary, words)
        findings.append(replace(finding, summary=words or finding.summary))
    return replace(verdict, summary=summary, findings=tuple(findings))


def _only_what_is_known(verdict: Verdict, job_ranks: int) -> Verdict:
    """The rules need a host for every rank and ranks on every host. Stand-ins name nobody."""

    def text(sentence: str) -> str:
        return _BLOCK.sub("", _ON_UNNAMED.sub("", sentence))

    def hosts(given: Iterable[str]) -> tuple[str, ...]:
        return tuple(dict.fromkeys(text(name) for name in given if not name.startswith(UNNAMED)))

    def link(each: Link) -> Link:
        return replace(
            each,
            host="".join(hosts([each.host])),
            on_host="".join(hosts([each.on_host or ""])) or None,
            text=each.text if each.kind == "record" else text(each.text),
        )

    def known(whole: _Named) -> _Named:
        named, ranks = hosts(whole.hosts), tuple(r for r in whole.ranks if r < job_ranks)
        outcome = whole.outcome if named or ranks else "unattributed"
        claim = None if outcome == "unattributed" else whole.claim
        summary = text(whole.summary)
        return replace(
            whole, outcome=outcome, hosts=named, ranks=ranks, summary=summary, claim=claim
        )

    leads = (replace(each, host=text(each.host)) for each in verdict.leads)
    return replace(
        known(verdict),
        leads=tuple({x.host: x for x in leads}.values()),
        findings=tuple(
            replace(known(f), chain=tuple(map(link, f.chain)), leads=hosts(f.leads))
            for f in verdict.findings
        ),
        cleared=tuple(
            replace(each, host=text(each.host), because=text(each.because))
            for each in verdict.cleared
            if not each.host.startswith(UNNAMED)
        ),
    )
