"""Where an error was raised, by its traceback. Its own words may be any library's, or the script's.

An *exchange* waits for the job's other ranks, or takes their data. One of *objects* takes their
word for a size too. A *call* goes over the network to a server, which may be on another of the
job's hosts.
"""

import re
from typing import Literal

Site = Literal["", "exchange", "objects", "call"]

_COLLECTIVE = (
    r"_*(?:all_?reduce|all_?gather|reduce_?scatter|all_?to_?all|(?:\w+_)?barrier|batch_isend_irecv"
    r"|isend|irecv)\w*"
)
# These never call the script back, but to unpickle what they were sent. Opening a group is not
# among them, since a host's own settings, ports and devices make that fail.
_WITHIN_AN_EXCHANGE = re.compile(
    rf'distributed_c10d\.py", line \d+, in (?:{_COLLECTIVE}|_*(?:broadcast|gather|scatter|reduce'
    r"|send|recv|tensor_to_object))"
    r"|, in (?:_verify_param_shape_across_processes|_sync_params_and_buffers"
    r"|_distributed_broadcast_coalesced)\b"
    r"|/(?:_functional_collectives|p2p_communication|mpi_ops)\.py"
    r"|/(?:_symmetric_memory|distributed/rpc|deep_ep|mpi4py|nvshmem|torchcomms)/"
    r'|"(?:src/)?mpi4py/'
)
_WITH_OBJECTS = re.compile(r'distributed_c10d\.py", line \d+, in \w+_object(?:_list)?\b')
# The last frame of an exchange that is written in C, or that the script has wrapped.
_LAST_OF_AN_EXCHANGE = re.compile(rf", in {_COLLECTIVE}\s*$")
_SOURCE_OF_AN_EXCHANGE = re.compile(rf"\.(?:wait|{_COLLECTIVE})\(")
_WITHIN_A_CALL = re.compile(
    r"/(?:requests|urllib3?|httpx|httpcore|aiohttp|grpc|zmq|xmlrpc)/|/(?:http/client|socket)\.py"
)
_OF_THIS_HOST = re.compile(r"/(?:subprocess|threading|queue)\.py|/multiprocessing/")


class Traceback:
    """The frames that one process has printed since its last error."""

    def __init__(self) -> None:
        self._within: Site = ""
        self._ends_in_an_exchange = self._awaits_source = False

    def frame(self, line: str) -> None:
        if self._within != "objects" and _WITHIN_AN_EXCHANGE.search(line):
            self._within = "objects" if _WITH_OBJECTS.search(line) else "exchange"
        elif not self._within and _WITHIN_A_CALL.search(line):
            self._within = "call"
        self._ends_in_an_exchange = bool(_LAST_OF_AN_EXCHANGE.search(line))
        self._awaits_source = not _OF_THIS_HOST.search(line)

    def source(self, line: str) -> None:
        if self._awaits_source:
            self._ends_in_an_exchange |= bool(_SOURCE_OF_AN_EXCHANGE.search(line))
        self._awaits_source = False

    @property
    def site(self) -> Site:
        return self._within or ("exchange" if self._ends_in_an_exchange else "")
