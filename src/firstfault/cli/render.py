"""Verdicts and plans as plain lines for a terminal.

Much of a verdict quotes logs, which anyone on a host can write to. Everything here returns
text with no control characters, so a log line cannot move the cursor or forge another line.
"""

from collections.abc import Iterable, Mapping

from firstfault.attribution.verdict import Finding, Link, Verdict, common_claim
from firstfault.job import hostlist
from firstfault.report.words import MAX_LEADS, claim_line, count, lead_lines, may_return

MAX_FINDINGS = 3  # shown unless the whole verdict is asked for
MAX_WAITS = 3
MAX_LINE_LENGTH = 240


def inert(text: str) -> str:
    """`text` on one line, with escapes and direction overrides spelled out."""
    if text.isprintable():
        return text
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)


def clip(text: str, length: int = MAX_LINE_LENGTH) -> str:
    return text if len(text) <= length else text[: length - 3] + "..."


def hosts(names: Iterable[str]) -> str:
    return inert(hostlist.brief(names)) or "none"


def by_kind(counts: Mapping[str, int]) -> str:
    ranked = sorted(counts.items(), key=lambda item: (-item[1], item[0]))
    return inert(", ".join(f"{number:,} {kind}" for kind, number in ranked))


def headline(verdict: Verdict, length: int | None = None) -> str:
    """It ends with the claim, which is kept if the rest is cut to `length`."""
    named = f" {hosts(verdict.hosts)}" if verdict.hosts else ""
    text, claim = (
        f"{verdict.outcome}{named}: {inert(verdict.summary)}",
        common_claim(verdict.findings),
    )
    end = f" [{claim}]" if claim and verdict.hosts else ""
    return (clip(text, length - len(end)) if length else text) + end


def verdict_lines(
    verdict: Verdict, *, full: bool = False, shown: str = "", is_settled: bool = False
) -> list[str]:
    """The verdict, its chain and the cleared suspects, in about ten lines unless `full`.

    `shown` is its claim in words, if more is known by now than the verdict itself shows.
    `is_settled` says that a provisional verdict is so no longer.
    """
    label = "Verdict: "
    lines = [label + headline(verdict, None if full else MAX_LINE_LENGTH - len(label))]
    if shown := shown or claim_line(verdict):
        lines.append(f"  {'claim':<8} {shown}")
    if verdict.provisional and not is_settled:
        lines.append(f"Provisional: {may_return(verdict)}")
    if verdict.refines is not None:
        lines.append(f"  refines incident {verdict.refines}")
    lines += lead_lines(verdict.leads, len(verdict.leads) if full else MAX_LEADS)
    findings = verdict.findings if full else verdict.findings[:MAX_FINDINGS]
    for finding in findings:
        several = f": {finding.summary}" if len(verdict.findings) > 1 else ""
        lines.append(f"Evidence (rule {finding.rule}){several}")
        lines.extend(_finding_lines(finding, full))
    if hidden := len(verdict.findings) - len(findings):
        lines.append(f"... and {count(hidden, 'more finding')}")
    if verdict.cleared:
        lines.append("Not to blame")
    for cleared in verdict.cleared:
        suspected_as = cleared.suspected_as.replace("_", " ")
        lines.append(f"  {cleared.host} ({suspected_as}): {cleared.because}")
    return [inert(line) if full else clip(inert(line)) for line in lines]


def _finding_lines(finding: Finding, full: bool) -> list[str]:
    lines = []
    waits = [link for link in finding.chain if link.kind == "waits"]
    skipped = [] if full or len(waits) <= MAX_WAITS + 1 else waits[MAX_WAITS - 1 : -1]
    for link in finding.chain:
        if link not in skipped:
            lines.append(_link_line(link))
        elif link is skipped[0]:
            lines.append(f"  {'waits':<8} ... {count(len(skipped), 'more link')} ...")
    if finding.check:
        lines.append(f"  {'check':<8} {finding.check}")
    return lines


def _link_line(link: Link) -> str:
    unnamed = link.host and link.kind != "symptoms" and link.host not in link.text
    where = f"{link.host}: " if unnamed else ""
    return f"  {link.kind:<8} {where}{link.text}"
