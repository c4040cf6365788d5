"""What a rank prints, in the formats of NCCL, PyTorch and Python."""

from datetime import UTC, datetime

from firstfault.evidence.positions import Op

_OP_TYPES = {"all_reduce": "ALLREDUCE", "all_gather": "ALLGATHER", "send": "SEND", "recv": "RECV"}
_WATCHDOG_DIED = "Process group watchdog thread terminated with exception: "


class Printer:
    def __init__(self, host: str, rank: int, gpu: int, pid: int) -> None:
        self._host, self._rank, self._gpu, self._pid = host, rank, gpu, pid

    def timed_out(self, op: Op, enqueued: int, timeout_s: float, wall_ns: int) -> list[str]:
        timeout_ms = round(timeout_s * 1000)
        return [
            self._torch(616, wall_ns) + f"[Rank {self._gpu}] Watchdog caught collective operation "
            f"timeout: WorkNCCL(SeqNum={op.seq}, OpType={_OP_TYPES[op.name]}, NumelIn=1, "
            f"NumelOut=1, Timeout(ms)={timeout_ms}) ran for {timeout_ms + 1} milliseconds before "
            "timing out.",
            self._group(1785, wall_ns) + "Exception (either an error or timeout) detected by "
            f"watchdog at work: {op.seq}, last enqueued NCCL work: {enqueued}, last completed "
            f"NCCL work: {op.seq - 1}.",
        ]

    def peer_closed(self, peer_host: str, wall_ns: int) -> list[str]:
        return [
            self._nccl() + "misc/socket.cc:50 NCCL WARN socketProgress: Connection closed by "
            f"remote peer {peer_host}<40376>",
            self._group(1595, wall_ns) + _WATCHDOG_DIED + "NCCL error: remote process exited or "
            "there was a network error, NCCL version 2.21.5",
        ]

    def aborted(self, ranks: int) -> list[str]:
        return [
            self._nccl() + f"NCCL INFO comm 0x55d1{self._pid:08x} rank {self._rank} nranks {ranks} "
            f"cudaDev {self._gpu} busId {0x18 + self._gpu:x}000 - Abort COMPLETE"
        ]

    def raised(self, error: str) -> list[str]:
        trace = [
            "Traceback (most recent call last):",
            '  File "/srv/run/train.py", line 204, in main',
            "    loss = model(batch)",
            error,
        ]
        return [f"[rank{self._rank}]: {line}" for line in trace]

    def _nccl(self) -> str:
        return f"{self._host}:{self._pid}:{self._pid} [{self._gpu}] "

    def _torch(self, line: int, wall_ns: int) -> str:
        seconds, nanoseconds = divmod(wall_ns, 10**9)
        stamp = f"{datetime.fromtimestamp(seconds, UTC):%m%d %H:%M:%S}.{nanoseconds:09d}"
        return f"[rank{self._rank}]:[E{stamp} ProcessGroupNCCL.cpp:{line}] "

    def _group(self, line: int, wall_ns: int) -> str:
        return self._torch(line, wall_ns) + f"[PG ID 1 PG GUID 1 Rank {self._gpu}] "
