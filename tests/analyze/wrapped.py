"""What happened, crossed with how it was collected. All of it is model-labelled.

A story gives each host's output in two parts, before and after the fault, and the place of the host
at fault, or None. A collector turns those into files.
"""

import json
import re

from tests.analyze.collected import (
    BOOT,
    HOSTS,
    cancelled,
    nccl,
    raised,
    reset,
    started,
    steps,
    timed_out,
    torchrun,
    under,
    xid,
)

STORIES, COLLECTORS = {}, {}
ECC = "RuntimeError: CUDA error: uncorrectable ECC error encountered"


def story(make):
    STORIES[make.__name__] = make
    return make


def collector(make):
    COLLECTORS[make.__name__] = make
    return make


def trained(place):
    return started(places=[place]) + (steps() if place == 0 else [])


def waited(place):
    return timed_out(2 * place, 2 * place + 1) + torchrun(place, 0, -6)


def job(culprit, ending, others=waited, noise=()):
    """The second host is the one with the harmless noise, which follows the last step."""
    before = [trained(place) + list(noise) * (place == 1) for place in range(4)]
    return before, [ending if place == culprit else others(place) for place in range(4)], culprit


def dies(error, place=2):
    return raised(error, 2 * place + 1) + torchrun(place, 1, 1, at="09:00:50")


@story
def an_ecc_error():
    return job(2, dies(ECC))


@story
def an_exception():
    return job(2, dies("IndexError: list index out of range"))


@story
def a_killed_rank():
    return job(3, torchrun(3, 0, -9, at="09:00:50"))


@story
def a_hung_host():
    return job(2, [])


@story
def peers_are_reset():
    def others(place):
        return reset(2 * place) + torchrun(place, 0, 1, at="09:00:52")

    return job(2, dies("OSError: [Errno 5] Input/output error"), others)


@story
def the_same_error_everywhere():
    return job(None, [], lambda place: dies(f"ValueError: bad shard {place}", place))


@story
def everybody_times_out():
    return job(None, [])


@story
def a_loss_that_is_not_a_number_everywhere():
    def others(place):
        where = f"Rank {2 * place + 1}, node {HOSTS[place]}, device 1, iteration 505"
        return dies(f"RuntimeError: {where}: Unexpected result nan (message='found NaN')", place)

    return job(None, [], others)


@story
def every_host_fails_to_reach_one():
    def others(place):
        said = "NET/IB: Got completion from peer 10.9.0.3<4100> with status=12 opcode=0 len=0"
        line = nccl(place, 0, f"transport/net_ib.cc:2451 NCCL WARN {said} vendor err 129 (Recv)")
        return [f"[2026-05-04 09:01:10] {line}", *waited(place)]

    return job(2, waited(2), others)


def _outlived(heading, error, signed=True):
    return job(2, [], noise=[*heading, *raised(error, 2 if signed else None)])


@story
def a_hang_beside_a_thread_that_died():
    return _outlived(["Exception in thread Thread-7 (_upload):"], "OSError: [Errno 28] Full", False)


@story
def a_hang_beside_an_ignored_exception():
    heading = ["Exception ignored in: <function Shard.__del__ at 0x7f3a>"]
    return _outlived(heading, "AttributeError: 'NoneType' object has no attribute 'close'", False)


@story
def a_hang_beside_a_logging_error():
    return _outlived(["--- Logging error ---"], "TypeError: not all arguments converted", False)


@story
def a_hang_beside_a_retry():
    heading = ["[rank2]: 2026-05-04 09:00:41 WARNING storage: read failed, retrying"]
    return _outlived(heading, "botocore.exceptions.ReadTimeoutError: Read timeout on endpoint")


@story
def a_victim_raises_as_it_exits():
    def others(place):
        heading = ["Exception ignored in atexit callback: <function flush at 0x7f3a>"]
        late = [*heading, *raised("OSError: [Errno 39] Directory not empty: '/tmp/x'")]
        return timed_out(2 * place, 2 * place + 1) + late * (place == 1) + torchrun(place, 0, -6)

    return job(2, [], others)


