"""Sound hosts that print something alarming. Each incident joins those of `collected`."""

from tests.analyze.collected import (
    BOOT,
    cancelled,
    incident,
    nccl,
    raised,
    started,
    steps,
    timed_out,
    torchrun,
    under,
    xid,
)
from tests.analyze.wrapped import ECC, HOSTS, dies, each_host, job, srun, waited

TOLD_TO_STOP = [
    "W0504 09:00:45.1 6 api.py:704] Received 15 death signal, shutting down workers",
    *raised("torch.distributed.elastic.multiprocessing.api.SignalException: got signal: 15"),
]


def by_host(parts):
    return each_host(*parts[:2], lambda at: f"{HOSTS[at]}/train.log")


def beside(ending):
    """The third host raises, and the second prints this after its ranks have timed out."""

    def others(at):
        return timed_out(2 * at, 2 * at + 1) + ending * (at == 1) + torchrun(at, 0, -6)

    return by_host(job(2, dies("KeyError: 1"), others)), "dune-12"


@incident
def a_daemon_raises_while_all_time_out():
    log = under("May  4 09:00:44 dune-8 cloud-init[811]: ", raised("KeyError: 'x'"))
    return by_host(job(None, [])) | {"dune-8/syslog": log}, None


@incident
def the_controller_loses_another_jobs_host():
    log = ["[2026-05-04T09:00:50.200] Killing JobId=58 on failed node dune-77"]
    return srun(*job(2, dies("KeyError: 3"))[:2]) | {"slurmctld.log": log}, "dune-12"


@incident
def a_kernel_log_of_a_host_outside_the_job():
    kernels = {"dmesg/dune-77.txt": [BOOT, xid()], "dmesg/dune-3.txt": [BOOT]}
    return srun(*job(2, dies("KeyError: 3"))[:2]) | kernels, "dune-12"


@incident
def a_victims_script_times_out():
    def others(at):
        return dies("TimeoutError: the checkpoint's barrier", at) if at == 0 else waited(at)

    return by_host(job(2, dies(ECC), others)), "dune-12"


@incident
def a_victims_context_is_destroyed():
    return beside([nccl(1, 0, "alloc.h:125 NCCL WARN Cuda failure 'context is destroyed'")])


@incident
def a_traceback_shows_source_that_names_a_fault():
    return beside([f'│ ❱ 9 │ raise RuntimeError("{ECC}") │', f'    if "{ECC}" in str(error):'])


@incident
def a_health_check_says_what_it_looks_for():
    return beside(["Checking for 'GPU has fallen off the bus': OK", "patterns=['GPU is lost.']"])


@incident
def every_pod_is_deleted():
    late = raised("RuntimeError: DataLoader worker (pid(s) 99) exited unexpectedly", 3)
    return by_host(job(None, [], lambda at: TOLD_TO_STOP + late * (at == 1))), None


@incident
def one_pod_is_evicted():
    return by_host(job(2, TOLD_TO_STOP)), "dune-12"


@incident
def a_rank_prints_a_failed_import_and_then_starts():
    caught = raised("ImportError: cannot import name 'flash'", 2)
    before = [caught * (at == 1) + started(places=[at]) + steps() * (at == 0) for at in range(4)]
    after = [[cancelled()], [], dies("KeyError: 2"), []]
    return by_host((before, after)), "dune-12"


@incident
def a_rank_warns_of_an_allocation_that_it_retries():
    warning = ["[rank2]: WARNING | trainer | Ran out of memory: CUDA out of memory. Skipping"]
    after = [[], warning, dies("KeyError: 1"), [cancelled()]]
    return srun(job(None, [])[0], after), "dune-12"


@incident
def a_configuration_and_a_counter_name_faults():
    return beside([f"  retry_on ...... ['{ECC}']", "uncorrectable NVLink error count=0"])
