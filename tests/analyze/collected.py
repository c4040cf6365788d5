"""Small incidents as people collect them, in the programs' own formats. They are model-labelled.

Each function returns the files, and then the host that is at fault, or None if nobody is.
"""

import json

HOSTS = ("dune-3", "dune-8", "dune-12", "dune-40")
INCIDENTS = {}


def incident(make):
    INCIDENTS[make.__name__] = make
    return make


def steps(first=500, hour=9):
    return [
        f"2026-05-04 {hour:02}:00:{10 * n:02} | step: {first + n}  loss: 2.1{n}" for n in range(5)
    ]


def under(label, lines):
    return [label + line for line in lines]


def nccl(place, gpu, text, hosts=HOSTS):
    pid = 7000 + 100 * place + gpu
    return f"{hosts[place]}:{pid}:{pid + 50} [{gpu}] {text}"


def started(hosts=HOSTS, places=range(4), gpus=2, cyclic=False):
    lines = []
    for place in places:
        for gpu in range(gpus):
            rank = place + len(hosts) * gpu if cyclic else gpus * place + gpu
            comm = f"comm 0x5a rank {rank} nranks {gpus * len(hosts)} cudaDev {gpu} busId {gpu + 1}b000"
            said = (f"Bootstrap: Using ib0:10.9.0.{place + 1}<0>", f"{comm} - Init COMPLETE")
            lines += [nccl(place, gpu, f"NCCL INFO {text}", hosts) for text in said]
    return lines


def timed_out(*ranks, signed=True):
    work = "WorkNCCL(SeqNum=912, OpType=ALLREDUCE, NumelIn=4, NumelOut=4, Timeout(ms)=600000)"
    return [
        (f"[rank{rank}]:[E504 09:10:45.1 " if signed else "[E ")
        + f"ProcessGroupNCCL.cpp:616] [Rank {rank}] Watchdog caught collective operation timeout: "
        f"{work} ran for 600020 milliseconds before timing out."
        for rank in ranks
    ]


def raised(error, rank=None):
    lines = [
        "Traceback (most recent call last):",
        '  File "fit.py", line 9, in <module>',
        "    go()",
    ]
    return under("" if rank is None else f"[rank{rank}]: ", [*lines, error])


def reset(rank=None):
    gloo = "[../third_party/gloo/gloo/transport/tcp/pair.cc:534]"
    return raised(f"RuntimeError: {gloo} Connection closed by peer [10.200.0.9]:4100", rank)


def torchrun(place, gpu, code, at="09:10:50", host=None, pid=None):
    pid, host = pid or 7000 + 100 * place + gpu, host or HOSTS[place]
    head = f"0504 {at}.100000 6 torch/distributed/elastic/multiprocessing/api.py:869]"
    return [
        f"W{head} Sending process {pid + 1 - 2 * gpu} closing signal SIGTERM",
        f"E{head} failed (exitcode: {code}) local_rank: {gpu} (pid: {pid}) of binary: python",
        *raised("torch.distributed.elastic.multiprocessing.errors.ChildFailedError: "),
        "Root Cause (first observed failure):",
        "[0]:",
        f"  time      : 2026-05-04_{at}",
        f"  host      : {host}",
        f"  rank      : {2 * place + gpu} (local_rank: {gpu})",
        f"  exitcode  : {code} (pid: {pid})",
    ]


def victims(*places, srun=True, signed=True):
    lines = []
    for place in places:
        lines += timed_out(2 * place, 2 * place + 1, signed=signed) + torchrun(place, 0, -6)
        lines += [f"srun: error: {HOSTS[place]}: task {place}: Exited with exit code 1"] * srun
    return lines


def cancelled(why="", at="09:11:20", what="STEP 61.0"):
    return f"slurmstepd: error: *** {what} ON dune-3 CANCELLED AT 2026-05-04T{at}{why} ***"


def xid(at="09:00:44", text="79, pid='<unknown>', GPU has fallen off the bus."):
    return f"[Mon May  4 {at} 2026] NVRM: Xid (PCI:0000:1b:00): {text}"


BOOT = "[Fri May  1 02:00:00 2026] NVRM: loading NVIDIA UNIX x86_64 Kernel Module  570.86"


# ---- one Slurm file


@incident
def the_last_host_hangs():
    ending = [cancelled(), "srun: error: dune-40: task 3: Terminated"]
    return {"slurm-61.out": steps() + victims(0, 1, 2) + ending}, "dune-40"