@story
def a_victim_crashes_as_it_aborts():
    def others(place):
        return timed_out(2 * place, 2 * place + 1) + torchrun(place, 0, -11 if place == 1 else -6)

    return job(2, dies(ECC), others)


@story
def a_victim_wraps_its_error():
    def others(place):
        cause = f"[rank{2 * place}]: During handling of the above exception, another ..."
        wrapped = [cause, *raised("RuntimeError: could not save", 2 * place)] * (place == 0)
        return reset(2 * place) + wrapped + torchrun(place, 0, 1, at="09:00:52")

    return job(3, torchrun(3, 0, -9, at="09:00:50"), others)


@story
def a_gpu_is_out_of_memory():
    return job(1, dies("torch.OutOfMemoryError: CUDA out of memory. Tried to allocate 2 GiB", 1))


@story
def a_finished_job_with_an_ignored_exception():
    heading = ["Exception ignored in: <function Shard.__del__ at 0x7f3a>"]
    return job(None, [], lambda place: [], [*heading, *raised("AttributeError: no 'close'")])


@story
def a_finished_job_with_a_thread_that_died():
    heading = ["Exception in thread Thread-7 (_upload):"]
    return job(None, [], lambda place: [], [*heading, *raised("OSError: [Errno 28] Full")])


@story
def a_loaders_thread_dies_and_its_host_hangs():
    return job(2, ["Exception in thread Thread-2 (_prefetch):", *raised("EOFError: cut short")])


@story
def a_timed_out_job_with_a_logging_error():
    chained = "During handling of the above exception, another exception occurred:"
    noise = ["--- Logging error ---", *raised("KeyError: 1"), chained, *raised("TypeError: bad")]
    return job(2, [], lambda place: waited(place) if place != 1 else timed_out(2), noise)


def terse(part):
    """Without NCCL_DEBUG=INFO or torchrun's summary, only the collector says whose a line is."""
    return [
        [x for x in lines if not ("NCCL INFO" in x or re.match(r"  \w+ +: ", x))] for lines in part
    ]


def in_turn(before, after, label):
    return [label(at, line) for part in (before, after) for at in range(4) for line in part[at]]


def each_host(before, after, name, line=lambda at, text: text):
    return {name(at): [line(at, x) for x in before[at] + after[at]] for at in range(4)}


def in_blocks(before, after, heading):
    return [line for at in range(4) for line in (*heading(HOSTS[at]), *before[at], *after[at])]


@collector
def bare(*parts):
    return {"job.out": in_turn(*parts, lambda at, line: line)}


@collector
def srun(*parts):
    return {"slurm-61.out": in_turn(*parts, lambda at, line: f"{at}: {line}")}


@collector
def skypilot(*parts):
    def label(at, line):
        name = f"worker{at}, rank={at}, pid={900 + at}, ip=10.9.0.{at + 1}"
        return f"\x1b[36m({name if at else 'head, rank=0, pid=900'})\x1b[0m {line}"

    return {"run.log": in_turn(*parts, label)}


@collector
def torchx(*parts):
    return {"app.log": in_turn(*parts, lambda at, line: f"trainer/{at} {line}")}


@collector
def mpirun_starts_each_launcher(*parts):
    return {"job.out": in_turn(*parts, lambda at, line: f"[1,{at}]<stderr>:{line}")}


@collector
def sagemaker(*parts):
    return {"job.out": in_turn(*parts, lambda at, x: f"[1,mpirank:{at},{HOSTS[at]}]<stderr>:{x}")}


@collector
def hydra_starts_each_launcher(*parts):
    return {"job.out": in_turn(*parts, lambda at, line: f"[{at}] {line}")}


@collector
def hosts_in_brackets(*parts):
    return {"job.out": in_turn(*parts, lambda at, line: f"[{HOSTS[at]}] {line}")}


@collector
def gnu_parallel(*parts):
    return {"job.out": in_turn(*parts, lambda at, line: f"{HOSTS[at]}\t{line}")}


@collector
def grep(*parts):
    return {"found.txt": in_turn(*parts, lambda at, line: f"logs/{HOSTS[at]}/train.log:{line}")}


@collector
def ts(*parts):
    return {"slurm-61.out": in_turn(*parts, lambda at, line: f"May 04 09:00:40 {at}: {line}")}


