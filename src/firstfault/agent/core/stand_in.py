"""The core of a host's stand-in, which speaks for the ranks while their agent is down or stalled.

A hung rank and a rank that waits on a hung peer look alike from outside their host. Only the host
can tell them apart, and its ranks' boards and logs outlive the agent. So a stand-in reads those as
an agent would, and gives its report to any host that asks over the training network.

It hears no orders, reaches no coordinator and stores nothing. Of all that an agent does, it only
answers. The next agent therefore finds everything as the last one left it.
"""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from firstfault.agent.core.contract import Datagram, Effect, Memory, Settings

LINGER_S = 10.0  # after its last rank has ended, so that other hosts can pass on how


def settings_of(agent: Settings) -> Settings:
    return replace(agent, coordinators=(), checks_health=False)


def memory_of(agent: Memory) -> Memory:
    """A port may have come back before the stand-in began to read the kernel's log."""
    return replace(agent, ports_down_at_s={})


def permitted(effects: Iterable[Effect]) -> Iterator[Datagram]:
    return (effect for effect in effects if isinstance(effect, Datagram))