@incident
def a_hung_host_cannot_be_killed():
    ending = "slurmstepd: error: *** STEP 61.0 STEPD TERMINATED ON dune-8 AT 2026-05-04T09:14:00"
    lines = [*victims(0, 2, 3), cancelled(), f"{ending} DUE TO JOB NOT ENDING WITH SIGNALS ***"]
    return {"slurm-61.out": steps() + lines}, "dune-8"


@incident
def a_task_runs_out_of_memory():
    lines = [
        "slurmstepd: error: Detected 1 oom_kill event in StepId=61.0. Some of the step tasks",
        "srun: error: dune-12: task 5: Out Of Memory",
        "srun: Terminating StepId=61.0",
        cancelled(at="09:00:50"),
        "srun: error: dune-3: tasks 0-1: Killed",
    ]
    return {"slurm-61.out": steps() + lines}, "dune-12"


@incident
def an_old_pytorch_signs_nothing():
    own = raised("IndexError: list index out of range") + torchrun(1, 1, 1, "09:00:50")
    return {"slurm-61.out": steps() + own + victims(0, 2, 3, signed=False)}, "dune-8"


@incident
def an_old_pytorch_raises_everywhere():
    lines = raised("ModuleNotFoundError: No module named 'flash_attn'") * 8
    exits = [line for place in range(4) for line in torchrun(place, 0, 1)]
    return {"slurm-61.out": lines + exits}, None


@incident
def buffered_steps_follow_the_traceback():
    lines = raised("ValueError: empty batch", 5) + reset(0) + reset(2)
    lines += [f"step {n} loss 2.0" for n in range(9)]
    return {"job.out": lines + torchrun(0, 0, 1) + torchrun(2, 1, 1) + torchrun(1, 0, 1)}, "dune-12"


@incident
def output_and_errors_apart_with_long_names():
    own = raised("torch.OutOfMemoryError: CUDA out of memory. Tried to allocate 2 GiB", 3)
    own += torchrun(1, 1, 1, "09:00:50", host="dune-8.hpc.example.org")
    own += ["srun: error: dune-8: task 1: Exited with exit code 1"]
    return {"fit-61.out": steps(), "fit-61.err": own + victims(0, 2, 3)}, "dune-8"


@incident
def ranks_are_dealt_out_in_turn():
    own = raised("RuntimeError: CUDA error: an illegal memory access was encountered", 6)
    lines = started(cyclic=True) + steps() + own + timed_out(0, 1, 2, 3, 4, 5, 7)
    return {"slurm-61.out": lines}, "dune-12"


@incident
def a_wrapper_raises_after_the_launcher():
    wrapper = raised(
        "subprocess.CalledProcessError: Command 'srun' returned non-zero exit status 1."
    )
    lines = [*victims(0, 1, 3), cancelled(), "srun: error: dune-12: task 2: Killed", *wrapper]
    return {"slurm-61.out": steps() + lines}, "dune-12"


@incident
def an_operator_cancels_the_job():
    worker = "RuntimeError: DataLoader worker (pid 7777) is killed by signal: Terminated. "
    lines = [
        cancelled(at="09:00:45", what="JOB 61"),
        *raised(worker, 3),
        *torchrun(1, 1, 1, "09:00:46"),
    ]
    return {"slurm-61.out": started() + steps() + lines}, None


@incident
def the_job_steps_on_after_its_preemption():
    lines = [cancelled(" DUE TO PREEMPTION", "08:59:55"), *steps(505)]
    return {"slurm-61.out": steps(hour=8) + lines + ["srun: error: dune-8: task 1: Killed"]}, None


@incident
def a_requeued_job_fails_on_other_hosts():
    before = ("dune-3", "dune-77", "dune-8", "dune-12")
    first = started(before) + steps(hour=3) + ["srun: error: Node failure on dune-77"]
    first += [
        cancelled(" DUE TO NODE FAILURE, SEE SLURMCTLD LOG FOR DETAILS", "03:05:00", "JOB 61")
    ]
    second = started() + steps() + raised("KeyError: 'ids'", 4) + timed_out(0, 1, 2, 3, 6, 7)
    return {"slurm-61.out": first + second}, "dune-12"


