"""The job in a coordinator's configuration, which begins only if the ledger holds none."""

import structlog

from firstfault.config.cluster import Config
from firstfault.config.loading import ConfigError
from firstfault.job.spec import Job

_log = structlog.get_logger()


def first_job(config: Config, has_a_past: bool) -> Job | None:
    """The topology is the scheduler's file, and a change to it must not stop a restart.

    A job that has begun keeps its switches in the ledger.
    """
    try:
        return config.job_spec()
    except ConfigError as error:
        if not has_a_past:
            raise
        _log.warning("a job that begins from this file will name no switch", why=str(error))
        return config.job_spec(switches=False)
