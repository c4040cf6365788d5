"""The job's geometry, worked out from its documented layouts."""

from typing import Any

Job = dict[str, Any]


def replica_of(job: Job, rank: int) -> int:
    group = rank // job["tp"]
    return group // job["pp"] if job["layout"] == "replica_major" else group % job["dp"]


def replicas_at(job: Job, place: int) -> set[int]:
    first = place * job["ranks_per_host"]
    return {replica_of(job, rank) for rank in range(first, first + job["ranks_per_host"])}