@incident
def a_requeued_job_with_its_errors_apart():
    first = raised("KeyError: 'ids'", 2) + torchrun(1, 0, 1, "03:00:50")
    first += [cancelled(" DUE TO JOB REQUEUE", "03:01:00", "JOB 61")]
    second = torchrun(3, 1, -11, "09:00:50") + victims(0, 1, 2)
    return {"fit.out": steps(hour=3) + steps(), "fit.err": first + second}, "dune-40"


@incident
def an_earlier_jobs_file_lies_beside():
    earlier = steps(hour=3) + torchrun(0, 1, -9, "03:00:50")
    later = steps() + torchrun(2, 1, -9, "09:00:50") + victims(0, 1, 3)
    return {"slurm-58.out": earlier, "slurm-61.out": later}, "dune-12"


@incident
def torchrun_restarts_and_another_host_fails():
    first = started() + steps(hour=3) + torchrun(0, 1, -9, "03:00:50")
    again = [line.replace(":7", ":8") for line in started()]
    second = again + steps() + torchrun(3, 0, -11, "09:00:50", pid=8300) + timed_out(0, 1, 2, 3)
    return {"slurm-61.out": first + second}, "dune-40"


@incident
def a_port_in_use_on_the_first_host():
    busy = "The server socket has failed to listen on any local network address. port: 29500"
    late = "The client socket has timed out after 900s while trying to connect to (dune-3, 29500)."
    lines = under("0: ", raised(f"torch.distributed.DistNetworkError: {busy}, name: EADDRINUSE"))
    lines += ["srun: error: dune-3: task 0: Exited with exit code 1"]
    for task in (1, 2, 3):
        lines += under(f"{task}: ", raised(f"torch.distributed.DistNetworkError: {late}"))
        lines += [f"srun: error: {HOSTS[task]}: task {task}: Exited with exit code 1"]
    return {"slurm-61.out": lines}, "dune-3"


@incident
def every_task_crashes_though_teardown_began_after_the_first():
    crashed = [
        f"srun: error: {h}: task {at}: Bus error (core dumped)" for at, h in enumerate(HOSTS)
    ]
    return {"slurm-61.out": [crashed[1], "srun: Terminating StepId=61.0", *crashed[2:]]}, None


@incident
def a_slow_rank_starts_after_the_error():
    failed = nccl(2, 0, "init.cc:9 NCCL WARN Cuda failure 'unknown error'")
    lines = started(places=[0, 1, 2])
    return {"fit.log": [*lines[:-3], failed, *lines[-2:], *started(places=[3])]}, "dune-12"


@incident
def an_exception_with_a_plain_name():
    own = raised("loader.Halt: no more shards", 5)
    return {"slurm-61.out": started() + steps() + own + timed_out(0, 1, 2, 3, 6, 7)}, "dune-12"


@incident
def one_host_falls_back_to_sockets():
    chosen = [
        nccl(p, 0, f"NCCL INFO Using network {'Socket' if p == 1 else 'IB'}") for p in range(4)
    ]
    return {"slurm-61.out": started() + chosen + reset(0) + reset(2)}, "dune-8"


@incident
def the_same_error_on_two_hosts_of_four():
    stale = "OSError: [Errno 116] Stale file handle: '/nfs/{}.so'"
    own = raised(stale.format("a"), 1) + raised(stale.format("b"), 6)
    return {"slurm-61.out": started() + steps() + own + timed_out(2, 3, 4, 5)}, None


@incident
def horovod_misses_a_rank():
    stalled = under("[0] ", ["Missing ranks:", "5: [allreduce.fc.weight, allreduce.fc.bias]"])
    return {"out": started() + steps() + stalled + [cancelled(what="JOB 61")]}, "dune-12"


@incident
def the_stores_host_is_lost():
    lost = "[c10d] recvValue failed on SocketImpl(fd=3, addr=[{}]:5, remote=[dune-3]:29500): reset"
    files = {f"{host}.log": [lost.format(host)] for host in HOSTS[1:]}
    return files | {"dune-3.log": steps()}, "dune-3"


@incident
def an_address_changes_at_one_end_of_the_failed_paths():
    retry = "NCCL WARN NET/IB: Got completion from peer 10.9.0.{}<9> with status=12 opcode=0"
    lines = [nccl(1, 0, "NCCL WARN NET/IB : mlx5_0:1 GID table changed")]
    lines += [nccl(0, 0, retry.format(2)), nccl(1, 0, retry.format(3))]
    return {"slurm-61.out": started() + steps() + lines + timed_out(4, 5, 6, 7)}, "dune-8"


