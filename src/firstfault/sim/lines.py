"""What a simulated host prints, in the formats of the real programs.

Each is a template for `str.format`. A rank's own lines are written by the rank.
"""

_XID = "NVRM: Xid (PCI:0000:{bus:02x}:00): "
_NCCL = "{host}:{pid}:{pid} [{gpu}] "
_TORCH = (
    "[rank{rank}]:[E304 02:27:45.{serial:09d} ProcessGroupNCCL.cpp:1785] "
    "[PG ID 2 PG GUID 35 Rank {gpu}] "
)

KERNEL = {
    "xid48": _XID + "48, pid={pid}, name=python3, An uncorrectable double bit error (DBE) has "
    "been detected on GPU in the framebuffer at partition 3, subpartition 0.",
    "xid79": _XID + "79, pid='<unknown>', name=<unknown>, GPU has fallen off the bus.",
    "xid119": _XID + "119, pid={pid}, name=python3, Timeout after 6s of waiting for RPC response "
    "from GPU{gpu} GSP! Expected function 76 (GSP_RM_CONTROL) (0x20800a4c 0x4).",
    "xid45": _XID + "45, pid={pid}, name=python3, Ch {serial:08x}",
    "xid63": _XID + "63, pid={pid}, Dynamic Page Retirement: New page retired, reboot to "
    "activate (0x{serial:016x}).",
    "ecc_corrected": "EDAC MC2: 1 CE memory read error on CPU_SrcID#1_MC#0_Chan#1_DIMM#0 "
    "(channel:1 slot:0 page:0x{serial:x} offset:0x640 grain:32 syndrome:0x0)",
    "pcie_corrected": "pcieport 0000:16:01.0: AER: Corrected error received: 0000:{bus:02x}:00.0",
    "perf": "perf: interrupt took too long ({serial} > 2500), lowering "
    "kernel.perf_event_max_sample_rate to 79000",
    "oom_kill": "Memory cgroup out of memory: Killed process {pid} (pt_main_thread) "
    "total-vm:301226480kB, anon-rss:120553216kB, file-rss:81920kB, shmem-rss:0kB, UID:0 "
    "pgtables:250104kB oom_score_adj:937",
    "segfault": "pt_main_thread[{pid}]: segfault at 7f1c52a00000 ip 00007f20b3e71a52 "
    "sp 00007f1fe87fbc40 error 4 in libnccl.so.2[7f20b3e00000+c8a1000]",
    "port_down": "mlx5_core 0000:a3:00.0 mlx5_0: Port: 1 Link DOWN",
    "port_up": "mlx5_core 0000:a3:00.0 mlx5_0: Port: 1 Link ACTIVE",
    "unused_port_down": "mlx5_core 0000:b3:00.0 mlx5_7: Port: 1 Link DOWN",
}

RANK = {
    "ib_retry_exceeded": _NCCL + "transport/net_ib.cc:1295 NCCL WARN NET/IB : Got completion "
    "from peer 10.41.{bus}.{gpu}<47113> with status=12 opcode=0 len={serial} vendor err 129 (Recv)",
    "remote_closed": _NCCL + "misc/socket.cc:50 NCCL WARN socketProgress: Connection closed by "
    "remote peer 10.41.{bus}.{gpu}<40376>",
    "abort": _NCCL + "NCCL INFO comm 0x55d1{serial:08x} rank {gpu} nranks 8 cudaDev {gpu} "
    "busId {bus:x}000 - Abort COMPLETE",
    "watchdog": _TORCH + "Exception (either an error or timeout) detected by watchdog at work: "
    "{serial}, last enqueued NCCL work: {serial}, last completed NCCL work: 0.",
    "remote_error": _TORCH + "Process group watchdog thread terminated with exception: NCCL "
    "error: remote process exited or there was a network error, NCCL version 2.21.5",
}

STORM = ("remote_error", "remote_closed", "watchdog", "abort")
BACKGROUND = ("perf", "pcie_corrected")
FLOOD = ("ecc_corrected", "pcie_corrected", "xid45")


def render(
    name: str,
    host: str,
    uptime_s: float,
    gpu: int = 0,
    pid: int = 0,
    rank: int = 0,
    serial: int = 0,
) -> str:
    """`serial` varies the numbers in a line, as they vary in real logs."""
    stamp = f"[{uptime_s:13.6f}] " if name in KERNEL else ""
    return stamp + (KERNEL.get(name) or RANK[name]).format(
        host=host, gpu=gpu, pid=pid, rank=rank, serial=serial, bus=_bus(gpu)
    )


def gpu_address(gpu: int) -> str:
    return f"0000:{_bus(gpu):02x}:00"


def _bus(gpu: int) -> int:
    return 0x3B + gpu * 0x13 % 0xC0