@collector
def stamps_before_labels(*parts):
    return {"job.out": in_turn(*parts, lambda at, x: f"[2026-05-04 09:00:40] {HOSTS[at]}: {x}")}


@collector
def dshbak(*parts):
    return {"all.txt": in_blocks(*parts, lambda host: ["-" * 16, host, "-" * 16])}


@collector
def ansible(*parts):
    return {"all.txt": in_blocks(*parts, lambda host: [f"{host} | CHANGED | rc=0 >>"])}


@collector
def a_loop_over_hosts(*parts):
    return {"all.txt": in_blocks(*parts, lambda host: [f"=== {host} ==="])}


@collector
def docker_json(*parts):
    def line(at, text):
        row = {"log": text + "\n", "stream": "stderr", "time": "2026-05-04T09:00:40.1Z"}
        return (
            json.dumps(row, separators=(",", ":")).replace("<", "\\u003c").replace(">", "\\u003e")
        )

    return each_host(*parts, lambda at: f"{HOSTS[at]}/4be1-json.log", line)


@collector
def cri(*parts):
    name = "pods/ml_{}_77e1/pytorch/0.log".format
    line = "2026-05-04T09:00:40.100000000Z stderr F {1}".format
    return each_host(*parts, lambda at: name(HOSTS[at]), line)


@collector
def journal(*parts):
    return {"all.log": in_turn(*parts, lambda at, x: f"May 04 09:00:40 {HOSTS[at]} bash[77]: {x}")}


@collector
def a_journal_as_json(*parts):
    def line(at, text):
        return json.dumps({"_HOSTNAME": HOSTS[at], "MESSAGE": text, "PRIORITY": "6"})

    return {"journal.json": in_turn(*parts, line)}


@collector
def submitit(*parts):
    return each_host(*parts, lambda at: f"61_{at}_log.err")


@collector
def slurm_by_host(*parts):
    return each_host(*parts, lambda at: f"fit_61_{HOSTS[at]}.out")


@collector
def tee(*parts):
    def line(at, text):
        signed = text.startswith("[rank")
        return f"[default{int(text[5]) % 2}]:{text}" if signed else text

    return {"slurm-61.out": in_turn(*parts, lambda at, text: f"{at}: {line(at, text)}")}


@collector
def after_a_failed_run(before, after):
    earlier = STORIES["a_gpu_is_out_of_memory"]()[:2]
    requeue = cancelled(" DUE TO JOB REQUEUE", "09:00:00", "JOB 61")
    return {
        "slurm-61.out": [
            *srun(*earlier)["slurm-61.out"],
            requeue,
            *srun(before, after)["slurm-61.out"],
        ]
    }


@collector
def beside_other_output(*parts):
    sacct = ["JobID State ExitCode NodeList", "61 FAILED 1:0 dune-[3,8,12,40]"]
    smi = ["ECC Errors", "    DRAM Uncorrectable : 0", "    Remapping Failure Occurred : No"]
    wandb = under("", raised("requests.exceptions.ConnectionError: ('Connection aborted.',)"))
    others = {"sacct.txt": sacct, "dune-8/nvidia-smi.txt": smi, "wandb/debug-internal.log": wandb}
    return each_host(*parts, lambda at: f"{HOSTS[at]}/train.log") | others


def _kernels(culprit, lines, noise=(), ending=waited):
    """The hosts' kernel logs, and the job's own output, in which all hosts may look alike."""
    output = srun(*job(None, [], ending)[:2])
    after = [lines if at == culprit else list(noise) * (at == 1) for at in range(4)]
    return output, [[BOOT]] * 4, after, culprit


KERNELS = {
    "a_gpu_falls_off": _kernels(2, [xid()]),
    "an_old_xid_elsewhere": _kernels(2, [xid()], [xid().replace("May  4", "May  2")]),
    "only_an_old_xid": _kernels(None, [], [xid().replace("May  4", "May  2")]),
}
NAMES_HOSTS = (
    *(sagemaker, gnu_parallel, grep, dshbak, ansible, a_loop_over_hosts),
    *(docker_json, cri, journal, a_journal_as_json, slurm_by_host, beside_other_output),
)