@incident
def only_victims_were_collected():
    return {"pod.log": steps() + timed_out(6, 7)}, None


# ---- files and folders named by host


@incident
def the_dead_hosts_file_just_stops():
    files = {f"fit_61_{HOSTS[p]}.log": steps() + victims(p, srun=False) for p in (0, 1, 2)}
    return files | {"fit_61_dune-40.log": steps()}, "dune-40"


@incident
def hosts_with_no_digits():
    files = {f"{host}/dmesg.txt": [BOOT] for host in ("ash", "birch", "cedar")}
    return files | {"birch/dmesg.txt": [BOOT, xid()]}, "birch"


@incident
def containers_in_their_hosts_folders():
    ids = ("0a1b2c3d4e5f", "9f8e7d6c5b4a", "c0ffee001122", "77aa88bb99cc")
    files = {}
    for place, host in enumerate(HOSTS):
        ending = timed_out(2 * place, 2 * place + 1)
        if place == 1:
            ending = raised("RuntimeError: CUDA error: uncorrectable NVLink error detected", 3)
        files[f"{host}/job.log"] = started(ids, [place]) + steps() + ending
    return files, "dune-8"


@incident
def files_numbered_by_node():
    files = {f"node_{p}.log": steps() + victims(p, srun=False) for p in (0, 1, 3)}
    return files | {"node_2.log": steps() + torchrun(2, 0, -9, "09:00:50")}, "dune-12"


@incident
def kernel_logs_through_pdsh():
    kernel = [f"{host}: {BOOT}" for host in HOSTS] + [f"dune-8: {xid()}"]
    kernel += ["dune-3: " + xid().replace("Mon May  4", "Sat May  2").replace("79,", "48,")]
    return {"all-dmesg.txt": kernel, "slurm-61.out": steps() + victims(0, 1, 2, 3)}, "dune-8"


@incident
def one_syslog_for_all_hosts():
    kernel = [
        "May  4 09:00:02 dune-3 kernel: NVRM: Xid (PCI:0000:1b:00): 63, Row Remapper: New row marked",
        "May  4 09:00:44 dune-40 kernel: mlx5_core 0000:4b:00.0: poll_health:839:(pid 0): Fatal error 1 detected",
    ]
    return {"messages": kernel, "slurm-61.out": steps() + victims(0, 1, 2, 3)}, "dune-40"


@incident
def files_joined_with_tail():
    lines = []
    for place, host in enumerate(HOSTS):
        lines += [f"==> {host}.dmesg <==", BOOT, *[xid()] * (place == 2), ""]
    return {"kernel.txt": lines, "slurm-61.out": steps() + victims(0, 1, 2, 3)}, "dune-12"


@incident
def an_old_xid_in_the_exporters_gauge():
    gauge = 'DCGM_FI_DEV_XID_ERRORS{gpu="0",UUID="GPU-1",Hostname="dune-3"} 48'
    own = raised("KeyError: 'ids'", 5) + torchrun(2, 1, 1, "09:00:50")
    return {"metrics.txt": [gauge], "slurm-61.out": steps() + own + victims(0, 1, 3)}, "dune-12"


@incident
def a_job_file_from_another_job():
    job = json.dumps({"hosts": ["mesa-1", "mesa-2"], "ranks_per_host": 4})
    own = raised("KeyError: 'ids'", 5) + torchrun(2, 1, 1, "09:00:50")
    return {"job.json": [job], "slurm-61.out": steps() + own + victims(0, 1, 3)}, "dune-12"


# ---- Kubernetes, DeepSpeed and Ray


@incident
def pods_with_stamps_and_equal_pids():
    lines = []
    for place in range(4):
        pod = f"fit-worker-{place}"
        ending = timed_out(2 * place, 2 * place + 1) + torchrun(place, 0, -6, host=pod, pid=71)
        if place == 1:
            ending = torchrun(place, 1, -9, "09:00:50", host=pod, pid=72)
        lines += under(f"[pod/{pod}/pytorch] 2026-05-04T09:10:50.1Z ", ending)
    return {"pods.txt": lines + under("[pod/fit-worker-3/pytorch] ", steps())}, "fit-worker-1"


