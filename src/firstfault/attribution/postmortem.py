"""The rules for evidence that was collected after the job died."""

from firstfault.attribution import collectives, records, stalls
from firstfault.attribution.case import Rule

RULES: tuple[Rule, ...] = (
    records.fatal_record,
    records.own_exception,
    stalls.port_down,
    stalls.hang,
    collectives.mismatch,
    collectives.stuck_in_operation,
    collectives.wait_cycle,
    collectives.no_root,
)