@incident
def a_file_for_each_pod():
    names = ("fit-master-0", "fit-worker-0", "fit-worker-1", "fit-worker-2")
    files = {f"{pod}.log": timed_out(2 * at, 2 * at + 1) for at, pod in enumerate(names)}
    return files | {"fit-master-0.log": steps() + raised("OSError: [Errno 28] No space", 0)}, names[
        0
    ]


@incident
def deepspeed_loses_a_host():
    lines = [*under("dune-3: ", steps()), "dune-12: client_loop: send disconnect: Broken pipe"]
    lines += ["pdsh@dune-3: dune-12: ssh exited with exit code 255"]
    for place in (0, 1, 3):
        exited = "[2026-05-04 09:10:50,1] [ERROR] [launch.py:325:sigkill_handler] ['python'] exits with return code = -6"
        lines += under(f"{HOSTS[place]}: ", [*timed_out(2 * place, 2 * place + 1), exited])
        lines += [f"pdsh@dune-3: {HOSTS[place]}: ssh exited with exit code 250"]
    return {"fit.log": lines}, "dune-12"


@incident
def deepspeed_by_address():
    exited = "[2026-05-04 09:00:50,1] [ERROR] [launch.py:325:sigkill_handler] ['python'] exits with return code = 1"
    lines = under("10.9.0.1: ", steps())
    lines += under("10.9.0.2: ", [*raised("AssertionError: bad mask"), exited])
    return {"fit.log": lines + under("10.9.0.1: ", [*reset(), exited])}, "10.9.0.2"


def _ray_workers():
    return [
        f"\x1b[36m(TorchTrainer pid=55)\x1b[0m - (node_id=ab{n}, ip=10.9.0.{n + 1}, pid={90 + n}) world_rank={n}, local_rank=0, node_rank={n}"
        for n in range(3)
    ] + under("\x1b[36m(RayTrainWorker pid=90)\x1b[0m ", steps())


@incident
def a_ray_worker_raises():
    head = "ray.exceptions.RayTaskError(ValueError): \x1b[36mray::_RayTrainWorker__execute.get_next()\x1b[39m (pid=92, ip=10.9.0.3, actor_id=f00)"
    lines = [*raised(head), '  File "fit.py", line 4, in loop', "    go()", "ValueError: NaN loss"]
    failed = raised("ray.train.base_trainer.TrainingFailedError: The Ray Train run failed.")
    return {"driver.log": _ray_workers() + lines + failed}, "10.9.0.3"


def a_ray_worker_is_killed():
    died = "(raylet) A worker died or was killed while executing a task by an unexpected system error. Worker ID: 7b Node ID: ab1 Worker IP address: 10.9.0.2 Worker port: 10004 Worker PID: 91 Worker exit type: SYSTEM_ERROR"
    driver = raised(
        "ray.exceptions.ActorDiedError: The actor died unexpectedly before finishing this task."
    )
    return {"driver.log": [*_ray_workers(), died, *driver]}, "10.9.0.2"


# ---- MPI, JAX, ROCm and EFA


@incident
def mpirun_reports_a_kill_last():
    lines = [
        "Primary job  terminated normally, but 1 process returned",
        *under("[1,0]<stderr>:", reset()),
        "mpirun noticed that process rank 5 with PID 0 on node dune-12 exited on signal 9 (Killed).",
    ]
    return {"out": under("[1,0]<stdout>:", steps()) + lines}, "dune-12"


@incident
def mpirun_names_only_the_process():
    lines = [
        *raised("FileNotFoundError: /data/17.bin"),
        "  Process name: [[4021,1],6]",
        "  Exit code:    1",
    ]
    return {"out": started() + steps() + lines}, "dune-40"


@incident
def intel_mpi_kills_the_rest():
    lines = []
    for rank in range(8):
        ending = "11 (Segmentation fault)" if rank == 3 else "9 (Killed)"
        lines += [f"=   RANK {rank} PID {rank + 50} RUNNING AT {HOSTS[rank // 2]}"]
        lines += [f"=   KILLED BY SIGNAL: {ending}"]
    return {"out": steps() + lines}, "dune-8"


@incident
def pals_loses_a_shepherd():
    lines = [
        "dune-8.hsn.example: shepherd died from signal 9",
        "dune-3.hsn.example: rank 1 died from signal 15",
    ]
    return {"fit.o6100": steps() + lines}, "dune-8.hsn.example"


@incident
def a_jax_task_raises():
    own = raised("jaxlib.xla_extension.XlaRuntimeError: RESOURCE_EXHAUSTED: Out of memory")
    fatal = "F0504 09:02:30.1 9 client.h:80] Terminating process because the JAX distributed service detected fatal errors."
    files = {f"{host}.log": [*steps(), fatal, "/job:jax_worker/replica:0/task:1"] for host in HOSTS}
    return files | {"dune-8.log": steps() + own}, "dune-8"


@incident
def a_jax_task_stops_with_no_job_file():
    lost = "E0504 09:02:30.1 9 coordination_service.cc:954] /job:jax_worker/replica:0/task:3 has been set to ERROR in coordination service: UNAVAILABLE: Task /job:jax_worker/replica:0/task:3 heartbeat timeout."
    fatal = "F0504 09:02:30.1 9 client.h:80] Terminating process because the coordinator detected missing heartbeats."
    lines = under("0: ", [*steps(), lost])
    for task in range(3):
        lines += [f"{task}: {fatal}", f"{task}: Fatal Python error: Aborted"]
        lines += [f"srun: error: {HOSTS[task]}: task {task}: Aborted (core dumped)"]
    lines += ["srun: Terminating StepId=61.0", "srun: error: dune-40: task 3: Killed"]
    return {"slurm-61.out": lines}, "dune-40"


@incident
def rocm_faults_with_no_label():
    fault = "HW Exception by GPU node-4 (Agent handle: 0x55f0) reason :GPU Hang"
    lines = [fault, *torchrun(1, 0, -6, "09:00:50"), *victims(0, 2, 3)]
    return {"slurm-61.out": steps() + lines}, "dune-8"


@incident
def efa_names_an_instance():
    def failed(place, peer):
        ends = f"My EFA addr: fi_addr_efa://[fe80::{place}]:0:11 My host id: i-0{place}aa Peer EFA addr: fi_addr_efa://[fe80::{peer}]:0:22 Peer host id: i-0{peer}aa"
        request = "NET/OFI Request 0x7f completed with error. RC: 103. Error: 4126 (Unresponsive receiver."
        return nccl(place, 0, f"ofi_process_cq:1191 NCCL WARN {request} {ends})")

    lines = [failed(0, 2), failed(1, 2), failed(3, 2), failed(2, 3)]
    return {"slurm-61.out": started() + steps() + lines + timed_out(*range(8))}, "dune-12"


# ---- more of each kind


def dump_signal(rank, n):
    return f"[rank{rank}]:[E504 09:10:46.1 ProcessGroupNCCL.cpp:1746] [PG ID 0 PG GUID 0(default_pg) Rank {rank}] Received a dump signal due to a collective timeout from  rank 0 and we will try our best to dump the debug info. Last enqueued NCCL work: {n}, last completed NCCL work: 911."


@incident
def one_file_live_hung_rank():
    lines = steps() + timed_out(0, 1, 2, 3, 4, 6, 7) + [dump_signal(5, 911)]
    return {
        "slurm-61.out": lines + [x for place in range(4) for x in torchrun(place, 0, -6)]
    }, "dune-12"


@incident
def task_per_gpu_hung():
    lines = (
        steps()
        + timed_out(0, 1, 2, 3, 4, 6, 7)
        + [
            "srun: error: dune-3: tasks 0-1: Aborted (core dumped)",
            "srun: error: dune-8: tasks 2-3: Aborted (core dumped)",
            "srun: error: dune-12: task 4: Aborted",
            "srun: error: dune-40: tasks 6-7: Aborted",
            cancelled(" DUE TO TIME LIMIT", "11:00:00"),
            "srun: error: dune-12: task 5: Terminated",
        ]
    )
    return {"slurm-61.out": lines}, "dune-12"


@incident
def hf_trainer_ecc_after_bar():
    bars = [f" 4%|x  | {n}/1000 [00:1{n}<10:00,  1.0s/it]" for n in range(5)]
    error = raised("RuntimeError: CUDA error: uncorrectable ECC error encountered", 6)
    return {
        "slurm-61.out": [
            "\r".join(bars) + error[0],
            *error[1:],
            *torchrun(3, 0, 1, "09:00:50"),
            *victims(0, 1, 2),
        ]
    }, "dune-40"


@incident
def watchdog_cuda_error():
    message = "[PG ID 0 PG GUID 0(default_pg) Rank 3] Process group watchdog thread terminated with exception: CUDA error: an illegal memory access was encountered"
    lines = [
        f"[rank3]:[E504 09:00:45.1 ProcessGroupNCCL.cpp:1595] {message}",
        "terminate called after throwing an instance of 'c10::DistBackendError'",
        f"  what():  {message}",
    ]
    return {
        "slurm-61.out": steps() + lines + torchrun(1, 1, -6, "09:00:50") + victims(0, 2, 3)
    }, "dune-8"


@incident
def oom_on_all_hosts():
    return {
        "slurm-61.out": steps()
        + [x for place in range(4) for x in torchrun(place, place % 2, -9, "09:00:50")]
        + ["slurmstepd: error: Detected 1 oom_kill event in StepId=61.0."] * 4
        + [f"srun: error: {host}: task {place}: Out Of Memory" for place, host in enumerate(HOSTS)]
    }, None


@incident
def node_failure_ends_job():
    return {
        "slurm-61.out": [
            *steps(),
            "srun: error: Node failure on dune-12",
            cancelled(" DUE TO NODE FAILURE, SEE SLURMCTLD LOG FOR DETAILS", what="JOB 61"),
            "srun: error: dune-3: task 0: Killed",
            *raised(
                "torch.distributed.elastic.multiprocessing.api.SignalException: Process 6 got signal: 15"
            ),
        ]
    }, "dune-12"


@incident
def requeued_then_killed_hf():
    losses = [f"{{'loss': 1.{n}, 'epoch': 0.{n}}}" for n in range(6)]
    return {
        "slurm-61.out": losses
        + raised("ValueError: x", 1)
        + torchrun(0, 1, 1, "03:00:00")
        + ["srun: error: dune-3: task 0: Exited with exit code 1"]
        + losses
        + torchrun(2, 0, -9, "09:00:50")
        + victims(0, 1, 3)
    }, "dune-12"


@incident
def requeued_after_node_failure_then_completes():
    return {
        "slurm-61.out": [
            *steps(hour=3),
            "srun: error: Node failure on dune-77",
            cancelled(" DUE TO NODE FAILURE", "03:05:00", "JOB 61"),
            *steps(),
            "done",
        ]
    }, None


@incident
def host_folders_with_torchrun_logdir():
    files = {}
    for place, host in enumerate(HOSTS):
        for gpu in (0, 1):
            files[f"{host}/none_ab12/attempt_0/{gpu}/stderr.log"] = (
                raised("KeyError: 1", 2 * place + gpu)
                if (place, gpu) == (1, 1)
                else timed_out(2 * place + gpu)
            )
    return files, "dune-8"


@incident
def fqdn_files():
    return {
        f"{host}.hpc.example.out": steps()
        + (
            raised("KeyError: 1", 2 * place) + torchrun(place, 0, 1, "09:00:50")
            if place == 2
            else victims(place, srun=False)
        )
        for place, host in enumerate(HOSTS)
    }, "dune-12"


@incident
def journal_per_host_amd():
    files = {
        f"kernel/{host}.journal": [f"May 04 08:00:00 {host} kernel: perf: interrupt took too long"]
        for host in HOSTS
    }
    files["kernel/dune-8.journal"] += [
        "May 04 09:00:44 dune-8 kernel: amdgpu 0000:c6:00.0: amdgpu: GPU reset begin!"
    ]
    return files | {"slurm-61.out": steps() + victims(0, 1, 2, 3)}, "dune-8"


@incident
def deepspeed_same_error_everywhere():
    exited = "[2026-05-04 09:00:50,1] [ERROR] [launch.py:325:sigkill_handler] ['python'] exits with return code = 1"
    return {
        "o.log": [
            f"{host}: {lines}"
            for host in HOSTS
            for lines in [*raised("TypeError: f() got an unexpected keyword argument 'x'"), exited]
        ]
    }, None


@incident
def kubectl_hung_pod():
    lines = []
    for place in range(4):
        lines += under(
            f"[pod/j-worker-{place}/main] ",
            steps() + ([] if place == 1 else timed_out(2 * place, 2 * place + 1)),
        )
    return {"pods.log": lines}, "j-worker-1"


@incident
def ray_oom():
    lines = [
        "ray.exceptions.OutOfMemoryError: Task was killed due to the node running low on memory.",
        "Memory on the node (IP: 10.9.0.2, ID: ab) where the task (actor ID: 1, name=W, pid=9, memory used=9GB) was running was 61GB / 62GB",
    ]
    return {
        "driver.log": under("(W pid=9, ip=10.9.0.1) ", steps()) + raised(lines[0]) + lines[1:]
    }, "10.9.0.2"


@incident
def ray_worker_ecc():
    return {
        "driver.log": under("(W pid=9, ip=10.9.0.1) ", steps())
        + under(
            "(W pid=10, ip=10.9.0.3) ",
            raised("RuntimeError: CUDA error: uncorrectable ECC error encountered"),
        )
        + raised(
            "ray.exceptions.RayActorError: The actor died unexpectedly before finishing this task."
        )
    }, "10.9.0.3"


@incident
def mpirun_tagged_raise():
    lines = (
        [f"[1,{n // 2}]<stdout>:{x}" for n, x in enumerate(started())]
        + under("[1,0]<stdout>:", steps())
        + under("[1,5]<stderr>:", raised("ValueError: bad"))
    )
    lines += under(
        "[1,0]<stderr>:",
        raised(
            "horovod.common.exceptions.HorovodInternalError: Horovod has been shut down. This was caused by an exception on one of the ranks"
        ),
    )
    return {"o": [*lines, "  Process name: [[1,1],0]", "  Exit code:    1"]}, "dune-12"


@incident
def pals_unlabelled_raise():
    return {
        "j.o6100": steps()
        + raised("ValueError: bad")
        + ["dune-8: rank 3 exited with code 1", "dune-3: rank 0 died from signal 15"]
    }, "dune-8"


@incident
def jax_leader_lost():
    fatal = "F0504 09:02:30.1 9 client.h:77] Terminating process because the JAX distributed service detected fatal errors. absl::Status: UNAVAILABLE: Failed to send RPC to coordination service. Either the leader task was preempted/died/restarted unexpectedly"
    return {
        "slurm-61.out": under("0: ", steps())
        + ["srun: error: dune-3: task 0: Killed"]
        + [f"{task}: {fatal}" for task in (1, 2, 3)]
        + [f"srun: error: {HOSTS[task]}: task {task}: Aborted" for task in (1, 2, 3)]
    }, "dune-3"


@incident
def gloo_victims_then_sigkill_of_stragglers():
    lines = (
        raised("ValueError: bad", 2)
        + torchrun(1, 0, 1, "09:00:50")
        + [
            "W0504 09:01:20.1 6 api.py:1] Sending process 7201 closing signal SIGTERM",
            "W0504 09:01:50.1 6 api.py:1] Unable to shutdown process 7201 via Signals.SIGTERM, forcefully exiting via Signals.SIGKILL",
        ]
        + reset(4)
        + torchrun(2, 0, 1)
        + [
            "  host      : dune-12",
            "  rank      : 5 (local_rank: 1)",
            "  exitcode  : -9 (pid: 7201)",
        ]
    )
    return {"slurm-61.out": steps() + lines}, "dune-8"


@incident
def shm_small_everywhere():
    return {
        "o": started()
        + [
            nccl(
                place,
                0,
                f"misc/shmutils.cc:72 NCCL WARN Error: failed to extend /dev/shm/nccl-{place}a to 96 bytes",
            )
            for place in range(4)
        ]
    }, None


@incident
def checkpoint_race_different_errors():
    own = (
        raised("FileNotFoundError: [Errno 2] No such file or directory: '/ckpt/tmp-500'", 2)
        + torchrun(1, 0, 1, "09:00:50")
        + raised(
            "FileNotFoundError: [Errno 2] No such file or directory: '/ckpt/tmp-500' -> '/ckpt/500'",
            6,
        )
        + torchrun(3, 0, 1, "09:00:50")
    )
    return {"slurm-61.out": steps() + own + victims(0, 2)}, None


@incident
def dataloader_killed():
    own = [
        *raised("RuntimeError: DataLoader worker (pid 88) is killed by signal: Killed. ", 4),
        "The above exception was the direct cause of the following exception:",
        *raised("RuntimeError: DataLoader worker (pid(s) 88) exited unexpectedly", 4),
    ]
    return {
        "slurm-61.out": steps() + own + torchrun(2, 0, 1, "09:00:50") + victims(0, 1, 3)
    }, "dune-12"
